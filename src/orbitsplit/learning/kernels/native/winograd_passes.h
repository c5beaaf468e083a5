/* A 3x3 convolution of stride 1 and its weight's gradient, with the transforms of winograd.h. The
 * input's gradient is the same convolution with a flipped, transposed weight.
 *
 * A transformed operand is [element][slice][row][lane]. Its rows are the PATCH_GROUP_SIZE patches
 * that are computed together or, for a filter, the input channels padded to whole slices. */

enum { PATCH_GROUP_SIZE = 16, GROUP_SLICE_LENGTH = PATCH_GROUP_SIZE * LANE_COUNT };

/* The padding keeps the 36 elements in different cache sets. */
INLINE Index get_element_stride(Index row_count, Index channel_count) {
    return row_count * count_slices(channel_count) * LANE_COUNT + CACHE_LINE_BYTES / 4;
}

/* Multiply 4 values by A in place. */
INLINE void transform_gradient_line(Vector *line, int stride) {
    const Vector inner_even = line[0] + line[2 * stride], inner_odd = line[stride] + line[3 * stride];
    const Vector outer_even = multiply_add(broadcast(4), line[2 * stride], line[0]);
    const Vector outer_odd = multiply_add(broadcast(4), line[3 * stride], line[stride]);
    line[5 * stride] = line[3 * stride];
    line[stride] = inner_even + inner_odd;
    line[2 * stride] = inner_even - inner_odd;
    line[3 * stride] = multiply_add(broadcast(2), outer_odd, outer_even);
    line[4 * stride] = multiply_add(broadcast(-2), outer_odd, outer_even);
}

/* Multiply 6 values by 24 Gt. */
INLINE void transform_filter_gradient_line(const Vector *line, int stride, Vector *result) {
    const Vector inner = (line[stride] + line[2 * stride]) * -4;
    const Vector outer = line[3 * stride] + line[4 * stride];
    result[0] = line[0] * 6 + inner + outer;
    result[stride] = (line[2 * stride] - line[stride]) * 4 + (line[3 * stride] - line[4 * stride]) * 2;
    result[2 * stride] = inner + outer * 4 + line[5 * stride] * 24;
}

/* Operands: the filters, and the weight, whose output channels are adjacent. If is_gradient, the
 * filters' gradient is added to that of the weight. */
typedef struct {
    Index input_channels, output_channels, tap_stride, channel_stride, is_gradient;
} FilterParameters;

FUNCTION void transform_weight(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const FilterParameters call = *(const FilterParameters *)parameters;
    const Index row_count = count_slices(call.input_channels) * LANE_COUNT;
    const Index stride = get_element_stride(row_count, call.output_channels);
    for (Index slice = 0; slice < count_slices(call.output_channels); slice++)
        for (Index channel = 0; channel < call.input_channels; channel++) {
            const Index lane_count = count_lanes(call.output_channels, slice);
            Value *filter = operands[0] + (slice * row_count + channel) * LANE_COUNT;
            Value *taps = operands[1] + channel * call.channel_stride + slice * LANE_COUNT;
            Vector values[6][6], middle[6][6];
            if (call.is_gradient) {
                FOR_UNROLLED(row, 6) {
                    FOR_UNROLLED(column, 6)
                        values[row][column] = *(Vector *)(filter + (6 * row + column) * stride);
                    transform_filter_gradient_line(values[row], 1, middle[row]);
                }
                FOR_UNROLLED(column, 3)
                    transform_filter_gradient_line(&middle[0][0] + column, 6, &values[0][0] + column);
                FOR_UNROLLED(tap, 9) {
                    Value *target = taps + tap * call.tap_stride;
                    const Vector term = values[tap / 3][tap % 3] * (1.f / FILTER_SCALE);
                    store_lanes(target, load_lanes(target, lane_count) + term, lane_count);
                }
                continue;
            }
            FOR_UNROLLED(tap, 9)
                values[tap / 3][tap % 3] =
                    load_lanes(taps + tap * call.tap_stride, lane_count) * (1.f / FILTER_SCALE);
            FOR_UNROLLED(column, 3)
                transform_filter_line(&values[0][0] + column, 6, &middle[0][0] + column);
            FOR_UNROLLED(row, 6) {
                transform_filter_line(middle[row], 1, values[row]);
                FOR_UNROLLED(column, 6)
                    *(Vector *)(filter + (6 * row + column) * stride) = values[row][column];
            }
        }
}

/* One slice of a square of pixels. Only the rows and columns from first to before stop exist. */
typedef struct {
    Value *origin;
    Index row_stride, pixel_stride, first[2], stop[2];
} Square;

/* Write Bt square B of 6x6 inputs, or A square At of 4x4 gradients of outputs. */
INLINE void transform_square(const Square *square, const int size, Index lane_count, Value *target,
                             Index stride) {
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
            size == 6 ? transform_patch_line(line, 6) : transform_gradient_line(line, 6);
        }
    }
    FOR_UNROLLED(row, 6) {
        Vector *line = elements + 6 * row;
        size == 6 ? transform_patch_line(line, 1) : transform_gradient_line(line, 1);
        FOR_UNROLLED(column, 6) {
            *(Vector *)target = line[column];
            target += stride;
            PIN_POINTER(target);
        }
    }
}

/* Write At products A, plus the bias. */
INLINE void restore_square(const Square *square, Index lane_count, const Value *products,
                           Index stride, Vector bias) {
    Vector rows[6][4];
    FOR_UNROLLED(row, 6) {
        Vector line[6];
        FOR_UNROLLED(column, 6) {
            line[column] = *(const Vector *)products;
            products += stride;
            PIN_POINTER(products);
        }
        transform_product_line(line, 1, rows[row]);
    }
    FOR_UNROLLED(column, 4) {
        Vector line[4];
        rows[1][column] += bias; /* Row 1 has the coefficient 1 in all outputs. */
        transform_product_line(&rows[0][0] + column, 4, line);
        FOR_UNROLLED(row, 4)
            if (row < square->stop[0] && column < square->stop[1]) {
                Value *target = square->origin + row * square->row_stride + column * square->pixel_stride;
                store_lanes(target, line[row], lane_count);
            }
    }
}

/* Operands: the output, the input, the filters, the scratch memory of a group's patches and of its
 * products, and an optional bias. If is_gradient, the first operand is the output's gradient, and
 * the filters' gradient is added to the third. */
typedef struct {
    Index clip_count, input_size[2], input_channels, output_size[2], output_channels, padding[2];
    Index is_gradient;
} PatchParameters;

enum { READ_INPUTS, READ_GRADIENTS, WRITE_OUTPUTS };

/* Transform patch_count patches, from the one at position: its clip, first row and first column. */
INLINE void transform_group(const PatchParameters *call, Value *const *operands, const Index *position,
                            Index patch_count, PrefetchQueue *queue, const int action) {
    const bool is_input = action == READ_INPUTS;
    const Index *size = is_input ? call->input_size : call->output_size;
    const Index channel_count = is_input ? call->input_channels : call->output_channels;
    const Index stride = get_element_stride(PATCH_GROUP_SIZE, channel_count);
    const Index height = size[0], width = size[1];
    for (Index patch = 0; patch < patch_count; patch++, position += 3) {
        const Index top = position[1] - is_input * call->padding[0];
        const Index left = position[2] - is_input * call->padding[1];
        Square square = {operands[is_input] + ((position[0] * height + top) * width + left) * channel_count,
                         width * channel_count, channel_count, {-top, -left}, {height - top, width - left}};
        Value *elements = operands[is_input ? 3 : 4] + patch * LANE_COUNT;
        for (Index channel = 0; channel < channel_count; channel += LANE_COUNT) {
            const Index lane_count = get_minimum(LANE_COUNT, channel_count - channel);
            advance_prefetch(queue, 160);
            if (action == WRITE_OUTPUTS) {
                const Vector bias = operands[5] ? load_lanes(operands[5] + channel, lane_count) : ZERO;
                lane_count == LANE_COUNT
                    ? restore_square(&square, LANE_COUNT, elements, stride, bias)
                    : restore_square(&square, lane_count, elements, stride, bias);
            } else if (lane_count == LANE_COUNT)
                transform_square(&square, is_input ? 6 : 4, LANE_COUNT, elements, stride);
            else
                transform_square(&square, is_input ? 6 : 4, lane_count, elements, stride);
            square.origin += LANE_COUNT;
            elements += GROUP_SLICE_LENGTH;
        }
    }
}

/* One block of an element's product. Its rows are patches and its terms input channels or, if
 * is_gradient, the reverse. The strides are between the slices of right and of output. */
INLINE void multiply_slices(const Value *patches, const Value *right, Index right_stride, Value *output,
                            Index output_stride, Index term_count, const int row_count,
                            const int vector_count, const bool is_gradient) {
    const Index run_length = is_gradient ? PATCH_GROUP_SIZE : LANE_COUNT;
    Vector sums[LANE_COUNT][3];
    FOR_UNROLLED(row, row_count)
        FOR_UNROLLED(vector, vector_count)
            sums[row][vector] =
                is_gradient ? *(Vector *)(output + vector * output_stride + row * LANE_COUNT) : ZERO;
    for (; term_count > 0; term_count -= run_length, patches += GROUP_SLICE_LENGTH) {
        const Value *left = patches;
        _Pragma("GCC unroll 1") for (Index count = get_minimum(run_length, term_count); count; count--) {
            FOR_UNROLLED(row, row_count)
                FOR_UNROLLED(vector, vector_count)
                    sums[row][vector] =
                        multiply_add(broadcast(left[is_gradient ? row : row * LANE_COUNT]),
                                     *(const Vector *)(right + vector * right_stride), sums[row][vector]);
            left += is_gradient ? LANE_COUNT : 1;
            right += LANE_COUNT;
        }
    }
    FOR_UNROLLED(row, row_count)
        FOR_UNROLLED(vector, vector_count)
            *(Vector *)(output + vector * output_stride + row * LANE_COUNT) = sums[row][vector];
}

INLINE void multiply_group(const PatchParameters *call, Value *const *operands, Index patch_count,
                           PrefetchQueue *queue, const bool is_gradient) {
    const Index input_channels = call->input_channels, slice_count = count_slices(call->output_channels);
    const Index filter_row_count = count_slices(input_channels) * LANE_COUNT;
    const Index filter_stride = filter_row_count * LANE_COUNT;
    const Index row_count = is_gradient ? input_channels : patch_count;
    const Index term_count = is_gradient ? patch_count : input_channels;
    const Value *patches = operands[3];
    Value *filters = operands[2], *products = operands[4];
    for (Index element = 0; element < ELEMENT_COUNT; element++) {
        for (Index slice = 0, vector_count; slice < slice_count; slice += vector_count) {
            vector_count = slice_count - slice == 4 ? 2 : get_minimum(slice_count - slice, 3);
            Value *filter = filters + slice * filter_stride, *product = products + slice * GROUP_SLICE_LENGTH;
#define MULTIPLY_ROWS(block_size, vectors)                                                         \
    for (Index row = 0; row < row_count; row += block_size) {                                      \
        advance_prefetch(queue, block_size * vectors * term_count);                                \
        if (is_gradient)                                                                           \
            multiply_slices(patches + row / LANE_COUNT * GROUP_SLICE_LENGTH + row % LANE_COUNT,    \
                            product, GROUP_SLICE_LENGTH, filter + row * LANE_COUNT, filter_stride, \
                            term_count, block_size, vectors, true);                                \
        else                                                                                       \
            multiply_slices(patches + row * LANE_COUNT, filter, filter_stride,                     \
                            product + row * LANE_COUNT, GROUP_SLICE_LENGTH, term_count,            \
                            block_size, vectors, false);                                           \
    }
            if (vector_count == 1)
                MULTIPLY_ROWS(LANE_COUNT, 1)
            else if (vector_count == 2)
                MULTIPLY_ROWS(REGISTER_COUNT / 4, 2)
            else
                MULTIPLY_ROWS(REGISTER_COUNT / 4, 3)
#undef MULTIPLY_ROWS
        }
        patches += get_element_stride(PATCH_GROUP_SIZE, input_channels);
        products += get_element_stride(PATCH_GROUP_SIZE, call->output_channels);
        filters += get_element_stride(filter_row_count, call->output_channels);
    }
}

FUNCTION void convolve_group(const PatchParameters *call, Value *const *operands,
                             const Index *positions, Index patch_count, PrefetchQueue *queue) {
    transform_group(call, operands, positions, patch_count, queue, READ_INPUTS);
    if (call->is_gradient) {
        transform_group(call, operands, positions, patch_count, queue, READ_GRADIENTS);
        multiply_group(call, operands, patch_count, queue, true);
    } else {
        multiply_group(call, operands, patch_count, queue, false);
        transform_group(call, operands, positions, patch_count, queue, WRITE_OUTPUTS);
    }
}

/* Groups span clips, so only the last one is partial. */
FUNCTION void convolve_patches(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const PatchParameters *call = parameters;
    Index positions[PATCH_GROUP_SIZE][3], count = 0;
    for (Index clip = 0; clip < call->clip_count; clip++)
        for (Index top = 0; top < call->output_size[0]; top += 4)
            for (Index left = 0; left < call->output_size[1]; left += 4) {
                positions[count][0] = clip, positions[count][1] = top, positions[count][2] = left;
                if (++count == PATCH_GROUP_SIZE)
                    convolve_group(call, operands, *positions, count, queue), count = 0;
            }
    if (count)
        convolve_group(call, operands, *positions, count, queue);
}
