/* The forward pass of convolution, ReLU and max pooling. Unpooled outputs are never stored.
 *
 * With few input channels the convolution is direct, and otherwise it uses Winograd's algorithm. */

/* Store scale times the ReLU of a window's maximum and, unless mask is NULL, its position.
 * As in PyTorch, the first of equal maxima is selected, and NaN propagates. */
INLINE void pool_window(const Vector values[4], float scale, Value *output, uint8_t *mask,
                        Index offset, Index lane_count) {
    Vector top = get_maximum(values[0], values[1]);
    Vector bottom = get_maximum(values[2], values[3]);
    Vector nan = broadcast(__builtin_nanf(""));
    Vector maximum = blend(has_nan(values[0], values[1]), nan, get_maximum(top, bottom));
    maximum = blend(has_nan(values[2], values[3]), nan, maximum);
    Predicate is_inactive = is_at_most(maximum, ZERO);
    store_lanes(output + offset, blend(is_inactive, ZERO, maximum * scale), lane_count);
    if (!mask)
        return;
    IntVector position = blend_integers(is_greater(bottom, top),
                                        blend_integers(is_greater(values[3], values[2]),
                                                       broadcast_integer(3), broadcast_integer(2)),
                                        blend_integers(is_greater(values[1], values[0]),
                                                       broadcast_integer(1), broadcast_integer(0)));
    position = blend_integers(is_inactive, broadcast_integer(MASK_INACTIVE), position);
    store_bytes(mask + offset, position, lane_count);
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

/* Compute the outputs of window_count adjacent windows. Both counts are constants. */
INLINE void convolve_windows(const float *patch, Index row_length, const Vector *taps, Vector bias,
                             int input_channels, int window_count, Vector sums[][4]) {
    FOR_UNROLLED(index, 4 * window_count)
        sums[index / 4][index % 4] = bias;
    FOR_UNROLLED(y, 4) {
        PIN_POINTER(patch);
        FOR_UNROLLED(x, 2 * window_count + 2)
            FOR_UNROLLED(channel, input_channels) {
                Vector value = broadcast(patch[x * input_channels + channel]);
                FOR_UNROLLED(index, 4 * window_count) {
                    int window = index / 4, position = index % 4;
                    int row = y - position / 2, column = x - 2 * window - position % 2;
                    if (row >= 0 && row < 3 && column >= 0 && column < 3)
                        sums[window][position] = multiply_add(
                            value, taps[9 * channel + 3 * row + column], sums[window][position]);
                }
            }
        patch += row_length;
    }
}

/* Compute one slice of output channels of one sample. input_channels is a constant. */
INLINE void convolve_directly(const ConvCall *call, const float *padded, const Vector *filters,
                              Index sample, Index slice, int input_channels) {
    const Index output_channels = call->output_channels, column_count = call->width / 2;
    const Index row_length = get_padded_row_length(call);
    const Index lane_count = count_lanes(output_channels, slice);
    const Vector bias = load_lanes(call->bias + slice * LANE_COUNT, lane_count);
    Value *output = call->output;
    uint8_t *mask = call->mask;
    Vector taps[9 * NARROW_CHANNEL_LIMIT];
    FOR_UNROLLED(tap, 9 * input_channels)
        taps[tap] = filters[tap];
    Index offset = sample * count_windows(call) * output_channels + slice * LANE_COUNT;
    for (Index row_count = call->height / 2; row_count > 0; row_count--, padded += 2 * row_length)
        /* Two windows give 8 independent sums, which hides the latency of multiply_add. */
        for (Index column = 0; column < column_count; column += 2) {
            Vector sums[2][4];
            convolve_windows(padded + 2 * column * input_channels, row_length, taps, bias,
                             input_channels, 2, sums);
            FOR_UNROLLED(window, 2)
                if (window == 0 || __builtin_expect(column + 1 < column_count, 1)) {
                    prefetch_for_store(output + offset + PREFETCH_DISTANCE * output_channels);
                    pool_window(sums[window], 1, output, mask, offset, lane_count);
                    offset += output_channels;
                }
        }
}

FUNCTION bool forward_narrow(const ConvCall *call) {
    const Index slice_count = count_slices(call->output_channels);
    const Index filter_length = 9 * call->input_channels;
    const Index byte_counts[] = {4 * count_padded_values(call),
                                 slice_count * filter_length * VECTOR_BYTES};
    void *regions[2];
    if (!reserve_scratch(2, byte_counts, regions))
        return false;
    float *padded = memset(regions[0], 0, byte_counts[0]);
    Vector *filters = regions[1];
    for (Index slice = 0; slice < slice_count; slice++)
        pack_filter_slice(call, slice, filters + slice * filter_length);
    for (Index sample = 0; sample < call->sample_count; sample++) {
        copy_padded_image(call, sample, padded);
        prefetch_bytes(get_later_input(call, sample + 1),
                       4 * call->height * call->width * call->input_channels);
        for (Index slice = 0; slice < slice_count; slice++)
            FOR_UNROLLED(index, NARROW_CHANNEL_LIMIT)
                if (call->input_channels == index + 1)
                    convolve_directly(call, padded, filters + slice * filter_length, sample, slice,
                                      index + 1);
    }
    return true;
}

#include "winograd.h"

FUNCTION bool convert_output_to_channels_first(const ConvCall *call) {
    const Index window_count = count_windows(call), output_channels = call->output_channels;
    const Index byte_count = 4 * window_count * output_channels;
    void *copy;
    if (!reserve_scratch(1, &byte_count, &copy))
        return false;
    for (Index sample = 0; sample < call->sample_count; sample++) {
        Value *output = call->output + sample * window_count * output_channels;
        memcpy(copy, output, byte_count);
        transpose_matrix(copy, output_channels, window_count, output_channels, output,
                         window_count);
    }
    return true;
}

FUNCTION bool forward_conv(const ConvCall *call) {
    bool is_narrow = call->input_channels <= NARROW_CHANNEL_LIMIT;
    if (!(is_narrow ? forward_narrow(call) : forward_winograd(call)))
        return false;
    return !call->channels_first_output || convert_output_to_channels_first(call);
}
