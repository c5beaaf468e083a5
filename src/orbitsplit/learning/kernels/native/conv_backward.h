/* The backward pass of convolution, ReLU and max pooling.
 *
 * A window passes a channel's gradient to at most one of its four positions, so the pass visits
 * only the active (window, output channel) pairs. For one pair and one slice of input channels,
 * with the 3x3 patch at the argmax:
 *
 *     filter gradient += gradient * input patch
 *     input gradient patch += gradient * filter
 *
 * The two updates use different loop orders, so that each accumulates in registers and needs one
 * load and no store per multiplication. Both iterate over the set bits of 64-bit words. */

enum { WORD_BITS = 64 };

/* Consecutive samples with at most WORD_BITS windows in total, or one larger sample. */
typedef struct {
    Index first_sample, sample_count;
    const Value *const *gradients; /* [sample][window][output channel] */
    const uint8_t *mask;
} SampleGroup;

#include "conv_input_gradient.h"
#include "conv_weight_gradient.h"

/* Set gradients to a group's output gradients as [window][channel], one pointer per sample. */
INLINE void gather_output_gradients(const ConvCall *call, Index first_sample, Index sample_count,
                                    Value *buffer, const Value **gradients) {
    const Index window_count = count_windows(call), output_channels = call->output_channels;
    for (Index sample = 0; sample < sample_count; sample++) {
        gradients[sample] = call->output_gradients[first_sample + sample];
        if (call->channels_first_output) {
            Value *transposed = buffer + sample * window_count * output_channels;
            transpose_matrix(gradients[sample], window_count, output_channels, window_count,
                             transposed, output_channels);
            gradients[sample] = transposed;
        }
    }
}

FUNCTION bool backward_conv(const ConvCall *call) {
    const Index window_count = count_windows(call), output_channels = call->output_channels;
    const Index group_size = window_count < WORD_BITS ? WORD_BITS / window_count : 1;
    const bool is_narrow = call->input_channels <= NARROW_CHANNEL_LIMIT;
    const Index output_slice_count = count_slices(output_channels);
    const Index filter_bytes =
        count_slices(call->input_channels) * output_channels * 9 * VECTOR_BYTES;
    const Index input_gradient_factor = call->input_gradients != NULL;
    enum { TRANSPOSED, BIAS_SUMS, FILTER_SUMS, CARRY, IMAGE, CHUNKS, FILTERS, WORDS, REGION_COUNT };
    const Index byte_counts[REGION_COUNT] = {
        [TRANSPOSED] =
            call->channels_first_output * 4 * group_size * window_count * output_channels,
        [BIAS_SUMS] = output_slice_count * VECTOR_BYTES,
        [FILTER_SUMS] =
            is_narrow ? output_slice_count * 9 * call->input_channels * VECTOR_BYTES : filter_bytes,
        [IMAGE] = is_narrow ? 4 * ((call->height + 1) * get_pair_row_length(call) +
                                   get_row_length(call))
                            : (get_canvas_offset(call, group_size, 1) + 1) * VECTOR_BYTES,
        [CHUNKS] = !is_narrow * divide_up(window_count, WORD_BITS) * output_slice_count *
                   (Index)sizeof(Chunk),
        [FILTERS] = input_gradient_factor * filter_bytes,
        [WORDS] = input_gradient_factor * group_size * window_count * (Index)sizeof(PositionWords),
        [CARRY] = input_gradient_factor *
                  (count_carry_vectors(call) * VECTOR_BYTES + 4 * get_row_length(call)),
    };
    void *regions[REGION_COUNT];
    if (!reserve_scratch(REGION_COUNT, byte_counts, regions))
        return false;
    if (call->input_gradients)
        prefetch_bytes((const char *)call->weight, 4 * 9 * call->input_channels * output_channels);
    for (Index sample = 0; sample < get_minimum(group_size, call->sample_count); sample++) {
        const Index output_count = window_count * output_channels;
        prefetch_bytes(get_later_input(call, sample), 4 * call->height * get_row_length(call));
        prefetch_bytes((const char *)call->mask + sample * output_count, output_count);
        prefetch_bytes((const char *)call->output_gradients[sample], 4 * output_count);
    }
    for (int region = BIAS_SUMS; region <= IMAGE; region++)
        memset(regions[region], 0, byte_counts[region]);
    if (call->input_gradients)
        pack_input_slices(call, regions[FILTERS]);

    const Value *gradients[WORD_BITS];
    for (Index first_sample = 0; first_sample < call->sample_count; first_sample += group_size) {
        const SampleGroup group = {
            first_sample,
            get_minimum(group_size, call->sample_count - first_sample),
            gradients,
            call->mask + first_sample * window_count * output_channels,
        };
        gather_output_gradients(call, first_sample, group.sample_count, regions[TRANSPOSED],
                                gradients);
        if (is_narrow)
            accumulate_narrow(call, &group, regions[IMAGE], regions[FILTER_SUMS],
                              regions[BIAS_SUMS]);
        else
            accumulate_sparse(call, &group, regions[IMAGE], regions[CHUNKS], regions[FILTER_SUMS],
                              regions[BIAS_SUMS]);
        if (call->input_gradients)
            compute_input_gradient(call, &group, regions[FILTERS], regions[WORDS], regions[CARRY]);
    }

    if (is_narrow)
        store_narrow_gradient(call, regions[FILTER_SUMS]);
    else
        store_sparse_gradient(call, regions[FILTER_SUMS]);
    memcpy(call->bias_gradient, regions[BIAS_SUMS], 4 * output_channels);
    return true;
}
