/* The forward pass of convolution, ReLU and max pooling.
 *
 * Winograd's F(2x2, 3x3) computes the 2x2 outputs of one pooling window from its 4x4 input patch
 * with 16 multiplications per channel pair instead of 36 (Lavin and Gray, 2016):
 *
 *     outputs = At [sum over input channels of (G filter Gt) * (Bt patch B)] A
 *
 * The sum is 16 independent matrix products, one per element of the transformed patch. They are
 * computed for WINDOW_GROUP_SIZE windows at a time, and the unpooled outputs are never stored.
 * With few input channels the transforms cost more than they save, so the convolution is direct. */

enum {
    ELEMENT_COUNT = 16,
    WINDOW_GROUP_SIZE = REGISTER_COUNT == 32 ? 12 : 6,
    SLICE_GROUP_SIZE = 2,
};

/* Store the ReLU of the maximum of a window's outputs and, unless mask is NULL, its position.
 * As in PyTorch, the first of equal maxima is selected, and NaN propagates. */
INLINE void pool_window(const Vector values[4], Value *output, uint8_t *mask, Index offset,
                        Index lane_count) {
    Vector top = get_maximum(values[0], values[1]);
    Vector bottom = get_maximum(values[2], values[3]);
    Vector nan = broadcast(__builtin_nanf(""));
    Vector maximum = blend(has_nan(values[0], values[1]), nan, get_maximum(top, bottom));
    maximum = blend(has_nan(values[2], values[3]), nan, maximum);
    Predicate is_inactive = is_at_most(maximum, ZERO);
    store_lanes(output + offset, blend(is_inactive, ZERO, maximum), lane_count);
    if (!mask)
        return;
    IntVector position = blend_integers(
        is_greater(bottom, top),
        blend_integers(is_greater(values[3], values[2]), broadcast_integer(3), broadcast_integer(2)),
        blend_integers(is_greater(values[1], values[0]), broadcast_integer(1), broadcast_integer(0)));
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

/* Compute one slice of output channels of one sample. input_channels is a constant. */
INLINE void convolve_directly(const ConvCall *call, const float *padded, const Vector *filters,
                              Index sample, Index slice, int input_channels) {
    const Index output_channels = call->output_channels, width = call->width;
    const Index row_length = (width + 2) * input_channels;
    const Index lane_count = count_lanes(output_channels, slice);
    const Vector bias = load_lanes(call->bias + slice * LANE_COUNT, lane_count);
    Value *output = call->output;
    uint8_t *mask = call->mask;
    Vector taps[9 * NARROW_CHANNEL_LIMIT];
    FOR_UNROLLED(tap, 9 * input_channels)
        taps[tap] = filters[tap];
    Index offset = sample * count_windows(call) * output_channels + slice * LANE_COUNT;
    for (Index top = 0; top + 1 < call->height; top += 2)
        for (Index left = 0; left + 1 < width; left += 2, offset += output_channels) {
            const float *patch = padded + top * row_length + left * input_channels;
            Vector sums[4] = {bias, bias, bias, bias};
            FOR_UNROLLED(channel, input_channels)
                FOR_UNROLLED(pixel, 16) {
                    Vector value = broadcast(
                        patch[pixel / 4 * row_length + pixel % 4 * input_channels + channel]);
                    FOR_UNROLLED(position, 4) {
                        int row = pixel / 4 - position / 2, column = pixel % 4 - position % 2;
                        if (row >= 0 && row < 3 && column >= 0 && column < 3)
                            sums[position] = multiply_add(
                                value, taps[9 * channel + 3 * row + column], sums[position]);
                    }
                }
            pool_window(sums, output, mask, offset, lane_count);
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
        for (Index slice = 0; slice < slice_count; slice++)
            FOR_UNROLLED(index, NARROW_CHANNEL_LIMIT)
                if (call->input_channels == index + 1)
                    convolve_directly(call, padded, filters + slice * filter_length, sample, slice,
                                      index + 1);
    }
    return true;
}

/* Multiply by G. */
INLINE void transform_filter_line(const Vector *line, int stride, Vector *result) {
    Vector outer = line[0] + line[2 * stride];
    result[0] = line[0];
    result[stride] = (outer + line[stride]) * 0.5f;
    result[2 * stride] = (outer - line[stride]) * 0.5f;
    result[3 * stride] = line[2 * stride];
}

/* Write G filter Gt as [slice group][element][input channel][slice within the group], which is
 * the order in which multiply_group reads it. */
FUNCTION void transform_filters(const ConvCall *call, Vector *packed, Vector *transformed) {
    const Index input_channels = call->input_channels;
    const Index slice_count = count_slices(call->output_channels);
    for (Index slice = 0; slice < slice_count; slice++) {
        Index first_slice = slice - slice % SLICE_GROUP_SIZE;
        Index group_size = get_minimum(SLICE_GROUP_SIZE, slice_count - first_slice);
        Vector *target =
            transformed + first_slice * ELEMENT_COUNT * input_channels + slice - first_slice;
        pack_filter_slice(call, slice, packed);
        for (Index channel = 0; channel < input_channels; channel++) {
            Vector rows[12], elements[ELEMENT_COUNT];
            FOR_UNROLLED(row, 3)
                transform_filter_line(packed + 9 * channel + 3 * row, 1, rows + 4 * row);
            FOR_UNROLLED(column, 4)
                transform_filter_line(rows + column, 4, elements + column);
            FOR_UNROLLED(element, ELEMENT_COUNT)
                target[(element * input_channels + channel) * group_size] = elements[element];
        }
    }
}

/* Multiply by Bt in place. */
INLINE void transform_patch_line(Vector *line, int stride) {
    Vector a = line[0], b = line[stride], c = line[2 * stride], d = line[3 * stride];
    line[0] = a - c;
    line[stride] = b + c;
    line[2 * stride] = c - b;
    line[3 * stride] = b - d;
}

/* Write Bt patch B for one window, as [input slice][element][window within the group]. The lanes
 * beyond the last channel hold the next pixel's values, and multiply_group does not read them. */
INLINE void transform_patch(const float *patch, Index row_length, Index input_channels,
                            Vector *target) {
    for (Index channel = 0; channel < input_channels; channel += LANE_COUNT) {
        Vector elements[ELEMENT_COUNT];
        FOR_UNROLLED(row, 4) {
            FOR_UNROLLED(column, 4)
                elements[4 * row + column] = load_lanes(
                    patch + row * row_length + column * input_channels + channel, LANE_COUNT);
            transform_patch_line(elements + 4 * row, 1);
        }
        FOR_UNROLLED(column, 4) {
            transform_patch_line(elements + column, 4);
            FOR_UNROLLED(row, 4)
                target[(4 * row + column) * WINDOW_GROUP_SIZE] = elements[4 * row + column];
        }
        target += ELEMENT_COUNT * WINDOW_GROUP_SIZE;
    }
}

/* Write the 16 matrix products as [element][window][slice]. slice_count is a constant. */
INLINE void multiply_group(const Vector *patches, const Vector *filters, Index input_channels,
                           int slice_count, Vector *products) {
    for (int element = 0; element < ELEMENT_COUNT; element++) {
        Vector sums[WINDOW_GROUP_SIZE * SLICE_GROUP_SIZE];
        FOR_UNROLLED(index, WINDOW_GROUP_SIZE * slice_count)
            sums[index] = ZERO;
        const Vector *input_slice = patches + element * WINDOW_GROUP_SIZE;
        Index remaining_count = input_channels;
        do {
            const float *values = (const float *)input_slice;
            const float *end = values + get_minimum(LANE_COUNT, remaining_count);
            _Pragma("GCC unroll 1") do {
                FOR_UNROLLED(window, WINDOW_GROUP_SIZE) {
                    Vector value = broadcast(values[window * LANE_COUNT]);
                    FOR_UNROLLED(slice, slice_count)
                        sums[window * slice_count + slice] =
                            multiply_add(value, filters[slice], sums[window * slice_count + slice]);
                }
                filters += slice_count;
            } while (++values < end);
            input_slice += ELEMENT_COUNT * WINDOW_GROUP_SIZE;
            remaining_count -= LANE_COUNT;
        } while (remaining_count > 0);
        FOR_UNROLLED(index, WINDOW_GROUP_SIZE * slice_count)
            products[index / slice_count * SLICE_GROUP_SIZE + index % slice_count] = sums[index];
        products += WINDOW_GROUP_SIZE * SLICE_GROUP_SIZE;
    }
}

/* Compute At products A + bias for one window and slice. */
INLINE void transform_products(const Vector *products, Vector bias, Vector values[4]) {
    const int stride = WINDOW_GROUP_SIZE * SLICE_GROUP_SIZE;
    Vector columns[2][4];
    FOR_UNROLLED(row, 4) {
        const Vector *line = products + 4 * row * stride;
        /* Element (1, 1) has the coefficient 1 in all four outputs. */
        Vector second = line[stride];
        if (row == 1)
            second += bias;
        columns[0][row] = line[0] + (second + line[2 * stride]);
        columns[1][row] = (second - line[2 * stride]) - line[3 * stride];
    }
    FOR_UNROLLED(column, 2) {
        const Vector *line = columns[column];
        values[column] = line[0] + (line[1] + line[2]);
        values[2 + column] = (line[1] - line[2]) - line[3];
    }
}

/* Compute all output channels of window_count transformed patches. */
FUNCTION void finish_group(const ConvCall *call, const Vector *patches, const Vector *filters,
                           Vector *products, Index first_window, Index window_count) {
    const Index input_channels = call->input_channels, output_channels = call->output_channels;
    const Index slice_count = count_slices(output_channels);
    Value *output = call->output;
    uint8_t *mask = call->mask;
    for (Index slice = 0; slice < slice_count; slice++) {
        if (slice % SLICE_GROUP_SIZE == 0) {
            const Vector *group_filters = filters + slice * ELEMENT_COUNT * input_channels;
            if (slice + 1 < slice_count)
                multiply_group(patches, group_filters, input_channels, SLICE_GROUP_SIZE, products);
            else
                multiply_group(patches, group_filters, input_channels, 1, products);
        }
        Index lane_count = count_lanes(output_channels, slice);
        Vector bias = load_lanes(call->bias + slice * LANE_COUNT, lane_count);
        for (Index window = 0; window < window_count; window++) {
            Vector values[4];
            transform_products(products + window * SLICE_GROUP_SIZE + slice % SLICE_GROUP_SIZE,
                               bias, values);
            pool_window(values, output, mask,
                        (first_window + window) * output_channels + slice * LANE_COUNT, lane_count);
        }
    }
}

FUNCTION bool forward_winograd(const ConvCall *call) {
    const Index input_channels = call->input_channels, width = call->width;
    const Index row_length = (width + 2) * input_channels;
    const Index group_bytes = ELEMENT_COUNT * WINDOW_GROUP_SIZE * VECTOR_BYTES;
    const Index byte_counts[] = {
        4 * count_padded_values(call) + VECTOR_BYTES,
        count_slices(input_channels) * group_bytes,
        SLICE_GROUP_SIZE * group_bytes,
        count_slices(call->output_channels) * ELEMENT_COUNT * input_channels * VECTOR_BYTES,
        9 * input_channels * VECTOR_BYTES,
    };
    void *regions[5];
    if (!reserve_scratch(5, byte_counts, regions))
        return false;
    float *padded = memset(regions[0], 0, byte_counts[0]);
    Vector *patches = memset(regions[1], 0, byte_counts[1]);
    Vector *products = regions[2], *filters = regions[3];
    transform_filters(call, regions[4], filters);

    /* Groups span samples, so only the last group of the batch is partial. */
    Index first_window = 0, window_count = 0;
    for (Index sample = 0; sample < call->sample_count; sample++) {
        copy_padded_image(call, sample, padded);
        for (Index top = 0; top + 1 < call->height; top += 2)
            for (Index left = 0; left + 1 < width; left += 2) {
                transform_patch(padded + top * row_length + left * input_channels, row_length,
                                input_channels, patches + window_count);
                if (++window_count == WINDOW_GROUP_SIZE) {
                    finish_group(call, patches, filters, products, first_window, window_count);
                    first_window += window_count;
                    window_count = 0;
                }
            }
    }
    if (window_count > 0)
        finish_group(call, patches, filters, products, first_window, window_count);
    return true;
}

FUNCTION bool convert_output_to_channels_first(const ConvCall *call) {
    const Index window_count = count_windows(call), output_channels = call->output_channels;
    const Index byte_count = 4 * window_count * output_channels;
    void *copy;
    if (!reserve_scratch(1, &byte_count, &copy))
        return false;
    for (Index sample = 0; sample < call->sample_count; sample++) {
        Value *output = call->output + sample * window_count * output_channels;
        memcpy(copy, output, byte_count);
        transpose_matrix(copy, output_channels, window_count, output_channels, output, window_count);
    }
    return true;
}

FUNCTION bool forward_conv(const ConvCall *call) {
    bool is_narrow = call->input_channels <= NARROW_CHANNEL_LIMIT;
    if (!(is_narrow ? forward_narrow(call) : forward_winograd(call)))
        return false;
    return !call->channels_first_output || convert_output_to_channels_first(call);
}
