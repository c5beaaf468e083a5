/* ReLU and max pooling without a convolution. The call has no weight, bias or their gradients, and
 * its input_channels equals its output_channels. */

/* Return the offset of a position (2 * row + column) from its window's first pixel. */
INLINE Index get_position_offset(const ConvCall *call, int position) {
    return (position / 2 * call->width + position % 2) * call->input_channels;
}

FUNCTION bool forward_pooling(const ConvCall *shared_call) {
    const ConvCall local = *shared_call, *call = &local;
    const Index channel_count = call->input_channels;
    Index offset = 0;
    for (Index sample = 0; sample < call->sample_count; sample++)
        for (Index top = 0; top + 1 < call->height; top += 2)
            for (Index left = 0; left + 1 < call->width; left += 2, offset += channel_count) {
                const Value *window =
                    call->inputs[sample] + (top * call->width + left) * channel_count;
                for (Index channel = 0; channel < channel_count; channel += LANE_COUNT) {
                    const Index lane_count = get_minimum(LANE_COUNT, channel_count - channel);
                    Vector values[4];
                    FOR_UNROLLED(position, 4)
                        values[position] = load_lanes(
                            window + get_position_offset(call, position) + channel, lane_count);
                    pool_window(values, 1, call->output, call->mask, offset + channel, lane_count);
                }
            }
    return !call->channels_first_output || convert_output_to_channels_first(shared_call);
}

INLINE void scatter_window(const ConvCall *call, const Value *gradients, const uint8_t *mask,
                           Value *window, Index lane_count) {
    const IntVector argmax = load_bytes(mask, lane_count);
    const Predicate is_right = has_bit(argmax, 1), is_bottom = has_bit(argmax, 2);
    const Vector gradient =
        blend(has_bit(argmax, MASK_INACTIVE), ZERO, load_lanes(gradients, lane_count));
    const Vector rows[2] = {blend(is_bottom, ZERO, gradient), blend(is_bottom, gradient, ZERO)};
    FOR_UNROLLED(row, 2) {
        store_lanes(window + get_position_offset(call, 2 * row), blend(is_right, ZERO, rows[row]),
                    lane_count);
        store_lanes(window + get_position_offset(call, 2 * row + 1),
                    blend(is_right, rows[row], ZERO), lane_count);
    }
}

FUNCTION bool backward_pooling(const ConvCall *shared_call) {
    const ConvCall local = *shared_call, *call = &local;
    const Index channel_count = call->input_channels, width = call->width;
    const Index sample_length = call->height * width * channel_count;
    const Index byte_count = 4 * count_windows(call) * channel_count;
    void *transposed;
    if (!reserve_scratch(1, &byte_count, &transposed))
        return false;
    const uint8_t *mask = call->mask;
    for (Index sample = 0; sample < call->sample_count; sample++) {
        const Value *gradients;
        gather_output_gradients(call, sample, 1, transposed, &gradients);
        Value *image = call->input_gradients[sample];
        if (call->height % 2 || width % 2) /* The last row or column is in no window. */
            memset(image, 0, 4 * sample_length);
        for (Index top = 0; top + 1 < call->height; top += 2)
            for (Index left = 0; left + 1 < width; left += 2) {
                for (Index channel = 0; channel < channel_count; channel += LANE_COUNT)
                    scatter_window(call, gradients + channel, mask + channel,
                                   image + (top * width + left) * channel_count + channel,
                                   get_minimum(LANE_COUNT, channel_count - channel));
                gradients += channel_count;
                mask += channel_count;
            }
    }
    return true;
}
