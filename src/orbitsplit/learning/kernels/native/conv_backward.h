/* The backward pass of convolution, ReLU and max pooling.
 *
 * A window passes a channel's gradient to at most one of its four positions, so the pass visits
 * only the active (window, output channel) pairs. For one pair and one slice of input channels,
 * with the 3x3 patch at the argmax:
 *
 *     filter gradient += gradient * input patch
 *     input gradient patch += gradient * filter
 *
 * The inner loop runs over the active windows of one output channel, which keeps the filter and
 * its gradient in registers. It does both updates: the first is limited by loads and the second
 * by stores, so they overlap. */

#ifndef CHUNK_SIZE
#define CHUNK_SIZE 64
#endif

/* CHUNK_SIZE windows of one slice of output channels. */
typedef struct {
    Vector gradients[CHUNK_SIZE];
    IntVector patch_offsets[CHUNK_SIZE]; /* In pixels of the canvas. */
    BitVector active_bits[2];            /* Windows 0..31 and 32..63. */
} Chunk;

/* One slice of input channels of one pixel. A "canvas" is a group of samples stacked vertically.
 * Adjacent rows share one column of padding, and adjacent samples one row. */
typedef struct {
    Vector input, gradient;
} Pixel;

INLINE Index get_canvas_offset(const ConvCall *call, Index sample_in_group, Index row) {
    return (sample_in_group * (call->height + 1) + row) * (call->width + 1);
}

/* Return a sample's output gradient as [window][channel], in buffer if it must be transposed. */
INLINE const Value *get_output_gradient(const ConvCall *call, Index sample, Value *buffer) {
    if (!call->channels_first_output)
        return call->output_gradients[sample];
    transpose_matrix(call->output_gradients[sample], count_windows(call), call->output_channels,
                     count_windows(call), buffer, call->output_channels);
    return buffer;
}

INLINE Index count_transposition_bytes(const ConvCall *call) {
    return call->channels_first_output ? 4 * count_windows(call) * call->output_channels : 0;
}

INLINE void store_bias_gradient(const ConvCall *call, const Vector *bias_sums) {
    memcpy(call->bias_gradient, bias_sums, 4 * call->output_channels);
}

/* Fill chunks, as [chunk][output slice], with the windows of a group of samples. */
FUNCTION void build_chunks(const ConvCall *call, Index first_sample, Index sample_count,
                           Value *transposition_buffer, Chunk *chunks, Vector *bias_sums) {
    const Index output_channels = call->output_channels, width = call->width;
    const Index slice_count = count_slices(output_channels), window_count = count_windows(call);
    const IntVector canvas_width = broadcast_integer(width + 1);
    for (Index index = divide_up(sample_count * window_count, CHUNK_SIZE) * slice_count; index--;)
        chunks[index].active_bits[0] = chunks[index].active_bits[1] = (BitVector){0};
    for (Index sample = 0; sample < sample_count; sample++) {
        const Value *gradients =
            get_output_gradient(call, first_sample + sample, transposition_buffer);
        const uint8_t *mask = call->mask + (first_sample + sample) * window_count * output_channels;
        for (Index slice = 0; slice < slice_count; slice++) {
            const Index lane_count = count_lanes(output_channels, slice);
            Index offset = slice * LANE_COUNT;
            size_t window = sample * window_count;
            Vector bias_sum = ZERO;
            for (Index top = 0; top + 1 < call->height; top += 2) {
                IntVector corner = broadcast_integer(get_canvas_offset(call, sample, top));
                for (Index left = 0; left + 1 < width; left += 2) {
                    Chunk *chunk = chunks + window / CHUNK_SIZE * slice_count + slice;
                    size_t index = window % CHUNK_SIZE;
                    IntVector position = load_bytes(mask + offset, lane_count);
                    Predicate is_inactive = has_bit(position, MASK_INACTIVE);
                    Vector gradient =
                        blend(is_inactive, ZERO, load_lanes(gradients + offset, lane_count));
                    bias_sum += gradient;
                    chunk->gradients[index] = gradient;
                    chunk->patch_offsets[index] =
                        (position & 1) +
                        blend_integers(has_bit(position, 2), corner + canvas_width, corner);
                    chunk->active_bits[index / 32] |= (BitVector)blend_integers(
                        is_inactive, broadcast_integer(0), broadcast_integer(1u << index % 32));
                    corner += 2;
                    offset += output_channels;
                    window++;
                }
            }
            bias_sums[slice] += bias_sum;
        }
    }
}

/* Apply one chunk's windows to one output channel. needs_input_gradient is a constant. */
INLINE void scatter_channel(const Chunk *chunk, Index lane, Pixel *canvas, Index canvas_width,
                            const Vector *filter, Vector *filter_sums, bool needs_input_gradient) {
    uint64_t active_bits =
        chunk->active_bits[0][lane] | (uint64_t)chunk->active_bits[1][lane] << 32;
    if (!active_bits)
        return;
    const float *gradients = (const float *)chunk->gradients + lane;
    const int32_t *patch_offsets = (const int32_t *)chunk->patch_offsets + lane;
    Vector taps[9], sums[9];
    FOR_UNROLLED(tap, 9) {
        taps[tap] = needs_input_gradient ? filter[tap] : ZERO;
        sums[tap] = filter_sums[tap];
    }
    do {
        Index index = (Index)__builtin_ctzll(active_bits) * LANE_COUNT;
        Vector gradient = broadcast(gradients[index]);
        Pixel *patch = canvas + patch_offsets[index];
        FOR_UNROLLED(tap, 9) {
            Pixel *pixel = patch + tap / 3 * canvas_width + tap % 3;
            sums[tap] = multiply_add(gradient, pixel->input, sums[tap]);
            if (needs_input_gradient)
                pixel->gradient = multiply_add(gradient, taps[tap], pixel->gradient);
        }
        active_bits &= active_bits - 1;
    } while (active_bits);
    FOR_UNROLLED(tap, 9)
        filter_sums[tap] = sums[tap];
}

/* filters and filter_sums are [output channel][tap], for the input slice on the canvas. */
FUNCTION void scatter_chunks(const ConvCall *call, const Chunk *chunks, Index chunk_count,
                             Pixel *canvas, const Vector *filters, Vector *filter_sums) {
    const size_t output_channels = call->output_channels;
    const Index canvas_width = call->width + 1;
    const bool needs_input_gradient = call->input_gradient != NULL;
    for (; chunk_count > 0; chunk_count--, chunks += count_slices(output_channels))
        for (size_t channel = 0; channel < output_channels; channel++) {
            const Chunk *chunk = chunks + channel / LANE_COUNT;
            if (needs_input_gradient)
                scatter_channel(chunk, channel % LANE_COUNT, canvas, canvas_width,
                                filters + 9 * channel, filter_sums + 9 * channel, true);
            else
                scatter_channel(chunk, channel % LANE_COUNT, canvas, canvas_width, NULL,
                                filter_sums + 9 * channel, false);
        }
}

/* Copy one input slice of a group to the canvas, or, if is_store, its gradient from the canvas.
 * The gradient of the padding accumulates but is never stored. is_store is a constant. */
INLINE void transfer_canvas(const ConvCall *call, Index first_sample, Index sample_count,
                            Index slice, Pixel *canvas, bool is_store) {
    const Index input_channels = call->input_channels, height = call->height, width = call->width;
    const Index lane_count = count_lanes(input_channels, slice);
    for (Index sample = 0; sample < sample_count; sample++) {
        const Value *input = call->inputs[first_sample + sample];
        Value *gradient =
            is_store ? call->input_gradient + (first_sample + sample) * height * width * input_channels
                     : NULL;
        Index offset = slice * LANE_COUNT;
        Pixel *pixel = canvas + get_canvas_offset(call, sample, 1) + 1;
        for (Index row = 0; row < height; row++, pixel++)
            for (Index column = 0; column < width; column++, pixel++, offset += input_channels) {
                if (is_store)
                    store_lanes(gradient + offset, pixel->gradient, lane_count);
                else
                    *pixel = (Pixel){load_lanes(input + offset, lane_count), ZERO};
            }
    }
}

FUNCTION bool backward_sparse(const ConvCall *call) {
    const Index input_channels = call->input_channels, output_channels = call->output_channels;
    const Index input_slice_count = count_slices(input_channels);
    const Index output_slice_count = count_slices(output_channels);
    const Index window_count = count_windows(call), filter_length = 9 * input_channels;
    const Index group_size = window_count < CHUNK_SIZE ? CHUNK_SIZE / window_count : 1;
    const Index filter_bytes = input_slice_count * output_channels * 9 * VECTOR_BYTES;
    const Index byte_counts[] = {
        (get_canvas_offset(call, group_size, 1) + 1) * (Index)sizeof(Pixel),
        divide_up(window_count, CHUNK_SIZE) * output_slice_count * (Index)sizeof(Chunk),
        call->input_gradient ? filter_bytes : 0,
        filter_bytes,
        output_slice_count * VECTOR_BYTES,
        count_transposition_bytes(call),
    };
    void *regions[6];
    if (!reserve_scratch(6, byte_counts, regions))
        return false;
    Pixel *canvas = memset(regions[0], 0, byte_counts[0]);
    Chunk *chunks = regions[1];
    /* Both are [input slice][output channel][tap]. */
    Vector *filters = regions[2], *filter_sums = memset(regions[3], 0, filter_bytes);
    Vector *bias_sums = memset(regions[4], 0, byte_counts[4]);

    if (input_channels % LANE_COUNT)
        memset(filters, 0, byte_counts[2]);
    for (Index slice = 0; call->input_gradient && slice < input_slice_count; slice++)
        for (Index channel = 0; channel < output_channels; channel++)
            transpose_matrix(call->weight + channel * filter_length + slice * 9 * LANE_COUNT, 9,
                             count_lanes(input_channels, slice), 9,
                             (Value *)(filters + (slice * output_channels + channel) * 9),
                             LANE_COUNT);

    for (Index first_sample = 0; first_sample < call->sample_count; first_sample += group_size) {
        Index sample_count = get_minimum(group_size, call->sample_count - first_sample);
        build_chunks(call, first_sample, sample_count, regions[5], chunks, bias_sums);
        for (Index slice = 0; slice < input_slice_count; slice++) {
            Index offset = slice * output_channels * 9;
            transfer_canvas(call, first_sample, sample_count, slice, canvas, false);
            scatter_chunks(call, chunks, divide_up(sample_count * window_count, CHUNK_SIZE), canvas,
                           filters + offset, filter_sums + offset);
            if (call->input_gradient)
                transfer_canvas(call, first_sample, sample_count, slice, canvas, true);
        }
    }

    for (Index slice = 0; slice < input_slice_count; slice++)
        for (Index channel = 0; channel < output_channels; channel++)
            transpose_matrix((Value *)(filter_sums + (slice * output_channels + channel) * 9),
                             LANE_COUNT, 9, count_lanes(input_channels, slice),
                             call->weight_gradient + channel * filter_length + slice * 9 * LANE_COUNT,
                             9);
    store_bias_gradient(call, bias_sums);
    return true;
}

/* Accumulate one sample's gradient of the filters from one input channel to one output slice.
 * Each lane selects its own 3x3 patch from the window's 4x4 patch. Returns the bias gradient. */
INLINE Vector accumulate_narrow(const ConvCall *call, const float *padded, const Value *gradients,
                                const uint8_t *mask, Index lane_count, Vector *filter_sums,
                                int input_channels) {
    const Index output_channels = call->output_channels, width = call->width;
    const Index row_length = (width + 2) * input_channels;
    Vector sums[9], bias_sum = ZERO;
    FOR_UNROLLED(tap, 9)
        sums[tap] = ZERO;
    for (Index top = 0; top + 1 < call->height; top += 2)
        for (Index left = 0; left + 1 < width; left += 2) {
            const float *patch = padded + top * row_length + left * input_channels;
            IntVector position = load_bytes(mask, lane_count);
            Predicate is_right = has_bit(position, 1), is_bottom = has_bit(position, 2);
            Vector gradient =
                blend(has_bit(position, MASK_INACTIVE), ZERO, load_lanes(gradients, lane_count));
            bias_sum += gradient;
            Vector above[3] = {ZERO, ZERO, ZERO};
            FOR_UNROLLED(row, 4)
                FOR_UNROLLED(column, 3) {
                    const float *pixel = patch + row * row_length + column * input_channels;
                    Vector value =
                        blend(is_right, broadcast(pixel[input_channels]), broadcast(pixel[0]));
                    if (row > 0)
                        sums[3 * (row - 1) + column] =
                            multiply_add(gradient, blend(is_bottom, value, above[column]),
                                         sums[3 * (row - 1) + column]);
                    above[column] = value;
                }
            mask += output_channels;
            gradients += output_channels;
        }
    FOR_UNROLLED(tap, 9)
        filter_sums[tap] += sums[tap];
    return bias_sum;
}

/* The parameter gradients of a block with at most NARROW_CHANNEL_LIMIT input channels. */
FUNCTION bool backward_narrow(const ConvCall *call) {
    const Index output_channels = call->output_channels, filter_length = 9 * call->input_channels;
    const Index slice_count = count_slices(output_channels);
    const Index byte_counts[] = {
        4 * count_padded_values(call),
        slice_count * filter_length * VECTOR_BYTES,
        slice_count * VECTOR_BYTES,
        count_transposition_bytes(call),
    };
    void *regions[4];
    if (!reserve_scratch(4, byte_counts, regions))
        return false;
    float *padded = memset(regions[0], 0, byte_counts[0]);
    /* [output slice][input channel][tap] */
    Vector *filter_sums = memset(regions[1], 0, byte_counts[1]);
    Vector *bias_sums = memset(regions[2], 0, byte_counts[2]);
    for (Index sample = 0; sample < call->sample_count; sample++) {
        const Value *gradients = get_output_gradient(call, sample, regions[3]);
        const uint8_t *mask = call->mask + sample * count_windows(call) * output_channels;
        copy_padded_image(call, sample, padded);
        for (Index slice = 0; slice < slice_count; slice++) {
            Vector bias_sum = ZERO;
            FOR_UNROLLED(index, NARROW_CHANNEL_LIMIT)
                if (call->input_channels == index + 1)
                    for (Index channel = 0; channel <= index; channel++)
                        bias_sum = accumulate_narrow(
                            call, padded + channel, gradients + slice * LANE_COUNT,
                            mask + slice * LANE_COUNT, count_lanes(output_channels, slice),
                            filter_sums + slice * filter_length + 9 * channel, index + 1);
            bias_sums[slice] += bias_sum;
        }
    }
    for (Index slice = 0; slice < slice_count; slice++)
        transpose_matrix((Value *)(filter_sums + slice * filter_length), LANE_COUNT, filter_length,
                         count_lanes(output_channels, slice),
                         call->weight_gradient + slice * LANE_COUNT * filter_length, filter_length);
    store_bias_gradient(call, bias_sums);
    return true;
}

FUNCTION bool backward_conv(const ConvCall *call) {
    if (call->input_channels <= NARROW_CHANNEL_LIMIT && !call->input_gradient)
        return backward_narrow(call);
    return backward_sparse(call);
}
