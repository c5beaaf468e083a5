/* The gradient of a block's input.
 *
 * A window's 4x4 patch of one input slice is held in registers. For each of the four positions,
 * a loop over the output channels that have their argmax there adds to 9 of the 16 vectors.
 * Adjacent patches overlap by two pixels: the right half stays in registers for the next window,
 * the bottom left quarter is carried to the next row, and the top left quarter is final. */

/* For one window and WORD_BITS output channels: the channels with their argmax at each position. */
typedef struct {
    uint64_t channels[4];
} PositionWords;

/* Repack the weight as [input slice][output channel][tap]. */
FUNCTION void pack_input_slices(const ConvCall *call, Vector *filters) {
    const Index input_channels = call->input_channels;
    for (Index slice = 0; slice < count_slices(input_channels); slice++) {
        const Index lane_count = count_lanes(input_channels, slice);
        if (lane_count < LANE_COUNT)
            memset(filters, 0, call->output_channels * 9 * VECTOR_BYTES);
        for (Index channel = 0; channel < call->output_channels; channel++, filters += 9)
            transpose_matrix(call->weight + 9 * (channel * input_channels + slice * LANE_COUNT), 9,
                             lane_count, 9, (Value *)filters, LANE_COUNT);
    }
}

INLINE PositionWords find_positions(const uint8_t *mask, Index channel_count) {
    const uint64_t is_right = test_bytes(mask, channel_count, 1);
    const uint64_t is_bottom = test_bytes(mask, channel_count, 2);
    const uint64_t is_inactive = test_bytes(mask, channel_count, MASK_INACTIVE);
    uint64_t is_active = ~is_inactive & UINT64_MAX >> (WORD_BITS - channel_count);
    uint64_t top = is_active & ~is_bottom, bottom = is_active & is_bottom;
    return (PositionWords){
        {top & ~is_right, top & is_right, bottom & ~is_right, bottom & is_right}};
}

INLINE void accumulate_patch(const PositionWords *words, const Value *gradients,
                             const Vector *filters, Vector patch[4][4]) {
    PIN_POINTER(gradients);
    PIN_POINTER(filters);
    FOR_UNROLLED(position, 4)
        for (uint64_t channels = words->channels[position]; channels; channels &= channels - 1) {
            const size_t channel = (unsigned)__builtin_ctzll(channels);
            const Vector gradient = broadcast(gradients[channel]);
            const Vector *filter = filters + 9 * channel;
            PIN_POINTER(filter);
            FOR_UNROLLED(tap, 9) {
                Vector *sum = &patch[position / 2 + tap / 3][position % 2 + tap % 3];
                *sum = multiply_add(gradient, filter[tap], *sum);
            }
        }
}

/* Compute one input slice of one sample. carry holds 4 vectors for each column of patches.
 * next_input is prefetched for the weight gradient of the next group. */
FUNCTION void compute_input_slice(const ConvCall *call, const PositionWords *words,
                                  const Value *gradients, const Vector *filters, Vector *carry,
                                  Value *target, Index lane_count, const char *next_input) {
    const size_t height = call->height, width = call->width;
    const Index input_channels = call->input_channels, output_channels = call->output_channels;
    /* One more row and column than there are windows completes the last patches. */
    for (size_t top = 0; top <= height; top += 2) {
        Vector patch[4][4];
        FOR_UNROLLED(row, 4)
            patch[row][2] = patch[row][3] = ZERO;
        Vector *column_carry = carry;
        for (size_t left = 0; left <= width; left += 2, column_carry += 4) {
            FOR_UNROLLED(row, 4)
                FOR_UNROLLED(column, 2) {
                    patch[row][column] = patch[row][column + 2];
                    patch[row][column + 2] = ZERO;
                }
            if (top + 1 < height && left + 1 < width) {
                Index channel = 0;
                do
                    accumulate_patch(words++, gradients + channel, filters + 9 * channel, patch);
                while ((channel += WORD_BITS) < output_channels);
                gradients += output_channels;
                prefetch_bytes(next_input, 4 * VECTOR_BYTES);
                next_input += 4 * VECTOR_BYTES;
            }
            FOR_UNROLLED(row, 2)
                FOR_UNROLLED(column, 2) {
                    /* In the padding, these wrap around or equal the size. */
                    size_t y = top + row - 1, x = left + column - 1;
                    Vector sum = patch[row][column];
                    if (top > 0)
                        sum += column_carry[2 * row + column];
                    Value *pixel = target + (y * width + x) * input_channels;
                    prefetch_for_store(pixel + 2 * width * input_channels);
                    if (y < height && x < width)
                        store_lanes(pixel, sum, lane_count);
                    column_carry[2 * row + column] = patch[row + 2][column];
                }
        }
    }
}

FUNCTION void compute_input_gradient(const ConvCall *call, const SampleGroup *group,
                                     const Vector *filters, PositionWords *words, Vector *carry) {
    const Index input_channels = call->input_channels, output_channels = call->output_channels;
    const Index window_count = count_windows(call);
    const Index sample_word_count = window_count * divide_up(output_channels, WORD_BITS);
    PositionWords *next_words = words;
    for (Index window = 0; window < group->sample_count * window_count; window++)
        for (Index channel = 0; channel < output_channels; channel += WORD_BITS)
            *next_words++ = find_positions(group->mask + window * output_channels + channel,
                                           get_minimum(WORD_BITS, output_channels - channel));
    for (Index slice = 0; slice < count_slices(input_channels); slice++)
        for (Index index = 0; index < group->sample_count; index++) {
            Index sample = group->first_sample + index;
            const char *next_input = get_later_input(call, sample + group->sample_count);
            compute_input_slice(call, words + index * sample_word_count, group->gradients[index],
                                filters + slice * output_channels * 9, carry,
                                call->input_gradients[sample] + slice * LANE_COUNT,
                                count_lanes(input_channels, slice),
                                next_input + slice * window_count * 4 * VECTOR_BYTES);
        }
}
