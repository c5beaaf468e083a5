/* A matrix product whose operands are addressed through tables of offsets. All three passes of any
 * convolution are such products. */

/* output[output_offsets[row] + column] is the sum over the terms of
 * left[row_offsets[row] + left_offsets[term]] * right[right_offsets[term] + column].
 * If is_depthwise, column is added to the index of left too. Whole vectors of the operands are read. */
typedef struct {
    Index row_count, term_count, column_count;
    const int32_t *row_offsets, *output_offsets, *left_offsets, *right_offsets;
    const float *left, *right;
    const Value *bias; /* Of each column, or NULL. */
    Value *output;
    bool is_depthwise, adds_to_output;
} Product;

enum { MAX_PRODUCT_TERM_COUNT = 384, MAX_TILE_ROW_COUNT = 9 };
#define MAX_TILE_VECTOR_COUNT (REGISTER_COUNT / 8)

INLINE void multiply_tiles(const Product *shared_product, Index column, const int row_count,
                           const int vector_count, const bool is_depthwise) {
    const Product local = *shared_product, *product = &local;
    const Index last_lane_count =
        get_minimum(LANE_COUNT, product->column_count - column - (vector_count - 1) * LANE_COUNT);
    for (Index first_row = 0; first_row < product->row_count; first_row += row_count) {
        Vector sums[MAX_TILE_ROW_COUNT][MAX_TILE_VECTOR_COUNT];
        const float *rows[MAX_TILE_ROW_COUNT];
        /* An incomplete tile repeats the last row. */
        FOR_UNROLLED(row, row_count) {
            const Index index = get_minimum(first_row + row, product->row_count - 1);
            rows[row] = product->left + product->row_offsets[index] + (is_depthwise ? column : 0);
            PIN_POINTER(rows[row]);
            const Value *initial = product->adds_to_output
                                       ? product->output + product->output_offsets[index]
                                       : product->bias;
            FOR_UNROLLED(vector, vector_count)
                sums[row][vector] =
                    initial ? load_lanes(initial + column + vector * LANE_COUNT,
                                         vector + 1 < vector_count ? LANE_COUNT : last_lane_count)
                            : ZERO;
        }
        for (Index term = 0; term < product->term_count; term++) {
            const float *right = product->right + column + product->right_offsets[term];
            const Index offset = product->left_offsets[term];
            Vector factors[MAX_TILE_VECTOR_COUNT];
            FOR_UNROLLED(vector, vector_count)
                factors[vector] = load_lanes(right + vector * LANE_COUNT, LANE_COUNT);
            FOR_UNROLLED(row, row_count) {
                const Vector left = is_depthwise ? load_lanes(rows[row] + offset, LANE_COUNT)
                                                 : broadcast(rows[row][offset]);
                FOR_UNROLLED(vector, vector_count)
                    sums[row][vector] = multiply_add(left, factors[vector], sums[row][vector]);
            }
        }
        FOR_UNROLLED(row, row_count) {
            const Index index = get_minimum(first_row + row, product->row_count - 1);
            Value *output = product->output + product->output_offsets[index] + column;
            FOR_UNROLLED(vector, vector_count)
                store_lanes(output + vector * LANE_COUNT, sums[row][vector],
                            vector + 1 < vector_count ? LANE_COUNT : last_lane_count);
        }
    }
}

/* Compute the columns of one tile, and return their count. */
FUNCTION Index multiply_columns(const Product *product, Index column) {
    const Index vector_count = count_slices(product->column_count - column);
    if (product->is_depthwise)
        return multiply_tiles(product, column, 9, 1, true), LANE_COUNT;
    if (vector_count == 1)
        return multiply_tiles(product, column, 9, 1, false), LANE_COUNT;
#if REGISTER_COUNT == 32
    if (vector_count == 2)
        return multiply_tiles(product, column, 8, 2, false), 2 * LANE_COUNT;
    if (vector_count == 3 || vector_count == 5 || vector_count == 6)
        return multiply_tiles(product, column, 8, 3, false), 3 * LANE_COUNT;
    return multiply_tiles(product, column, 6, 4, false), 4 * LANE_COUNT;
#else
    return multiply_tiles(product, column, 6, 2, false), 2 * LANE_COUNT;
#endif
}

/* The terms are taken in blocks, whose part of the right operand stays in the cache. */
FUNCTION void compute_product(Product product) {
    Index remaining_count = product.term_count;
    Index block_count = remaining_count / (MAX_PRODUCT_TERM_COUNT + 1) + 1;
    for (; block_count; block_count--) {
        product.term_count = remaining_count / block_count;
        for (Index column = 0; column < product.column_count;)
            column += multiply_columns(&product, column);
        remaining_count -= product.term_count;
        product.left_offsets += product.term_count;
        product.right_offsets += product.term_count;
        product.adds_to_output = true;
    }
}
