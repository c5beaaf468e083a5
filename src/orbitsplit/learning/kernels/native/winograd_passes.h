/* A convolution of stride 1 and its weight's gradient, with the transforms of winograd.h. The
 * input's gradient is the same convolution with a flipped, transposed weight.
 *
 * A patch of 6x6 inputs gives 4x4 outputs of a 3x3 kernel, or 2x2 of a 5x5 kernel. The transformed
 * patches of a group, and their products, are [slice][patch][element][lane]. The transformed
 * filters are [element][output slice][input channel, padded to whole slices][lane]. */

enum {
    PATCH_GROUP_SIZE = 16,
    PATCH_LENGTH = ELEMENT_COUNT * LANE_COUNT,
    GROUP_SLICE_LENGTH = PATCH_GROUP_SIZE * PATCH_LENGTH,
};

INLINE Index get_filter_slice_stride(Index input_channels) {
    return count_slices(input_channels) * LANE_COUNT * LANE_COUNT;
}

/* The padding keeps the 36 elements in different cache sets. */
INLINE Index get_filter_element_stride(Index input_channels, Index output_channels) {
    return get_filter_slice_stride(input_channels) * count_slices(output_channels) +
           CACHE_LINE_BYTES / 4;
}

/* Multiply tap_count values by 24 G. */
INLINE void transform_taps(const Vector *line, int stride, Vector *result, const int tap_count) {
    transform_filter_line(line, stride, result);
    if (tap_count == 5) {
        const Vector odd = line[3 * stride], even = line[4 * stride];
        result[stride] -= 4 * (even + odd);
        result[2 * stride] -= 4 * (even - odd);
        result[3 * stride] += 16 * even + 8 * odd;
        result[4 * stride] += 16 * even - 8 * odd;
        result[5 * stride] = 24 * even;
    }
}

/* Multiply 6 values by 24 Gt. */
INLINE void restore_taps(const Vector *line, int stride, Vector *result, const int tap_count) {
    const Vector inner_even = (line[stride] + line[2 * stride]) * -4;
    const Vector inner_odd = (line[stride] - line[2 * stride]) * -4;
    const Vector outer_even = line[3 * stride] + line[4 * stride];
    const Vector outer_odd = line[3 * stride] - line[4 * stride];
    FOR_UNROLLED(tap, tap_count)
        result[tap * stride] = tap % 2 ? inner_odd + outer_odd * (float)(1 << tap)
                                       : inner_even + outer_even * (float)(1 << tap);
    result[0] += line[0] * 6;
    result[(tap_count - 1) * stride] += line[5 * stride] * 24;
}

/* Multiply size values by A in place. */
INLINE void transform_gradient_line(Vector *line, int stride, const int size) {
    Vector inner_even = line[0], inner_odd = line[stride];
    Vector outer_even = inner_even, outer_odd = inner_odd;
    if (size == 4) {
        inner_even += line[2 * stride], inner_odd += line[3 * stride];
        outer_even += 4 * line[2 * stride], outer_odd += 4 * line[3 * stride];
    }
    line[5 * stride] = line[(size - 1) * stride];
    line[stride] = inner_even + inner_odd;
    line[2 * stride] = inner_even - inner_odd;
    line[3 * stride] = outer_even + 2 * outer_odd;
    line[4 * stride] = outer_even - 2 * outer_odd;
}

/* Multiply 6 values by At, which gives size values. */
INLINE void restore_line(const Vector *line, int stride, Vector result[4], const int size) {
    transform_product_line(line, stride, result);
    if (size == 2)
        result[1] += line[5 * stride];
}

/* Operands: the filters, and the weight, whose output channels are adjacent. If is_gradient, the
 * filters' gradient is added to that of the weight. */
typedef struct {
    Index tap_count, input_channels, output_channels, tap_stride, channel_stride, is_gradient;
} FilterParameters;

INLINE void transform_filter(Value *filter, Index element_stride, Value *taps, Index tap_stride,
                             Index lane_count, const int tap_count, const bool is_gradient) {
    Vector values[6][6], middle[6][6];
    if (is_gradient) {
        FOR_UNROLLED(row, 6) {
            FOR_UNROLLED(column, 6)
                values[row][column] = *(Vector *)(filter + (6 * row + column) * element_stride);
            restore_taps(values[row], 1, middle[row], tap_count);
        }
        FOR_UNROLLED(column, tap_count)
            restore_taps(&middle[0][0] + column, 6, &values[0][0] + column, tap_count);
    }
    FOR_UNROLLED(tap, tap_count * tap_count) {
        Vector *value = &values[tap / tap_count][tap % tap_count];
        const Vector stored = load_lanes(taps + tap * tap_stride, lane_count);
        if (is_gradient)
            store_lanes(taps + tap * tap_stride, stored + *value * (1.f / FILTER_SCALE),
                        lane_count);
        else
            *value = stored * (1.f / FILTER_SCALE);
    }
    if (is_gradient)
        return;
    FOR_UNROLLED(column, tap_count)
        transform_taps(&values[0][0] + column, 6, &middle[0][0] + column, tap_count);
    FOR_UNROLLED(row, 6) {
        transform_taps(middle[row], 1, values[row], tap_count);
        FOR_UNROLLED(column, 6)
            *(Vector *)(filter + (6 * row + column) * element_stride) = values[row][column];
    }
}

FUNCTION void transform_weight(Value *const *operands, const void *parameters,
                               PrefetchQueue *queue) {
    const FilterParameters call = *(const FilterParameters *)parameters;
    const Index stride = get_filter_element_stride(call.input_channels, call.output_channels);
    for (Index slice = 0; slice < count_slices(call.output_channels); slice++)
        for (Index channel = 0; channel < call.input_channels; channel++) {
            const Index lane_count = count_lanes(call.output_channels, slice);
            Value *filter = operands[0] + slice * get_filter_slice_stride(call.input_channels) +
                            channel * LANE_COUNT;
            Value *taps = operands[1] + channel * call.channel_stride + slice * LANE_COUNT;
#define TRANSFORM_FILTER(tap_count, is_gradient)                                                   \
    transform_filter(filter, stride, taps, call.tap_stride, lane_count, tap_count, is_gradient)
            if (call.is_gradient)
                call.tap_count == 3 ? TRANSFORM_FILTER(3, true) : TRANSFORM_FILTER(5, true);
            else
                call.tap_count == 3 ? TRANSFORM_FILTER(3, false) : TRANSFORM_FILTER(5, false);
#undef TRANSFORM_FILTER
        }
}

/* One slice of a square of pixels. Only the rows and columns from first to before stop exist. */
typedef struct {
    Value *origin;
    Index row_stride, pixel_stride, first[2], stop[2];
} Square;

/* Write Bt square B of 6x6 inputs, or A square At of the gradients of a patch's outputs. */
INLINE void transform_square(const Square *square, Index lane_count, Vector *target,
                             const int size) {
    static const Vector zeros;
    Vector elements[ELEMENT_COUNT];
    const Value *rows[6];
    Index steps[6];
    FOR_UNROLLED(row, size) {
        const bool is_inside = row >= square->first[0] && row < square->stop[0];
        rows[row] = is_inside ? square->origin + row * square->row_stride : (const Value *)&zeros;
        steps[row] = is_inside ? square->pixel_stride : 0;
    }
    FOR_UNROLLED(column, size) {
        Vector *line = elements + column;
        FOR_UNROLLED(row, 6)
            line[6 * row] = ZERO;
        if (column >= square->first[1] && column < square->stop[1]) {
            FOR_UNROLLED(row, size)
                line[6 * row] = load_lanes(rows[row] + column * steps[row], lane_count);
            size == 6 ? transform_patch_line(line, 6) : transform_gradient_line(line, 6, size);
        }
    }
    FOR_UNROLLED(row, 6) {
        Vector *line = elements + 6 * row;
        size == 6 ? transform_patch_line(line, 1) : transform_gradient_line(line, 1, size);
        FOR_UNROLLED(column, 6)
            target[6 * row + column] = line[column];
    }
}

/* Write At products A, plus the bias. */
INLINE void restore_square(const Square *square, Index lane_count, const Vector *products,
                           Vector bias, const int size) {
    Vector rows[6][4];
    FOR_UNROLLED(row, 6)
        restore_line(products + 6 * row, 1, rows[row], size);
    FOR_UNROLLED(column, size) {
        Vector line[4];
        rows[1][column] += bias; /* Row 1 has the coefficient 1 in all outputs. */
        restore_line(&rows[0][0] + column, 4, line, size);
        FOR_UNROLLED(row, size)
            if (row < square->stop[0] && column < square->stop[1])
                store_lanes(square->origin + row * square->row_stride +
                                column * square->pixel_stride,
                            line[row], lane_count);
    }
}

/* Operands: the output, the input, the filters, the scratch memory of a group's patches and of its
 * products, and an optional bias. If is_gradient, the first operand is the output's gradient, and
 * the filters' gradient is added to the third. */
typedef struct {
    Index tap_count, clip_count, input_size[2], input_channels, output_size[2], output_channels;
    Index padding[2], is_gradient;
} PatchParameters;

typedef struct {
    const PatchParameters *call;
    Value *const *operands;
    PrefetchQueue *queue;
    Index patch_count;
    struct {
        Index clip, top, left;
    } positions[PATCH_GROUP_SIZE];
} PatchGroup;

/* Transform the group's inputs if size is 6, or else from or to its outputs. */
INLINE void transform_group(const PatchGroup *group, const int size, const bool is_restored) {
    const PatchParameters call = *group->call;
    const bool is_input = size == 6;
    const Index channel_count = is_input ? call.input_channels : call.output_channels;
    const Index height = is_input ? call.input_size[0] : call.output_size[0];
    const Index width = is_input ? call.input_size[1] : call.output_size[1];
    const Value *bias = group->operands[5];
    for (Index patch = 0; patch < group->patch_count; patch++) {
        const Index top = group->positions[patch].top - is_input * call.padding[0];
        const Index left = group->positions[patch].left - is_input * call.padding[1];
        const Index pixel = (group->positions[patch].clip * height + top) * width + left;
        Square square = {group->operands[is_input] + pixel * channel_count,
                         width * channel_count,
                         channel_count,
                         {-top, -left},
                         {height - top, width - left}};
        Vector *elements = (Vector *)(group->operands[is_input ? 3 : 4] + patch * PATCH_LENGTH);
        for (Index channel = 0; channel < channel_count; channel += LANE_COUNT) {
            const Index lane_count = get_minimum(LANE_COUNT, channel_count - channel);
            advance_prefetch(group->queue, 160);
            if (is_restored)
                restore_square(&square, lane_count, elements,
                               bias ? load_lanes(bias + channel, lane_count) : ZERO, size);
            else if (lane_count == LANE_COUNT)
                transform_square(&square, LANE_COUNT, elements, size);
            else
                transform_square(&square, lane_count, elements, size);
            square.origin += LANE_COUNT;
            elements += GROUP_SLICE_LENGTH / LANE_COUNT;
        }
    }
}

/* One block of an element's product. Its rows are patches and its terms input channels or, if
 * is_gradient, the reverse. */
INLINE void multiply_slices(const Value *patches, Value *filters, Index filter_stride,
                            Value *products, Index term_count, const int row_count,
                            const int vector_count, const bool is_gradient) {
    const Index run_length = is_gradient ? PATCH_GROUP_SIZE : LANE_COUNT;
    const Value *right = is_gradient ? products : filters;
    const Index right_stride = is_gradient ? GROUP_SLICE_LENGTH : filter_stride;
#define OUTPUT(row, vector)                                                                        \
    *(Vector *)(is_gradient ? filters + vector * filter_stride + row * LANE_COUNT                  \
                            : products + vector * GROUP_SLICE_LENGTH + row * PATCH_LENGTH)
    Vector sums[LANE_COUNT][3];
    FOR_UNROLLED(row, row_count)
        FOR_UNROLLED(vector, vector_count)
            sums[row][vector] = is_gradient ? OUTPUT(row, vector) : ZERO;
    for (; term_count > 0; term_count -= run_length, patches += GROUP_SLICE_LENGTH) {
        const Value *left = patches;
        _Pragma("GCC unroll 1") for (Index count = get_minimum(run_length, term_count); count;
                                     count--) {
            FOR_UNROLLED(row, row_count)
                FOR_UNROLLED(vector, vector_count)
                    sums[row][vector] = multiply_add(
                        broadcast(left[is_gradient ? row : row * PATCH_LENGTH]),
                        *(const Vector *)(right + vector * right_stride), sums[row][vector]);
            left += is_gradient ? PATCH_LENGTH : 1;
            right += is_gradient ? PATCH_LENGTH : LANE_COUNT;
        }
    }
    FOR_UNROLLED(row, row_count)
        FOR_UNROLLED(vector, vector_count)
            OUTPUT(row, vector) = sums[row][vector];
#undef OUTPUT
}

INLINE void multiply_rows(const PatchGroup *group, Index element, Index slice, const int block_size,
                          const int vector_count, const bool is_gradient) {
    const Index input_channels = group->call->input_channels;
    const Index row_count = is_gradient ? input_channels : group->patch_count;
    const Index term_count = is_gradient ? group->patch_count : input_channels;
    const Index stride = get_filter_slice_stride(input_channels);
    const Value *patches = group->operands[3] + element * LANE_COUNT;
    Value *products = group->operands[4] + element * LANE_COUNT + slice * GROUP_SLICE_LENGTH;
    Value *filters =
        group->operands[2] + slice * stride +
        element * get_filter_element_stride(input_channels, group->call->output_channels);
    for (size_t row = 0; row < (size_t)row_count; row += block_size) {
        advance_prefetch(group->queue, block_size * vector_count * term_count);
        if (is_gradient)
            multiply_slices(patches + row / LANE_COUNT * GROUP_SLICE_LENGTH + row % LANE_COUNT,
                            filters + row * LANE_COUNT, stride, products, term_count, block_size,
                            vector_count, true);
        else
            multiply_slices(patches + row * PATCH_LENGTH, filters, stride,
                            products + row * PATCH_LENGTH, term_count, block_size, vector_count,
                            false);
    }
}

INLINE void multiply_group(const PatchGroup *group, const bool is_gradient) {
    const Index slice_count = count_slices(group->call->output_channels);
    for (Index element = 0; element < ELEMENT_COUNT; element++)
        for (Index slice = 0, vector_count; slice < slice_count; slice += vector_count) {
            vector_count = slice_count - slice == 4 ? 2 : get_minimum(slice_count - slice, 3);
            if (vector_count == 1)
                multiply_rows(group, element, slice, LANE_COUNT, 1, is_gradient);
            else if (vector_count == 2)
                multiply_rows(group, element, slice, REGISTER_COUNT / 4, 2, is_gradient);
            else
                multiply_rows(group, element, slice, REGISTER_COUNT / 4, 3, is_gradient);
        }
}

FUNCTION void convolve_group(const PatchGroup *group) {
    const bool is_large = group->call->tap_count == 5;
    transform_group(group, 6, false);
    if (group->call->is_gradient) {
        is_large ? transform_group(group, 2, false) : transform_group(group, 4, false);
        multiply_group(group, true);
    } else {
        multiply_group(group, false);
        is_large ? transform_group(group, 2, true) : transform_group(group, 4, true);
    }
}

/* Groups span clips, so only the last one is partial. */
FUNCTION void convolve_patches(Value *const *operands, const void *parameters,
                               PrefetchQueue *queue) {
    const PatchParameters *call = parameters;
    const Index size = 7 - call->tap_count;
    PatchGroup group = {call, operands, queue};
    for (Index clip = 0; clip < call->clip_count; clip++)
        for (Index top = 0; top < call->output_size[0]; top += size)
            for (Index left = 0; left < call->output_size[1]; left += size) {
                group.positions[group.patch_count++] =
                    (__typeof__(*group.positions)){clip, top, left};
                if (group.patch_count == PATCH_GROUP_SIZE)
                    convolve_group(&group), group.patch_count = 0;
            }
    if (group.patch_count)
        convolve_group(&group);
}
