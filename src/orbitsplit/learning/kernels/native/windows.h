/* Maximum and average pooling over any rectangular windows. */

#define FOR_EACH_WINDOW_VALUE(rows, columns)                                                       \
    for (Index y = (rows)[0]; y < (rows)[1]; y++)                                                  \
        for (Index index = y * row_stride + (columns)[0] * width + channel;                        \
             index < y * row_stride + (columns)[1] * width; index += width)

/* The backward pass finds the first maximum again, so the forward pass stores no indices. */
INLINE void pool_sample(const WindowCall *call, Index sample, const bool is_maximum, const bool is_backward) {
    const Index width = call->channel_count, row_stride = call->input_size[1] * width;
    const Index input_length = call->input_size[0] * row_stride;
    const Index output_length = call->output_size[0] * call->output_size[1] * width;
    const Value *input = call->tensors.inputs[sample];
    const Value *gradient = is_backward ? call->tensors.output_gradients[sample] : NULL;
    Value *result = is_backward ? call->tensors.input_gradient + sample * input_length
                                : call->tensors.output + sample * output_length;
    if (is_backward)
        memset(result, 0, 4 * input_length);
    for (Index row = 0, offset = 0; row < call->output_size[0]; row++)
        for (Index column = 0; column < call->output_size[1]; column++, offset += width) {
            const Integer *row_window = call->windows[0] + 3 * row, *column_window = call->windows[1] + 3 * column;
            const Index rows[2] = {row_window[0], row_window[1]};
            const Index columns[2] = {column_window[0], column_window[1]};
            const float factor = is_maximum ? 1 : 1 / ((float)row_window[2] * column_window[2]);
            for (Index channel = 0; channel < width; channel += LANE_COUNT) {
                const Index lane_count = get_minimum(LANE_COUNT, width - channel);
                Vector pooled = is_maximum ? broadcast(-__builtin_inff()) : ZERO;
                if (is_maximum || !is_backward)
                    FOR_EACH_WINDOW_VALUE(rows, columns) {
                        const Vector value = load_lanes(input + index, lane_count);
                        /* get_maximum returns its second argument if either is NaN. */
                        if (is_maximum)
                            pooled = blend(is_at_most(value, value), get_maximum(value, pooled), value);
                        else
                            pooled += value;
                    }
                if (!is_backward) {
                    store_lanes(result + offset + channel, pooled * factor, lane_count);
                    continue;
                }
                Vector remaining = load_lanes(gradient + offset + channel, lane_count) * factor;
                FOR_EACH_WINDOW_VALUE(rows, columns) {
                    Vector share = remaining;
                    if (is_maximum) {
                        const Predicate is_below = is_greater(pooled, load_lanes(input + index, lane_count));
                        share = blend(is_below, ZERO, remaining);
                        remaining = blend(is_below, remaining, ZERO);
                    }
                    store_lanes(result + index, load_lanes(result + index, lane_count) + share, lane_count);
                }
            }
        }
}

FUNCTION bool run_windows(const WindowCall *shared_call) {
    const WindowCall local = *shared_call, *call = &local;
    for (Index sample = 0; sample < call->tensors.sample_count; sample++)
        if (call->tensors.output_gradients)
            call->is_maximum ? pool_sample(call, sample, true, true) : pool_sample(call, sample, false, true);
        else
            call->is_maximum ? pool_sample(call, sample, true, false) : pool_sample(call, sample, false, false);
    return true;
}
