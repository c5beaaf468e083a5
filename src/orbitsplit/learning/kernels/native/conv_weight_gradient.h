/* The gradients of a block's weight and bias.
 *
 * The sparse variant holds one output channel's 9 taps of one input slice in registers, and loops
 * over that channel's active windows. Its sums are [input slice][output channel][tap].
 *
 * The narrow variant has one lane per output channel, and each lane selects its 3x3 patch from
 * the window's 4x4 patch. Its sums are [output slice][input channel][tap]. */

/* The largest scale of an x86 address's index. */
enum { OFFSET_BYTES = 8, PIXEL_OFFSET = sizeof(Vector) / OFFSET_BYTES };

/* WORD_BITS windows of one slice of output channels. */
typedef struct {
    Vector gradients[WORD_BITS];
    IntVector patch_offsets[WORD_BITS]; /* In the canvas, in units of OFFSET_BYTES. */
    BitVector active_windows[2];        /* The low and the high half of the word. */
} Chunk;

/* The canvas is one input slice of a group's samples, stacked vertically. Adjacent rows share one
 * column of padding, and adjacent samples one row. Row 0 of a sample is padding. */
INLINE Index get_canvas_offset(const ConvCall *call, Index sample, Index row) {
    return (sample * (call->height + 1) + row) * (call->width + 1);
}

FUNCTION void fill_canvas(const ConvCall *call, const SampleGroup *group, Index slice,
                          Vector *canvas) {
    const Index input_channels = call->input_channels, height = call->height, width = call->width;
    const Index lane_count = count_lanes(input_channels, slice);
    for (Index sample = 0; sample < group->sample_count; sample++) {
        const Value *source = call->inputs[group->first_sample + sample] + slice * LANE_COUNT;
        Vector *pixel = canvas + get_canvas_offset(call, sample, 1) + 1;
        for (Index row = 0; row < height; row++, pixel++)
            for (Vector *end = pixel + width; pixel < end; pixel++, source += input_channels)
                *pixel = load_lanes(source, lane_count);
    }
}

/* Fill one slice's chunks, and return its bias gradient. */
FUNCTION Vector build_chunks(const ConvCall *call, const SampleGroup *group, Index slice,
                             Chunk *chunk) {
    const Index output_channels = call->output_channels, height = call->height, width = call->width;
    const Index lane_count = count_lanes(output_channels, slice);
    const uint8_t *mask = group->mask + slice * LANE_COUNT;
    const int32_t position_offsets[4] = {0, PIXEL_OFFSET, PIXEL_OFFSET * (width + 1),
                                         PIXEL_OFFSET * (width + 2)};
    Vector bias_sum = ZERO;
    BitVector active_windows = {0}, window_bit = active_windows + 1;
    size_t index = 0;
    for (Index sample = 0; sample < group->sample_count; sample++) {
        const Value *gradients = group->gradients[sample] + slice * LANE_COUNT;
        for (Index top = 0; top + 1 < height; top += 2) {
            IntVector corner =
                broadcast_integer(PIXEL_OFFSET * get_canvas_offset(call, sample, top));
            for (Index left = 0; left + 1 < width; left += 2) {
                IntVector position = load_bytes(mask, lane_count);
                Predicate is_inactive = has_bit(position, MASK_INACTIVE);
                Vector gradient = blend(is_inactive, ZERO, load_lanes(gradients, lane_count));
                bias_sum += gradient;
                chunk->gradients[index] = gradient;
                chunk->patch_offsets[index] =
                    corner + (IntVector)select_from_quad((const Value *)position_offsets, position);
                active_windows =
                    (BitVector)blend_integers(is_inactive, (IntVector)active_windows,
                                              (IntVector)(active_windows | window_bit));
                window_bit += window_bit;
                if (++index % 32 == 0) {
                    chunk->active_windows[index / 32 - 1] = active_windows;
                    active_windows = (BitVector){0};
                    window_bit = active_windows + 1;
                    chunk += index / WORD_BITS;
                    index %= WORD_BITS;
                }
                corner += 2 * PIXEL_OFFSET;
                mask += output_channels;
                gradients += output_channels;
            }
        }
    }
    if (index > 0) {
        chunk->active_windows[1] = (BitVector){0};
        chunk->active_windows[index / 32] = active_windows;
    }
    return bias_sum;
}

/* Add one chunk's windows to the sums of its lane_count output channels, and prefetch as
 * many mask and gradient values of the next group. */
FUNCTION void accumulate_chunk(const Chunk *chunk, Index lane_count, const Vector *canvas,
                               Index canvas_width, Vector *filter_sums, const char *next_mask,
                               const char *next_gradients) {
    const char *rows[3];
    FOR_UNROLLED(row, 3) {
        rows[row] = (const char *)(canvas + row * canvas_width);
        PIN_POINTER(rows[row]);
    }
    for (Index lane = 0; lane < lane_count; lane++, filter_sums += 9) {
        prefetch_bytes(next_mask + lane * WORD_BITS, WORD_BITS);
        prefetch_bytes(next_gradients + lane * 4 * WORD_BITS, 4 * WORD_BITS);
        const float *gradients = (const float *)chunk->gradients + lane;
        const uint32_t *patch_offsets = (const uint32_t *)chunk->patch_offsets + lane;
        uint64_t windows = chunk->active_windows[0][lane] | (uint64_t)chunk->active_windows[1][lane]
                                                                << 32;
        PIN_POINTER(gradients);
        PIN_POINTER(patch_offsets);
        Vector sums[9];
        FOR_UNROLLED(tap, 9)
            sums[tap] = ZERO;
        for (; windows; windows &= windows - 1) {
            const size_t index = (unsigned)__builtin_ctzll(windows) * LANE_COUNT;
            const Vector gradient = broadcast(gradients[index]);
            const size_t offset = (size_t)patch_offsets[index] * OFFSET_BYTES;
            FOR_UNROLLED(tap, 9)
                sums[tap] = multiply_add(
                    gradient, ((const Vector *)(rows[tap / 3] + offset))[tap % 3], sums[tap]);
        }
        FOR_UNROLLED(tap, 9)
            filter_sums[tap] += sums[tap];
    }
}

FUNCTION void accumulate_sparse(const ConvCall *call, const SampleGroup *group, Vector *canvas,
                                Chunk *chunks, Vector *filter_sums, Vector *bias_sums) {
    const Index output_channels = call->output_channels;
    const Index chunk_count = divide_up(group->sample_count * count_windows(call), WORD_BITS);
    const Index next_sample =
        get_minimum(group->first_sample + group->sample_count, call->sample_count - 1);
    const char *next_mask =
        (const char *)call->mask + next_sample * count_windows(call) * output_channels;
    const char *next_gradients = (const char *)call->output_gradients[next_sample];
    for (Index input_slice = 0; input_slice < count_slices(call->input_channels); input_slice++) {
        fill_canvas(call, group, input_slice, canvas);
        for (Index slice = 0; slice < count_slices(output_channels); slice++) {
            Chunk *slice_chunks = chunks + slice * chunk_count;
            if (input_slice == 0)
                bias_sums[slice] += build_chunks(call, group, slice, slice_chunks);
            for (Index chunk = 0; chunk < chunk_count; chunk++) {
                Index prefetch_offset = (slice * chunk_count + chunk) * LANE_COUNT * WORD_BITS;
                accumulate_chunk(slice_chunks + chunk, count_lanes(output_channels, slice), canvas,
                                 call->width + 1,
                                 filter_sums +
                                     9 * (input_slice * output_channels + slice * LANE_COUNT),
                                 next_mask + prefetch_offset, next_gradients + 4 * prefetch_offset);
            }
        }
    }
}

FUNCTION void store_sparse_gradient(const ConvCall *call, const Vector *filter_sums) {
    const Index input_channels = call->input_channels;
    for (Index slice = 0; slice < count_slices(input_channels); slice++)
        for (Index channel = 0; channel < call->output_channels; channel++, filter_sums += 9)
            transpose_matrix(
                (const Value *)filter_sums, LANE_COUNT, 9, count_lanes(input_channels, slice),
                call->weight_gradient + 9 * (channel * input_channels + slice * LANE_COUNT), 9);
}

/* A plane of pairs holds each pixel of one padded channel next to the pixel below it, so the four
 * candidates of a tap are four consecutive values. */
INLINE Index get_pair_row_length(const ConvCall *call) { return 2 * (call->width + 2); }

/* Fill the interior of a plane of pairs. input_channels is a constant. */
INLINE void fill_pairs(const ConvCall *call, const Value *image, Index channel,
                       const Value *zero_row, float *pairs, int input_channels) {
    const Index width = call->width;
    for (Index row = 0; row <= call->height; row++, pairs += get_pair_row_length(call)) {
        const Value *upper = get_row(call, image, row - 1, zero_row) + channel;
        const Value *lower = get_row(call, image, row, zero_row) + channel;
        Index x = 0;
        for (; input_channels == 1 && x + LANE_COUNT <= width; x += LANE_COUNT) {
            const Vector a = load_lanes(upper + x, LANE_COUNT);
            const Vector b = load_lanes(lower + x, LANE_COUNT);
            FOR_UNROLLED(half, 2)
                store_lanes(pairs + 2 * (x + 1) + half * LANE_COUNT, interleave_lanes(a, b, half),
                            LANE_COUNT);
        }
        for (; x < width; x++) {
            pairs[2 * x + 2] = upper[x * input_channels];
            pairs[2 * x + 3] = lower[x * input_channels];
        }
    }
}

/* Add one sample to the sums of one input channel and one output slice, and return the slice's
 * bias gradient. One plane's worth of next_input is prefetched. */
INLINE Vector accumulate_plane(const ConvCall *call, const float *pairs, const Value *gradients,
                               const uint8_t *mask, Index lane_count, Vector *filter_sums,
                               const char *next_input) {
    static const int32_t pair_indices[4] = {0, 2, 1, 3}; /* By position. */
    const Index output_channels = call->output_channels, width = call->width;
    const Index row_length = get_pair_row_length(call);
    Vector sums[9], bias_sum = ZERO;
    FOR_UNROLLED(tap, 9)
        sums[tap] = ZERO;
    for (Index row_count = call->height / 2; row_count > 0; row_count--, pairs += 2 * row_length) {
        const float *patch = pairs;
        next_input = prefetch_bytes(next_input, 2 * 4 * width);
        for (Index count = width / 2; count > 0; count--, patch += 4) {
            prefetch_bytes((const char *)(mask + PREFETCH_DISTANCE * output_channels), 1);
            prefetch_bytes((const char *)(gradients + PREFETCH_DISTANCE * output_channels), 1);
            const IntVector position = load_bytes(mask, lane_count);
            const IntVector indices =
                (IntVector)select_from_quad((const Value *)pair_indices, position);
            const Vector gradient =
                blend(has_bit(position, MASK_INACTIVE), ZERO, load_lanes(gradients, lane_count));
            bias_sum += gradient;
            const float *pixels = patch;
            FOR_UNROLLED(row, 3) {
                PIN_POINTER(pixels);
                FOR_UNROLLED(column, 3)
                    sums[3 * row + column] =
                        multiply_add(gradient, select_from_quad(pixels + 2 * column, indices),
                                     sums[3 * row + column]);
                pixels += row_length;
            }
            mask += output_channels;
            gradients += output_channels;
        }
    }
    FOR_UNROLLED(tap, 9)
        filter_sums[tap] += sums[tap];
    return bias_sum;
}

/* The borders of pairs are zero, and a row of zeros follows it. */
FUNCTION void accumulate_narrow(const ConvCall *shared_call, const SampleGroup *group, float *pairs,
                                Vector *filter_sums, Vector *bias_sums) {
    const ConvCall local = *shared_call, *call = &local;
    const Index input_channels = call->input_channels, output_channels = call->output_channels;
    const Value *zero_row = pairs + (call->height + 1) * get_pair_row_length(call);
    for (Index index = 0; index < group->sample_count; index++) {
        const Index sample = group->first_sample + index;
        const uint8_t *mask = group->mask + index * count_windows(call) * output_channels;
        for (Index channel = 0; channel < input_channels; channel++) {
            FOR_UNROLLED(count, NARROW_CHANNEL_LIMIT)
                if (input_channels == count + 1)
                    fill_pairs(call, call->inputs[sample], channel, zero_row, pairs, count + 1);
            for (Index slice = 0; slice < count_slices(output_channels); slice++) {
                const Vector bias_sum = accumulate_plane(
                    call, pairs, group->gradients[index] + slice * LANE_COUNT,
                    mask + slice * LANE_COUNT, count_lanes(output_channels, slice),
                    filter_sums + 9 * (slice * input_channels + channel),
                    get_later_input(call, sample + 1) + 4 * channel * call->height * call->width);
                if (channel == 0)
                    bias_sums[slice] += bias_sum;
            }
        }
    }
}

FUNCTION void store_narrow_gradient(const ConvCall *call, const Vector *filter_sums) {
    const Index filter_length = 9 * call->input_channels;
    for (Index slice = 0; slice < count_slices(call->output_channels); slice++)
        transpose_matrix((const Value *)(filter_sums + slice * filter_length), LANE_COUNT,
                         filter_length, count_lanes(call->output_channels, slice),
                         call->weight_gradient + slice * LANE_COUNT * filter_length, filter_length);
}
