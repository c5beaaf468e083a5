/* A batch of matrix products whose operands are addressed through tables of offsets. All three
 * passes of any convolution, and of a linear layer, are such products.
 *
 *     output[row.other + column] = the sum over the terms of
 *         left[row.left + term.left] * right[term.other + column]
 *
 * If is_depthwise, column is added to the index of left too. */

typedef struct {
    int32_t left, other;
} __attribute__((may_alias)) OffsetPair;

/* Operands: output, left, right, the initial values, and the tables of the rows and of the terms.
 * The initial values are absent, or output itself, or a bias for each column. */
typedef struct {
    Index row_count, term_count, column_count, is_depthwise, batch_count, batch_strides[4];
} ProductParameters;

typedef struct {
    Value *output;
    const Value *left, *right, *initial;
    const OffsetPair *rows, *terms;
    Index row_count, term_count, last_lane_count;
    PrefetchQueue *queue;
} Product;

enum { MAX_TERM_COUNT = 160, MAX_BLOCK_ROW_COUNT = 9, MAX_BLOCK_VECTOR_COUNT = REGISTER_COUNT / 8 };

INLINE void multiply_blocks(const Product *shared_product, const int row_count,
                            const int vector_count, const bool is_depthwise,
                            const bool is_partial) {
    const Product product = *shared_product;
    const Index last_lane_count = is_partial ? product.last_lane_count : LANE_COUNT;
#define LOAD_COLUMNS(source, vector)                                                               \
    (is_partial && vector + 1 == vector_count                                                      \
         ? load_partial((source) + vector * LANE_COUNT, last_lane_count)                           \
         : load_lanes((source) + vector * LANE_COUNT, LANE_COUNT))
    for (Index first_row = 0; first_row < product.row_count; first_row += row_count) {
        Vector sums[MAX_BLOCK_ROW_COUNT][MAX_BLOCK_VECTOR_COUNT];
        const Value *lefts[MAX_BLOCK_ROW_COUNT];
        const OffsetPair *rows = product.rows + first_row;
        advance_prefetch(product.queue, product.term_count * row_count * vector_count);
        FOR_UNROLLED(row, row_count) {
            lefts[row] = product.left + rows[row].left;
            PIN_POINTER(lefts[row]);
            FOR_UNROLLED(vector, vector_count)
                sums[row][vector] = ZERO;
        }
        for (const OffsetPair *term = product.terms; term < product.terms + product.term_count;
             term++) {
            Vector factors[MAX_BLOCK_VECTOR_COUNT];
            FOR_UNROLLED(vector, vector_count)
                factors[vector] = LOAD_COLUMNS(product.right + term->other, vector);
            FOR_UNROLLED(row, row_count) {
                const Value *left = lefts[row] + term->left;
                FOR_UNROLLED(vector, vector_count)
                    sums[row][vector] =
                        multiply_add(is_depthwise ? LOAD_COLUMNS(left, vector) : broadcast(*left),
                                     factors[vector], sums[row][vector]);
            }
        }
        PIN_POINTER(rows);
        if (product.initial)
            FOR_UNROLLED(row, row_count) {
                const Index offset = product.initial == product.output ? rows[row].other : 0;
                FOR_UNROLLED(vector, vector_count)
                    sums[row][vector] += LOAD_COLUMNS(product.initial + offset, vector);
            }
        FOR_UNROLLED(row, row_count) {
            Value *output = product.output + rows[row].other;
            FOR_UNROLLED(vector, vector_count)
                if (is_partial && vector + 1 == vector_count)
                    store_partial(output + vector * LANE_COUNT, sums[row][vector], last_lane_count);
                else
                    store_lanes(output + vector * LANE_COUNT, sums[row][vector], LANE_COUNT);
        }
    }
#undef LOAD_COLUMNS
}

/* The most rows whose sums fit in the registers, beside the factors. */
INLINE Index count_block_rows(Index vector_count) {
    return get_minimum(MAX_BLOCK_ROW_COUNT, (REGISTER_COUNT - 2) / vector_count - 1);
}

#define DEFINE_BLOCK_FUNCTION(rows, vectors)                                                       \
    FUNCTION void multiply_##rows##_by_##vectors(const Product *product, bool is_depthwise) {      \
        const bool is_partial = product->last_lane_count < LANE_COUNT;                             \
        if (vectors > MAX_BLOCK_VECTOR_COUNT || rows > count_block_rows(vectors))                  \
            return;                                                                                \
        if (is_depthwise)                                                                          \
            is_partial ? multiply_blocks(product, rows, vectors, true, true)                       \
                       : multiply_blocks(product, rows, vectors, true, false);                     \
        else                                                                                       \
            is_partial ? multiply_blocks(product, rows, vectors, false, true)                      \
                       : multiply_blocks(product, rows, vectors, false, false);                    \
    }
#define NAME_BLOCK_FUNCTION(rows, vectors) multiply_##rows##_by_##vectors,
#define FOR_EACH_ROW_COUNT(macro, vectors)                                                         \
    macro(1, vectors) macro(2, vectors) macro(3, vectors) macro(4, vectors) macro(5, vectors)      \
        macro(6, vectors) macro(7, vectors) macro(8, vectors) macro(9, vectors)
#define FOR_EACH_BLOCK_SHAPE(macro)                                                                \
    FOR_EACH_ROW_COUNT(macro, 1)                                                                   \
    FOR_EACH_ROW_COUNT(macro, 2) FOR_EACH_ROW_COUNT(macro, 3) FOR_EACH_ROW_COUNT(macro, 4)

FOR_EACH_BLOCK_SHAPE(DEFINE_BLOCK_FUNCTION)
static void (*const block_functions[])(const Product *,
                                       bool) = {FOR_EACH_BLOCK_SHAPE(NAME_BLOCK_FUNCTION)};

/* Compute vector_count vectors of each row: in full blocks, and then one block of the rest. */
INLINE void multiply_columns(Product product, Index vector_count, bool is_depthwise) {
    const Index block_size = count_block_rows(vector_count);
    const Index remainder = (uint32_t)product.row_count % (uint32_t)block_size;
    const Index first_function = (vector_count - 1) * MAX_BLOCK_ROW_COUNT - 1;
    product.row_count -= remainder;
    if (product.row_count)
        block_functions[first_function + block_size](&product, is_depthwise);
    product.rows += product.row_count;
    product.row_count = remainder;
    if (remainder)
        block_functions[first_function + remainder](&product, is_depthwise);
}

/* The terms are taken in blocks, whose part of the right operand stays in the cache. */
FUNCTION void multiply_tables(Value *const *operands, const void *parameters,
                              PrefetchQueue *queue) {
    const ProductParameters *call = parameters;
    const Index *strides = call->batch_strides, term_count = call->term_count;
    const Index block_size = term_count <= MAX_TERM_COUNT
                                 ? MAX_TERM_COUNT
                                 : divide_up(term_count, divide_up(term_count, MAX_TERM_COUNT));
    for (Index item = 0; item < call->batch_count; item++)
        for (Index first_term = 0; first_term < term_count || !first_term; first_term += block_size)
            for (Index column = 0, vector_count; column < call->column_count;
                 column += vector_count * LANE_COUNT) {
                const Index remaining_count = count_slices(call->column_count - column);
                const bool has_narrow_rest = remaining_count == 5 || remaining_count == 6;
                vector_count =
                    get_minimum(has_narrow_rest ? 3 : remaining_count, MAX_BLOCK_VECTOR_COUNT);
                Value *output = operands[0] + item * strides[0] + column;
                const Value *initial =
                    operands[3] ? operands[3] + item * strides[3] + column : NULL;
                const Product product = {
                    .output = output,
                    .left = operands[1] + item * strides[1] + call->is_depthwise * column,
                    .right = operands[2] + item * strides[2] + column,
                    .initial = first_term ? output : initial,
                    .rows = (const OffsetPair *)operands[4],
                    .terms = (const OffsetPair *)operands[5] + first_term,
                    .row_count = call->row_count,
                    .term_count = get_minimum(block_size, term_count - first_term),
                    .last_lane_count = count_lanes(call->column_count - column, vector_count - 1),
                    .queue = queue,
                };
                multiply_columns(product, vector_count, call->is_depthwise);
            }
}
