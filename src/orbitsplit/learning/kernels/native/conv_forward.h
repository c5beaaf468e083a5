/* The forward pass of convolution, ReLU and max pooling. Unpooled outputs are never stored.
 *
 * It uses Winograd's algorithm: along columns with few input channels, and otherwise in tiles. */

/* Store scale times the ReLU of a window's maximum and, unless mask is NULL, its position.
 * As in PyTorch, the first of equal maxima is selected, and NaN propagates. */
INLINE void pool_window(const Vector values[4], float scale, Value *output, uint8_t *mask,
                        Index offset, Index lane_count) {
    const Vector top = get_maximum(values[0], values[1]);
    const Vector bottom = get_maximum(values[2], values[3]);
    const Vector maximum = get_maximum(top, bottom);
    const Vector result = propagate_nan(get_maximum(ZERO, maximum * scale), values);
    store_lanes(output + offset, result, lane_count);
    if (!mask)
        return;
    const Predicate is_bottom = is_greater(bottom, top);
    const Predicate is_right = is_greater(maximum, blend(is_bottom, values[2], values[0]));
    store_positions(mask + offset, is_right, is_bottom, is_at_most(result, ZERO), lane_count);
}

/* Repack the filters of one slice of output channels as [input channel][tap]. */
INLINE void pack_filter_slice(const ConvCall *call, Index slice, Vector *filters) {
    Index filter_length = 9 * call->input_channels;
    Index lane_count = count_lanes(call->output_channels, slice);
    if (lane_count < LANE_COUNT)
        memset(filters, 0, filter_length * VECTOR_BYTES);
    transpose_matrix(call->weight + slice * LANE_COUNT * filter_length, filter_length, lane_count,
                     filter_length, (Value *)filters, LANE_COUNT);
}

#include "conv_narrow.h"
#include "winograd.h"

FUNCTION bool convert_output_to_channels_first(const ConvCall *call) {
    const Index window_count = count_windows(call), output_channels = call->output_channels;
    const Index byte_count = 4 * window_count * output_channels;
    void *copy;
    if (!reserve_scratch(1, &byte_count, &copy))
        return false;
    for (Index sample = 0; sample < call->sample_count; sample++) {
        if (get_repeat_distance(call, sample))
            continue;
        Value *output = call->output + sample * window_count * output_channels;
        memcpy(copy, output, byte_count);
        transpose_matrix(copy, output_channels, window_count, output_channels, output,
                         window_count);
    }
    return true;
}

FUNCTION void copy_repeated_outputs(const ConvCall *call) {
    const Index count = count_windows(call) * call->output_channels;
    for (Index sample = 0; sample < call->sample_count; sample++) {
        const Index offset = sample * count, distance = get_repeat_distance(call, sample) * count;
        if (distance)
            memcpy(call->output + offset, call->output + offset - distance, 4 * count);
        if (distance && call->mask)
            memcpy(call->mask + offset, call->mask + offset - distance, count);
    }
}

FUNCTION bool forward_conv(const ConvCall *call) {
    bool is_narrow = call->input_channels <= NARROW_CHANNEL_LIMIT;
    if (!(is_narrow ? forward_narrow(call) : forward_winograd(call)))
        return false;
    if (call->channels_first_output && !convert_output_to_channels_first(call))
        return false;
    copy_repeated_outputs(call);
    return true;
}
