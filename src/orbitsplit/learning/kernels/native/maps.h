/* The kernels of a program that visit strided operands element by element. */

enum { RANK = 5, ROW_AXIS = RANK - 2, COLUMN_AXIS = RANK - 1 };

/* An operand's stride along the columns is 1, 0, or this for a constant in each lane of a vector.
 */
enum { REPLICATED = -1 };

/* With operands y, a, b, c, d and e:
 *     ACTIVATE       y = f(a * b + c)
 *     DIFFERENTIATE  y = f'(a * b + c) * d
 *     COMBINE        y = a * b + (d * e + c)
 *     DIVIDE         y = a * b / c */
enum { ACTIVATE, DIFFERENTIATE, COMBINE, DIVIDE };

typedef struct {
    Index formula, activation, operand_count, sizes[RANK], strides[][RANK];
} StridedParameters;

INLINE void advance_prefetch(PrefetchQueue *queue, Index operation_count) {
    if (queue->range_count) {
        __typeof__(queue->ranges[0]) *range = queue->ranges + queue->range_count - 1;
        const Index line_count = get_minimum(1 + (operation_count * queue->line_rate >> 10), 24);
        range->next = prefetch_bytes(range->next, line_count * CACHE_LINE_BYTES);
        queue->range_count -= range->next >= range->end;
    }
}

/* Run statement with the operands' matrices at each index of the axes before ROW_AXIS. */
#define FOR_EACH_MATRIX(call, operands, matrices, statement)                                       \
    for (Index first = 0; first < (call)->sizes[0]; first++)                                       \
        for (Index second = 0; second < (call)->sizes[1]; second++)                                \
            for (Index third = 0; third < (call)->sizes[2]; third++) {                             \
                Value *matrices[MAX_OPERAND_COUNT];                                                \
                for (Index index = 0; index < (call)->operand_count; index++) {                    \
                    const Index *strides = (call)->strides[index];                                 \
                    matrices[index] = (operands)[index] + first * strides[0] +                     \
                                      second * strides[1] + third * strides[2];                    \
                }                                                                                  \
                statement;                                                                         \
            }

/* Two nested loops over vectors of lane_count values. */
typedef struct {
    Index counts[2], steps[2][MAX_OPERAND_COUNT], starts[MAX_OPERAND_COUNT], lane_count;
    bool is_broadcast[MAX_OPERAND_COUNT], is_general;
    const Value *constants;
} VectorGrid;

/* An exponential is one long chain of dependent instructions, so several vectors take turns. */
enum { INTERLEAVED_VECTOR_COUNT = 4 };
#define INTERLEAVE_INSTRUCTIONS __attribute__((optimize("schedule-insns", "sched-pressure")))

INLINE bool has_exponential(int activation) { return SIGMOID <= activation && activation <= MISH; }

INLINE int count_operands(int formula) { return formula == DIVIDE ? 4 : 4 + formula; }

INLINE Vector load_operand(const Value *source, bool is_broadcast, Index lane_count) {
    return is_broadcast ? broadcast(*source) : load_lanes(source, lane_count);
}

/* Compute vector_count steps of the inner loop, and advance the operands in next. */
INLINE void map_vectors(const VectorGrid *grid, Value **next, const float *constants,
                        const int formula, const int activation, const bool is_general,
                        const int vector_count) {
    const int operand_count = count_operands(formula);
    const Index lane_count = is_general ? grid->lane_count : LANE_COUNT;
    Vector results[INTERLEAVED_VECTOR_COUNT];
    FOR_UNROLLED(item, vector_count) {
        Vector values[6];
        FOR_UNROLLED(index, operand_count)
            if (index) {
                values[index] =
                    load_operand(next[index], is_general && grid->is_broadcast[index], lane_count);
                next[index] += grid->steps[1][index];
            }
        if (formula == COMBINE)
            values[3] = multiply_add(values[4], values[5], values[3]);
        Vector x = multiply_add(values[1], values[2], values[3]);
        if (formula == DIVIDE)
            x = values[1] * values[2] / values[3];
        results[item] = formula == DIFFERENTIATE
                            ? compute_activation_gradient(activation, constants, x, values[4])
                            : compute_activation(activation, constants, x).value;
    }
    FOR_UNROLLED(item, vector_count) {
        store_lanes(next[0], results[item], lane_count);
        next[0] += grid->steps[1][0];
    }
}

INLINE void map_grid(const VectorGrid *shared_grid, Value *const *matrices, const int formula,
                     const int activation, const bool is_general) {
    const VectorGrid grid = *shared_grid;
    const float constants[2] = {grid.constants[0], grid.constants[1]};
    const int operand_count = count_operands(formula);
    const int group_size =
        has_exponential(activation) && !is_general ? INTERLEAVED_VECTOR_COUNT : 1;
    for (Index outer = 0; outer < grid.counts[0]; outer++) {
        Value *next[6];
        FOR_UNROLLED(index, operand_count)
            next[index] = matrices[index] + grid.starts[index] + outer * grid.steps[0][index];
        Index remaining_count = grid.counts[1];
        for (; group_size > 1 && remaining_count >= group_size; remaining_count -= group_size)
            map_vectors(&grid, next, constants, formula, activation, is_general, group_size);
        for (; remaining_count > 0; remaining_count--)
            map_vectors(&grid, next, constants, formula, activation, is_general, 1);
    }
}

typedef void GridFunction(const VectorGrid *, Value *const *);

#define DEFINE_GRID_FUNCTION(formula, activation)                                                  \
    FUNCTION INTERLEAVE_INSTRUCTIONS void map_##formula##_##activation(const VectorGrid *grid,     \
                                                                       Value *const *matrices) {   \
        if (grid->is_general)                                                                      \
            map_grid(grid, matrices, formula, activation, true);                                   \
        else                                                                                       \
            map_grid(grid, matrices, formula, activation, false);                                  \
    }
#define NAME_GRID_FUNCTION(formula, activation) map_##formula##_##activation,

FOR_EACH_ACTIVATION(DEFINE_GRID_FUNCTION, ACTIVATE)
FOR_EACH_ACTIVATION(DEFINE_GRID_FUNCTION, DIFFERENTIATE)
DEFINE_GRID_FUNCTION(COMBINE, IDENTITY)
DEFINE_GRID_FUNCTION(DIVIDE, IDENTITY)

static GridFunction *const grid_functions[][ACTIVATION_COUNT] = {
    {FOR_EACH_ACTIVATION(NAME_GRID_FUNCTION, ACTIVATE)},
    {FOR_EACH_ACTIVATION(NAME_GRID_FUNCTION, DIFFERENTIATE)},
    {map_COMBINE_IDENTITY},
    {map_DIVIDE_IDENTITY},
};

/* Describe vector_count vectors of each row, from column on. The longer loop is the inner one. */
INLINE VectorGrid describe_grid(const StridedParameters *call, Index column, Index vector_count,
                                Index lane_count, const Value *constants) {
    VectorGrid grid = {
        .lane_count = lane_count, .is_general = lane_count < LANE_COUNT, .constants = constants};
    const bool has_inner_rows = vector_count < get_minimum(call->sizes[ROW_AXIS], 6);
    grid.counts[has_inner_rows] = call->sizes[ROW_AXIS];
    grid.counts[!has_inner_rows] = vector_count;
    for (Index index = 0; index < call->operand_count; index++) {
        const Index stride = call->strides[index][COLUMN_AXIS];
        grid.starts[index] = stride == 1 ? column : 0;
        grid.steps[has_inner_rows][index] = call->strides[index][ROW_AXIS];
        grid.steps[!has_inner_rows][index] = stride == 1 ? LANE_COUNT : 0;
        grid.is_general |= grid.is_broadcast[index] = stride == 0;
    }
    return grid;
}

/* The last operand holds the activation's constants. */
FUNCTION void map_values(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const StridedParameters *call = parameters;
    const Index vector_count = call->sizes[COLUMN_AXIS] / LANE_COUNT;
    const Index remainder = call->sizes[COLUMN_AXIS] % LANE_COUNT;
    const Value *constants = operands[call->operand_count];
    const VectorGrid body = describe_grid(call, 0, vector_count, LANE_COUNT, constants);
    const VectorGrid tail = describe_grid(call, vector_count * LANE_COUNT, 1, remainder, constants);
    GridFunction *map = grid_functions[call->formula][call->activation];
    FOR_EACH_MATRIX(call, operands, matrices, {
        if (vector_count)
            map(&body, matrices);
        if (remainder)
            map(&tail, matrices);
    });
}

enum { SUM_BLOCK_ROW_COUNT = 64 }; /* It keeps a float32 sum short, and the rows in the cache. */

/* If is_dense, no factor is broadcast along the columns, and they are whole vectors. */
INLINE void sum_matrix(const StridedParameters *call, Value *const *matrices, const bool is_dense) {
    const Index row_count = call->sizes[ROW_AXIS], column_count = call->sizes[COLUMN_AXIS];
    Index row_strides[3], column_strides[3];
    FOR_UNROLLED(index, 3) {
        row_strides[index] = call->strides[index][ROW_AXIS];
        column_strides[index] = call->strides[index][COLUMN_AXIS];
    }
#define LOAD_FACTOR(index)                                                                         \
    load_operand(matrices[index] + row * row_strides[index] +                                      \
                     (column_strides[index] == 1) * column,                                        \
                 !is_dense && !column_strides[index], lane_count)
#define FOR_EACH_VECTOR                                                                            \
    for (Index column = 0, lane_count;                                                             \
         lane_count = is_dense ? LANE_COUNT : get_minimum(LANE_COUNT, column_count - column),      \
               column < column_count;                                                              \
         column += LANE_COUNT)
    for (Index row = 0; !column_strides[0] && row < row_count; row++) {
        Vector sums = ZERO;
        FOR_EACH_VECTOR {
            const Vector product = LOAD_FACTOR(1) * LOAD_FACTOR(2);
            sums += is_dense ? product : load_lanes((const Value *)&product, lane_count);
        }
        matrices[0][row * row_strides[0]] += sum_lanes(sums);
    }
    const Index block_size = row_strides[0] ? 1 : SUM_BLOCK_ROW_COUNT;
    for (Index first_row = 0; column_strides[0] && first_row < row_count; first_row += block_size)
        FOR_EACH_VECTOR {
            Value *totals = matrices[0] + first_row * row_strides[0] + column;
            Vector sums = ZERO;
            for (Index row = first_row; row < get_minimum(first_row + block_size, row_count); row++)
                sums = multiply_add(LOAD_FACTOR(1), LOAD_FACTOR(2), sums);
            store_lanes(totals, load_lanes(totals, lane_count) + sums, lane_count);
        }
#undef LOAD_FACTOR
#undef FOR_EACH_VECTOR
}

/* y += a * b, where y has stride 0 along the axes of the sum. */
FUNCTION void sum_products(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const StridedParameters *call = parameters;
    const bool is_dense = call->sizes[COLUMN_AXIS] % LANE_COUNT == 0 &&
                          call->strides[1][COLUMN_AXIS] && call->strides[2][COLUMN_AXIS];
    FOR_EACH_MATRIX(call, operands, matrices,
                    is_dense ? sum_matrix(call, matrices, true)
                             : sum_matrix(call, matrices, false));
}

/* y = a, with any strides. */
FUNCTION void copy_strided(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const StridedParameters *call = parameters;
    const Index row_count = call->sizes[ROW_AXIS], column_count = call->sizes[COLUMN_AXIS];
    const Index *target = call->strides[0] + ROW_AXIS, *source = call->strides[1] + ROW_AXIS;
    FOR_EACH_MATRIX(call, operands, matrices, {
        if (target[1] == 1 && source[0] == 1)
            transpose_matrix(matrices[1], source[1], column_count, row_count, matrices[0],
                             target[0]);
        else
            for (Index row = 0; row < row_count; row++)
                for (Index column = 0; column < column_count; column++)
                    matrices[0][row * target[0] + column * target[1]] =
                        matrices[1][row * source[0] + column * source[1]];
    });
}

typedef struct {
    Index clip_count, value_count, is_store;
} ClipParameters;

/* Operands: consecutive clips, and a table of pointers to clips. */
FUNCTION void copy_clips(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const ClipParameters *call = parameters;
    for (Index clip = 0; clip < call->clip_count; clip++) {
        Value *inner = operands[0] + clip * call->value_count,
              *outer = ((Value **)operands[1])[clip];
        memcpy(call->is_store ? outer : inner, call->is_store ? inner : outer,
               4 * call->value_count);
    }
}

typedef struct {
    Index row_count, length, is_safe; /* A safe softmax of only -infinity is zero. */
} SoftmaxParameters;

/* Operands: the output, the input, and a row of zeros. */
FUNCTION void apply_softmax(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const SoftmaxParameters call = *(const SoftmaxParameters *)parameters;
    float *output = memcpy(operands[0], operands[1], 4 * call.row_count * call.length);
    compute_softmax(output, (const float *)operands[2], call.row_count, call.length, 1);
    for (Index start = 0; call.is_safe && start < call.row_count * call.length;
         start += call.length) {
        Index count = 0;
        while (count < call.length && operands[1][start + count] == -__builtin_inff())
            count++;
        if (count == call.length)
            memset(output + start, 0, 4 * call.length);
    }
}
