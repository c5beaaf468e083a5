/* Convolution with Winograd's F(4x4, 3x3) (Lavin and Gray, 2016).
 *
 * A tile is 4x4 outputs: four pooling windows. It is computed from its 6x6 input patch with 36
 * multiplications per channel pair instead of 144:
 *
 *     tile = At [sum over input channels of (G filter Gt) * (Bt patch B)] A
 *
 * The sum is 36 independent matrix products, one per element of the transformed patch, which are
 * computed for TILE_GROUP_SIZE tiles at a time.
 *
 * G is multiplied by 24, which makes all three matrices integer, and the result is divided after
 * pooling. Ties between small integers are therefore exact. */

enum {
    ELEMENT_COUNT = 36,
    FILTER_SCALE = 24 * 24,
    /* The accumulators of a matrix product: tiles by slices of output channels. */
    TILE_BLOCK_SIZE = 6,
    SLICE_GROUP_SIZE = 2,
    /* Each group reads all transformed filters, which can exceed the L2 cache of a CPU without
     * AVX-512. */
    TILE_GROUP_SIZE = (LANE_COUNT == 16 ? 1 : 2) * TILE_BLOCK_SIZE,
    PREFETCH_PART_COUNT = ELEMENT_COUNT / TILE_GROUP_SIZE,
};

typedef struct {
    Index output_offset;
    const char *later_input; /* A tile's worth of a later sample, to prefetch. */
    /* False where the image ends after the tile's first window. */
    bool has_right_windows, has_bottom_windows;
} Tile;

/* Multiply 3 values by 24 G. */
INLINE void transform_filter_line(const Vector *line, int stride, Vector *result) {
    Vector inner = line[0] + line[2 * stride];
    Vector outer = multiply_add(broadcast(4), line[2 * stride], line[0]);
    result[0] = line[0] * 6;
    result[stride] = (inner + line[stride]) * -4;
    result[2 * stride] = (inner - line[stride]) * -4;
    result[3 * stride] = multiply_add(broadcast(2), line[stride], outer);
    result[4 * stride] = multiply_add(broadcast(-2), line[stride], outer);
    result[5 * stride] = line[2 * stride] * 24;
}

/* Multiply 6 values by Bt in place. Equal values give exact zeros in all results but one, so the
 * outputs of a constant patch are equal. */
INLINE void transform_patch_line(Vector *line, int stride) {
    Vector even = line[4 * stride] - line[2 * stride], odd = line[3 * stride] - line[stride];
    Vector inner_even = multiply_add(broadcast(-4), line[2 * stride], line[4 * stride]);
    Vector inner_odd = multiply_add(broadcast(-4), line[stride], line[3 * stride]);
    line[0] = multiply_add(broadcast(4), line[0] - line[2 * stride], even);
    line[5 * stride] = multiply_add(broadcast(-4), odd, line[5 * stride] - line[3 * stride]);
    line[stride] = inner_even + inner_odd;
    line[2 * stride] = inner_even - inner_odd;
    line[3 * stride] = multiply_add(broadcast(2), odd, even);
    line[4 * stride] = multiply_add(broadcast(-2), odd, even);
}

/* Multiply 6 values by At. */
INLINE void transform_product_line(const Vector *line, int stride, Vector result[4]) {
    Vector inner_sum = line[stride] + line[2 * stride];
    Vector inner_difference = line[stride] - line[2 * stride];
    Vector outer_sum = line[3 * stride] + line[4 * stride];
    Vector outer_difference = line[3 * stride] - line[4 * stride];
    result[0] = (line[0] + outer_sum) + inner_sum;
    result[1] = multiply_add(broadcast(2), outer_difference, inner_difference);
    result[2] = multiply_add(broadcast(4), outer_sum, inner_sum);
    result[3] = multiply_add(broadcast(8), outer_difference, line[5 * stride]) + inner_difference;
}

/* Write G filter Gt as [slice group][element][input channel][slice within the group], which is
 * the order in which multiply_element reads it. */
FUNCTION void transform_filters(const ConvCall *call, Vector *packed, Vector *transformed) {
    const Index input_channels = call->input_channels;
    const Index slice_count = count_slices(call->output_channels);
    for (Index slice = 0; slice < slice_count; slice++) {
        Index first_slice = slice - slice % SLICE_GROUP_SIZE;
        Index group_size = get_minimum(SLICE_GROUP_SIZE, slice_count - first_slice);
        Vector *target =
            transformed + first_slice * ELEMENT_COUNT * input_channels + slice - first_slice;
        pack_filter_slice(call, slice, packed);
        /* Six elements at a time: 36 streams with a power-of-two stride would evict each other. */
        FOR_UNROLLED(row, 6)
            for (Index channel = 0; channel < input_channels; channel++) {
                Vector columns[6][3], elements[6];
                FOR_UNROLLED(column, 3)
                    transform_filter_line(packed + 9 * channel + column, 3,
                                          &columns[0][0] + column);
                transform_filter_line(columns[row], 1, elements);
                FOR_UNROLLED(column, 6)
                    target[((6 * row + column) * input_channels + channel) * group_size] =
                        elements[column];
            }
    }
}

/* Write Bt patch B for one slice of one tile. rows start at the patch's second column, and the
 * columns before first_column and from end_column on are padding. */
INLINE void transform_patch_slice(const Value *const rows[6], Index offset, Index input_channels,
                                  Index first_column, Index end_column, Index lane_count,
                                  Vector *target) {
    Vector elements[ELEMENT_COUNT];
    FOR_UNROLLED(column, 6) {
        FOR_UNROLLED(row, 6)
            elements[6 * row + column] = ZERO;
        if (column == 0 ? first_column == 0 : column < 3 || column < end_column) {
            FOR_UNROLLED(row, 6)
                elements[6 * row + column] =
                    load_lanes(rows[row] + offset + (column - 1) * input_channels, lane_count);
            transform_patch_line(elements + column, 6);
        }
    }
    FOR_UNROLLED(row, 6) {
        transform_patch_line(elements + 6 * row, 1);
        FOR_UNROLLED(column, 6)
            target[(6 * row + column) * TILE_GROUP_SIZE] = elements[6 * row + column];
    }
}

/* Write one tile's Bt patch B as [input slice][element][tile within the group]. */
FUNCTION void transform_patch(const Value *const shared_rows[6], Index left, Index width,
                              Index input_channels, Vector *target) {
    const Value *rows[6];
    FOR_UNROLLED(row, 6)
        rows[row] = shared_rows[row] + left * input_channels;
    const Index first_column = left == 0, end_column = width - left + 1;
    Index channel = 0;
    for (; channel + LANE_COUNT <= input_channels; channel += LANE_COUNT) {
        transform_patch_slice(rows, channel, input_channels, first_column, end_column, LANE_COUNT,
                              target);
        target += ELEMENT_COUNT * TILE_GROUP_SIZE;
    }
    if (channel < input_channels)
        transform_patch_slice(rows, channel, input_channels, first_column, end_column,
                              input_channels - channel, target);
}

/* Add the products of one input channel. slice_count is a constant. */
INLINE void multiply_channel(const float *values, const Vector *filters, int slice_count,
                             Vector sums[SLICE_GROUP_SIZE][TILE_BLOCK_SIZE]) {
    Vector weights[SLICE_GROUP_SIZE];
    FOR_UNROLLED(slice, slice_count)
        weights[slice] = filters[slice];
    FOR_UNROLLED(tile, TILE_BLOCK_SIZE) {
        Vector value = broadcast(values[tile * LANE_COUNT]);
        FOR_UNROLLED(slice, slice_count)
            sums[slice][tile] = multiply_add(value, weights[slice], sums[slice][tile]);
    }
}

/* Write one element's matrix product for a block of tiles, as [slice][tile within the group].
 * slice_count is a constant. */
INLINE void multiply_element(const Vector *patches, const Vector *filters, Index input_channels,
                             int slice_count, Vector *products) {
    Vector sums[SLICE_GROUP_SIZE][TILE_BLOCK_SIZE];
    FOR_UNROLLED(slice, slice_count)
        FOR_UNROLLED(tile, TILE_BLOCK_SIZE)
            sums[slice][tile] = ZERO;
    Index remaining_count = input_channels;
    for (; remaining_count >= LANE_COUNT; remaining_count -= LANE_COUNT) {
        FOR_UNROLLED(lane, LANE_COUNT) {
            PIN_POINTER(patches);
            multiply_channel((const float *)patches + lane, filters + lane * slice_count,
                             slice_count, sums);
        }
        filters += LANE_COUNT * slice_count;
        patches += ELEMENT_COUNT * TILE_GROUP_SIZE;
    }
    _Pragma("GCC unroll 1") for (Index lane = 0; lane < remaining_count; lane++)
        multiply_channel((const float *)patches + lane, filters + lane * slice_count, slice_count,
                         sums);
    FOR_UNROLLED(slice, slice_count)
        FOR_UNROLLED(tile, TILE_BLOCK_SIZE)
            products[slice * TILE_GROUP_SIZE + tile] = sums[slice][tile];
}

/* Finish one slice of one tile: At products A + bias, then pooling. */
INLINE void pool_tile(const ConvCall *call, const Tile *tile, const Vector *products, Vector bias,
                      Index slice, Index lane_count) {
    const int stride = SLICE_GROUP_SIZE * TILE_GROUP_SIZE;
    const Index output_channels = call->output_channels,
                row_length = call->width / 2 * output_channels;
    const Index offset = tile->output_offset + slice * LANE_COUNT;
    const bool has_right_windows = tile->has_right_windows,
               has_bottom_windows = tile->has_bottom_windows;
    Value *output = call->output;
    uint8_t *mask = call->mask;
    Vector rows[6][4];
    FOR_UNROLLED(row, 6)
        transform_product_line(products + 6 * row * stride, stride, rows[row]);
    FOR_UNROLLED(right, 2) {
        if (right && !has_right_windows)
            break;
        Vector columns[2][4];
        FOR_UNROLLED(column, 2) {
            /* Row 1 has the coefficient 1 in all outputs. */
            rows[1][2 * right + column] += bias;
            transform_product_line(&rows[0][0] + 2 * right + column, 4, columns[column]);
        }
        FOR_UNROLLED(bottom, 2) {
            const Vector values[4] = {columns[0][2 * bottom], columns[1][2 * bottom],
                                      columns[0][2 * bottom + 1], columns[1][2 * bottom + 1]};
            if (!bottom || has_bottom_windows)
                pool_window(values, 1.0f / FILTER_SCALE, output, mask,
                            offset + bottom * row_length + right * output_channels, lane_count);
        }
    }
}

/* Prefetch a part of a tile's later input, and one row of its output and mask. */
INLINE void prefetch_tile_part(const ConvCall *call, const Tile *tile, size_t part) {
    const Index byte_count =
        divide_up(call->input_channels, PREFETCH_PART_COUNT) * CACHE_LINE_BYTES;
    prefetch_bytes(tile->later_input + part * byte_count, byte_count);
    if (part < 2) {
        const Index offset = tile->output_offset + part * (call->width / 2) * call->output_channels;
        prefetch_bytes((const char *)(call->output + offset), 2 * 4 * call->output_channels);
        if (call->mask)
            prefetch_bytes((const char *)call->mask + offset, 2 * call->output_channels);
    }
}

/* Compute all elements of group_size slices. */
FUNCTION void multiply_elements(const ConvCall *call, const Tile *tiles, Index tile_count,
                                const Vector *patches, const Vector *filters, Index group_size,
                                bool prefetches, Vector *products) {
    const Index input_channels = call->input_channels;
    for (size_t element = 0; element < ELEMENT_COUNT; element++) {
        if (prefetches && element / PREFETCH_PART_COUNT < (size_t)tile_count)
            prefetch_tile_part(call, tiles + element / PREFETCH_PART_COUNT,
                               element % PREFETCH_PART_COUNT);
        for (Index tile = 0; tile < tile_count; tile += TILE_BLOCK_SIZE)
            if (group_size == SLICE_GROUP_SIZE)
                multiply_element(patches + tile, filters, input_channels, SLICE_GROUP_SIZE,
                                 products + tile);
            else
                multiply_element(patches + tile, filters, input_channels, 1, products + tile);
        patches += TILE_GROUP_SIZE;
        filters += group_size * input_channels;
        products += SLICE_GROUP_SIZE * TILE_GROUP_SIZE;
    }
}

/* Compute all output channels of tile_count transformed patches. */
FUNCTION void finish_group(const ConvCall *shared_call, const Tile *tiles, Index tile_count,
                           const Vector *patches, const Vector *filters, Vector *products) {
    const ConvCall local = *shared_call, *call = &local;
    const Index slice_count = count_slices(call->output_channels);
    for (Index first_slice = 0; first_slice < slice_count; first_slice += SLICE_GROUP_SIZE) {
        const Index group_size = get_minimum(SLICE_GROUP_SIZE, slice_count - first_slice);
        multiply_elements(shared_call, tiles, tile_count, patches, filters, group_size,
                          first_slice == 0, products);
        filters += ELEMENT_COUNT * group_size * call->input_channels;
        for (Index index = 0; index < group_size; index++) {
            const Index slice = first_slice + index,
                        lane_count = count_lanes(call->output_channels, slice);
            const Vector bias =
                load_lanes(call->bias + slice * LANE_COUNT, lane_count) * (float)FILTER_SCALE;
            const Vector *slice_products = products + index * TILE_GROUP_SIZE;
            if (lane_count == LANE_COUNT)
                for (Index tile = 0; tile < tile_count; tile++)
                    pool_tile(call, tiles + tile, slice_products + tile, bias, slice, LANE_COUNT);
            else
                for (Index tile = 0; tile < tile_count; tile++)
                    pool_tile(call, tiles + tile, slice_products + tile, bias, slice, lane_count);
        }
    }
}

FUNCTION bool forward_winograd(const ConvCall *call) {
    const Index input_channels = call->input_channels, height = call->height, width = call->width;
    const Index group_bytes = ELEMENT_COUNT * TILE_GROUP_SIZE * VECTOR_BYTES;
    enum { ZERO_ROW, PATCHES, PRODUCTS, FILTERS, PACKED_FILTERS, REGION_COUNT };
    const Index byte_counts[REGION_COUNT] = {
        [ZERO_ROW] = 4 * get_row_length(call),
        [PATCHES] = count_slices(input_channels) * group_bytes,
        [PRODUCTS] = SLICE_GROUP_SIZE * group_bytes,
        [FILTERS] =
            count_slices(call->output_channels) * ELEMENT_COUNT * input_channels * VECTOR_BYTES,
        [PACKED_FILTERS] = 9 * input_channels * VECTOR_BYTES,
    };
    void *regions[REGION_COUNT];
    if (!reserve_scratch(REGION_COUNT, byte_counts, regions))
        return false;
    const Value *zero_row = memset(regions[ZERO_ROW], 0, byte_counts[ZERO_ROW]);
    Vector *patches = memset(regions[PATCHES], 0, byte_counts[PATCHES]);
    transform_filters(call, regions[PACKED_FILTERS], regions[FILTERS]);

    /* Groups span samples, so only the last group of the batch is partial. */
    Tile tiles[TILE_GROUP_SIZE];
    Index tile_count = 0;
    const Index prefetch_distance =
        1 + TILE_GROUP_SIZE / (divide_up(height - 1, 4) * divide_up(width - 1, 4));
    for (Index sample = 0; sample < call->sample_count; sample++) {
        if (get_repeat_distance(call, sample))
            continue;
        const char *next_input = get_later_input(call, sample + prefetch_distance);
        for (Index top = 0; top + 1 < height; top += 4) {
            const Value *rows[6];
            FOR_UNROLLED(row, 6)
                rows[row] = get_row(call, call->inputs[sample], top - 1 + row, zero_row);
            for (Index left = 0; left + 1 < width; left += 4) {
                Index window = (sample * (height / 2) + top / 2) * (width / 2) + left / 2;
                tiles[tile_count] = (Tile){window * call->output_channels, next_input,
                                           left + 3 < width, top + 3 < height};
                next_input += 16 * 4 * input_channels;
                transform_patch(rows, left, width, input_channels, patches + tile_count);
                if (++tile_count == TILE_GROUP_SIZE) {
                    finish_group(call, tiles, tile_count, patches, regions[FILTERS],
                                 regions[PRODUCTS]);
                    tile_count = 0;
                }
            }
        }
    }
    if (tile_count > 0)
        finish_group(call, tiles, tile_count, patches, regions[FILTERS], regions[PRODUCTS]);
    return true;
}
