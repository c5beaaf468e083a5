/* A matrix product whose operands are addressed through tables of offsets. All three passes of any
 * convolution are such products. */

/* output[output_offsets[row] + column] is the sum over the terms of
 * left[row_offsets[row] + left_offsets[term]] * right[right_offsets[term] + column].
 * If it is DEPTHWISE, column is added to the index of left too. Whole vectors of the operands are read. */
typedef struct {
    Index row_count, term_count, column_count;
    const int32_t *row_offsets, *output_offsets, *left_offsets, *right_offsets;
    const float *left, *right;
    const Value *bias; /* Of each column, or NULL. */
    Value *output;
    bool adds_to_output;
    int kind;
} Product;

/* With one vector of columns, a DENSE product loads a value for every multiplication, and loads
 * limit it. The paired kinds broadcast two adjacent values of left at once: those of terms, or of
 * rows, 2i and 2i + 1. The matching rows of right, or of output, are in transpose_pairs's layout. */
enum { DENSE, DEPTHWISE, PAIRED_TERMS, PAIRED_ROWS };

typedef uint64_t PairVector __attribute__((vector_size(4 * LANE_COUNT), may_alias));

/* Return the even lanes of a and b, alternately. Like the next, it requires little-endian lanes. */
INLINE Vector merge_even_lanes(Vector a, Vector b) {
    return (Vector)(((PairVector)a & UINT32_MAX) | (PairVector)b << 32);
}
INLINE Vector merge_odd_lanes(Vector a, Vector b) {
    return (Vector)((PairVector)a >> 32 | ((PairVector)b & ~(uint64_t)UINT32_MAX));
}
INLINE Vector broadcast_pair(const float *values) { return (Vector)((PairVector){0} + *(const Word *)values); }

/* Transpose every 2x2 block of a matrix with one vector in each row. */
INLINE void transpose_pairs(float *values, Index row_count) {
    for (Vector *rows = (Vector *)values; row_count > 0; row_count -= 2, rows += 2) {
        const Vector even = merge_even_lanes(rows[0], rows[1]);
        rows[1] = merge_odd_lanes(rows[0], rows[1]);
        rows[0] = even;
    }
}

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

INLINE void multiply_paired_tiles(const Product *shared_product, const bool has_paired_rows) {
    enum { ROW_COUNT = REGISTER_COUNT == 32 ? 9 : 5 };
    const Product local = *shared_product, *product = &local;
    const Index row_step = 1 + has_paired_rows, last_row = product->row_count - row_step;
    for (Index first_row = 0; first_row <= last_row; first_row += ROW_COUNT * row_step) {
        Vector sums[ROW_COUNT][2];
        const float *rows[ROW_COUNT];
        FOR_UNROLLED(row, ROW_COUNT) {
            const Index index = get_minimum(first_row + row * row_step, last_row);
            rows[row] = product->left + product->row_offsets[index];
            PIN_POINTER(rows[row]);
            const Value *output = product->output + product->output_offsets[index];
            const Value *initial = product->adds_to_output ? output : product->bias;
            Vector values = ZERO;
            if (initial)
                values = load_lanes(initial, has_paired_rows ? LANE_COUNT : product->column_count);
            sums[row][0] = merge_even_lanes(values, ZERO);
            sums[row][1] = merge_odd_lanes(values, ZERO);
            if (has_paired_rows)
                sums[row][0] = values, sums[row][1] = load_lanes(output + LANE_COUNT, LANE_COUNT);
        }
        for (Index term = 0; term < product->term_count; term += 2 - has_paired_rows) {
            const float *right = product->right + product->right_offsets[term];
            const Index offset = product->left_offsets[term];
            Vector even = load_lanes(right, LANE_COUNT), odd;
            if (has_paired_rows)
                odd = merge_odd_lanes(even, even), even = merge_even_lanes(even, even);
            else
                odd = load_lanes(right + LANE_COUNT, LANE_COUNT);
            FOR_UNROLLED(row, ROW_COUNT) {
                const Vector left = broadcast_pair(rows[row] + offset);
                sums[row][0] = multiply_add(left, even, sums[row][0]);
                sums[row][1] = multiply_add(left, odd, sums[row][1]);
            }
        }
        FOR_UNROLLED(row, ROW_COUNT) {
            const Index index = get_minimum(first_row + row * row_step, last_row);
            Value *output = product->output + product->output_offsets[index];
            const Vector even = sums[row][0], odd = sums[row][1];
            if (has_paired_rows)
                store_lanes(output, even, LANE_COUNT), store_lanes(output + LANE_COUNT, odd, LANE_COUNT);
            else
                store_lanes(output, merge_even_lanes(even, odd) + merge_odd_lanes(even, odd),
                            product->column_count);
        }
    }
}

/* Compute the columns of one tile, and return their count. */
FUNCTION Index multiply_columns(const Product *product, Index column) {
    const Index vector_count = count_slices(product->column_count - column);
    if (product->kind == PAIRED_TERMS)
        return multiply_paired_tiles(product, false), LANE_COUNT;
    if (product->kind == PAIRED_ROWS)
        return multiply_paired_tiles(product, true), LANE_COUNT;
    if (product->kind == DEPTHWISE)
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
        product.term_count = block_count > 1 ? remaining_count / block_count / 2 * 2 : remaining_count;
        for (Index column = 0; column < product.column_count;)
            column += multiply_columns(&product, column);
        remaining_count -= product.term_count;
        product.left_offsets += product.term_count;
        product.right_offsets += product.term_count;
        product.adds_to_output = true;
    }
}
