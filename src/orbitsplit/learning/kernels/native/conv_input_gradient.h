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

/* The carry is 4 vectors for each column of patches. A sample starts and leaves them at zero.
 * They are followed by a row of the image, which receives the gradient of the padding. */
INLINE Index count_carry_vectors(const ConvCall *call) { return 4 * (call->width / 2 + 1); }

/* Compute what up to WORD_BITS output channels contribute to one input slice of one sample.
 * next_input is prefetched for the weight gradient of the next group. */
INLINE void compute_input_slice(const ConvCall *call, const PositionWords *words,
                                const Value *gradients, const Vector *filters, Vector *carry,
                                Value *target, Index lane_count, bool adds_to_target,
                                const char *next_input) {
    const Index height = call->height, width = call->width;
    const Index input_channels = call->input_channels, output_channels = call->output_channels;
    const Value *padding_row = (const Value *)(carry + count_carry_vectors(call));
    /* One more row and column than there are windows completes the last patches. */
    for (Index top = 0; top <= height; top += 2) {
        const Index window_end = top + 1 < height ? width - 1 : 0;
        Value *pixels[2];
        FOR_UNROLLED(row, 2)
            pixels[row] = (Value *)get_row(call, target, top - 1 + row, padding_row);
        Vector patch[4][4];
        FOR_UNROLLED(row, 4)
            patch[row][2] = patch[row][3] = ZERO;
        Vector *column_carry = carry;
        for (Index left = 0; left <= width; left += 2, column_carry += 4) {
            FOR_UNROLLED(row, 4)
                FOR_UNROLLED(column, 2) {
                    patch[row][column] = patch[row][column + 2];
                    patch[row][column + 2] = ZERO;
                }
            if (__builtin_expect(left < window_end, 1)) {
                accumulate_patch(words++, gradients, filters, patch);
                gradients += output_channels;
                next_input = prefetch_bytes(next_input, 4 * VECTOR_BYTES);
            }
            FOR_UNROLLED(column, 2)
                if (__builtin_expect(column ? left < width : left > 0, 1))
                    FOR_UNROLLED(row, 2) {
                        Vector sum = patch[row][column] + column_carry[2 * row + column];
                        if (adds_to_target)
                            sum += load_lanes(pixels[row], lane_count);
                        store_lanes(pixels[row], sum, lane_count);
                        column_carry[2 * row + column] = patch[row + 2][column];
                        pixels[row] += input_channels;
                    }
        }
    }
}

/* Return a bit for each sample of the group whose input and output gradient both repeat. */
INLINE uint64_t find_repeated_gradients(const ConvCall *call, const SampleGroup *group) {
    uint64_t is_repeated = 0;
    for (Index index = 0; index < group->sample_count; index++) {
        const Value *const *gradient = call->output_gradients + group->first_sample + index;
        const Index distance = get_repeat_distance(call, group->first_sample + index);
        if (distance && !memcmp(gradient[0], gradient[-distance],
                                4 * count_windows(call) * call->output_channels))
            is_repeated |= (uint64_t)1 << index;
    }
    return is_repeated;
}

FUNCTION void compute_input_gradient(const ConvCall *call, const SampleGroup *group,
                                     const Vector *filters, PositionWords *words, Vector *carry) {
    const Index input_channels = call->input_channels, output_channels = call->output_channels;
    const Index window_count = count_windows(call);
    const uint64_t is_repeated = find_repeated_gradients(call, group);
    /* One word of output channels at a time, so that their filters fit the L1 cache. */
    for (Index channel = 0; channel < output_channels; channel += WORD_BITS) {
        for (Index window = 0; window < group->sample_count * window_count; window++)
            words[window] = find_positions(group->mask + window * output_channels + channel,
                                           get_minimum(WORD_BITS, output_channels - channel));
        for (Index slice = 0; slice < count_slices(input_channels); slice++)
            for (Index index = 0; index < group->sample_count; index++) {
                if (is_repeated >> index & 1)
                    continue;
                const Index sample = group->first_sample + index;
                const char *next_input = get_later_input(call, sample + group->sample_count) +
                                         slice * window_count * 4 * VECTOR_BYTES;
                const PositionWords *sample_words = words + index * window_count;
                const Value *gradients = group->gradients[index] + channel;
                const Vector *slice_filters = filters + (slice * output_channels + channel) * 9;
                Value *target = call->input_gradients[sample] + slice * LANE_COUNT;
                const Index lane_count = count_lanes(input_channels, slice);
                if (lane_count == LANE_COUNT && channel == 0)
                    compute_input_slice(call, sample_words, gradients, slice_filters, carry, target,
                                        LANE_COUNT, false, next_input);
                else
                    compute_input_slice(call, sample_words, gradients, slice_filters, carry, target,
                                        lane_count, channel > 0, next_input);
            }
    }
    for (uint64_t indices = is_repeated; indices; indices &= indices - 1) {
        const Index sample = group->first_sample + __builtin_ctzll(indices);
        memcpy(call->input_gradients[sample],
               call->input_gradients[sample - get_repeat_distance(call, sample)],
               4 * call->height * get_row_length(call));
    }
}
