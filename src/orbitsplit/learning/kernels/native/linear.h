/* The linear layer, with an optional ReLU. Weights are read in PyTorch's layout, not repacked. */

enum {
    /* A block of the result, held in registers. */
    BLOCK_ROW_COUNT = REGISTER_COUNT == 32 ? 5 : 3,
    BLOCK_COLUMN_COUNT = REGISTER_COUNT == 32 ? 4 : 3,
    /* Likewise in the backward pass. */
    STRIP_ROW_COUNT = 6,
    STRIP_SLICE_COUNT = REGISTER_COUNT / 8,
};

INLINE void accumulate_dot_products(const Value *const *weights, const Value *const *inputs,
                                    Index offset, Index lane_count,
                                    Vector sums[BLOCK_ROW_COUNT][BLOCK_COLUMN_COUNT]) {
    Vector values[BLOCK_COLUMN_COUNT];
    FOR_UNROLLED(column, BLOCK_COLUMN_COUNT)
        values[column] = load_lanes(inputs[column] + offset, lane_count);
    FOR_UNROLLED(row, BLOCK_ROW_COUNT) {
        Vector weight = load_lanes(weights[row] + offset, lane_count);
        FOR_UNROLLED(column, BLOCK_COLUMN_COUNT)
            sums[row][column] = multiply_add(weight, values[column], sums[row][column]);
    }
}

/* Compute a block of output features (rows) and samples (columns). A block that exceeds the
 * result repeats its last row or column. */
FUNCTION void forward_linear_block(const LinearCall *call, Index first_feature,
                                   Index first_sample) {
    const Index length = call->input_features, output_features = call->output_features;
    const Index row_count = get_minimum(BLOCK_ROW_COUNT, output_features - first_feature);
    const Index column_count = get_minimum(BLOCK_COLUMN_COUNT, call->sample_count - first_sample);
    const Value *weights[BLOCK_ROW_COUNT], *inputs[BLOCK_COLUMN_COUNT];
    Vector sums[BLOCK_ROW_COUNT][BLOCK_COLUMN_COUNT];
    FOR_UNROLLED(column, BLOCK_COLUMN_COUNT)
        inputs[column] = call->inputs[first_sample + get_minimum(column, column_count - 1)];
    FOR_UNROLLED(row, BLOCK_ROW_COUNT) {
        weights[row] = call->weight + (first_feature + get_minimum(row, row_count - 1)) * length;
        FOR_UNROLLED(column, BLOCK_COLUMN_COUNT)
            sums[row][column] = ZERO;
    }
    Index offset = 0;
    for (; offset + LANE_COUNT <= length; offset += LANE_COUNT)
        accumulate_dot_products(weights, inputs, offset, LANE_COUNT, sums);
    if (offset < length)
        accumulate_dot_products(weights, inputs, offset, length - offset, sums);
    float totals[BLOCK_ROW_COUNT][BLOCK_COLUMN_COUNT];
    FOR_UNROLLED(row, BLOCK_ROW_COUNT)
        FOR_UNROLLED(column, BLOCK_COLUMN_COUNT)
            totals[row][column] = sum_lanes(sums[row][column]);
    for (Index column = 0; column < column_count; column++)
        for (Index row = 0; row < row_count; row++)
            call->output[(first_sample + column) * output_features + first_feature + row] =
                totals[row][column] + call->bias[first_feature + row];
}

/* target = source, with zero where gate <= 0. A NaN gate passes its value, as in PyTorch. */
INLINE void apply_relu_gate(const Value *source, const Value *gate, Index count, Value *target) {
    for (Index offset = 0; offset < count; offset += LANE_COUNT) {
        Index lane_count = get_minimum(LANE_COUNT, count - offset);
        Predicate is_inactive = is_at_most(load_lanes(gate + offset, lane_count), ZERO);
        store_lanes(target + offset,
                    blend(is_inactive, ZERO, load_lanes(source + offset, lane_count)), lane_count);
    }
}

FUNCTION bool forward_linear(const LinearCall *call) {
    for (Index feature = 0; feature < call->output_features; feature += BLOCK_ROW_COUNT)
        for (Index sample = 0; sample < call->sample_count; sample += BLOCK_COLUMN_COUNT)
            forward_linear_block(call, feature, sample);
    if (call->has_relu)
        apply_relu_gate(call->output, call->output, call->sample_count * call->output_features,
                        call->output);
    return true;
}

/* results[row] = sum over terms of coefficients[row * row_stride + term * term_stride] *
 * terms[term], where each term and each row of the result has `length` values. */
typedef struct {
    const float *coefficients;
    Index row_stride, term_stride;
    const Value *const *terms;
    Index term_count, row_count, length;
    Value *const *results;
    Vector *strip; /* STRIP_SLICE_COUNT vectors for each term. */
} Combination;

/* Compute slice_count (a constant) slices of every row, from offset on. */
INLINE void combine_slices(const Combination *combination, Index offset, int slice_count,
                           Index lane_count) {
    const Combination local = *combination;
    /* Terms at a power-of-two stride would evict each other from the L1 cache. */
    for (Index term = 0; term < local.term_count; term++) {
        const Value *source = local.terms[term] + offset, *next = source + slice_count * LANE_COUNT;
        prefetch_bytes((const char *)next, slice_count * VECTOR_BYTES);
        FOR_UNROLLED(slice, slice_count)
            local.strip[term * slice_count + slice] =
                load_lanes(source + slice * LANE_COUNT, lane_count);
    }
    for (Index first_row = 0; first_row < local.row_count; first_row += STRIP_ROW_COUNT) {
        const float *coefficients[STRIP_ROW_COUNT];
        Vector sums[STRIP_ROW_COUNT][STRIP_SLICE_COUNT];
        FOR_UNROLLED(row, STRIP_ROW_COUNT) {
            coefficients[row] =
                local.coefficients +
                get_minimum(first_row + row, local.row_count - 1) * local.row_stride;
            FOR_UNROLLED(slice, slice_count)
                sums[row][slice] = ZERO;
        }
        for (Index term = 0; term < local.term_count; term++) {
            Vector values[STRIP_SLICE_COUNT];
            FOR_UNROLLED(slice, slice_count)
                values[slice] = local.strip[term * slice_count + slice];
            FOR_UNROLLED(row, STRIP_ROW_COUNT) {
                Vector coefficient = broadcast(coefficients[row][term * local.term_stride]);
                FOR_UNROLLED(slice, slice_count)
                    sums[row][slice] = multiply_add(coefficient, values[slice], sums[row][slice]);
            }
        }
        FOR_UNROLLED(row, STRIP_ROW_COUNT)
            if (first_row + row < local.row_count)
                FOR_UNROLLED(slice, slice_count)
                    store_lanes(local.results[first_row + row] + offset + slice * LANE_COUNT,
                                sums[row][slice], lane_count);
    }
}

FUNCTION void combine_terms(const Combination *combination) {
    const Index block_length = STRIP_SLICE_COUNT * LANE_COUNT, length = combination->length;
    Index offset = 0;
    for (; offset + block_length <= length; offset += block_length)
        combine_slices(combination, offset, STRIP_SLICE_COUNT, LANE_COUNT);
    for (; offset < length; offset += LANE_COUNT)
        combine_slices(combination, offset, 1, get_minimum(LANE_COUNT, length - offset));
}

FUNCTION bool backward_linear(const LinearCall *call) {
    const Index input_features = call->input_features, output_features = call->output_features;
    const Index sample_count = call->sample_count;
    const Index byte_counts[] = {
        4 * sample_count * output_features,
        output_features * (Index)sizeof(Value *),
        (sample_count + output_features) * STRIP_SLICE_COUNT * VECTOR_BYTES,
    };
    void *regions[3];
    if (!reserve_scratch(3, byte_counts, regions))
        return false;
    float *gradients = regions[0];
    Value *bias_gradient = memset(call->bias_gradient, 0, 4 * output_features);
    for (Index sample = 0; sample < sample_count; sample++) {
        float *gradient = gradients + sample * output_features;
        if (call->has_relu)
            apply_relu_gate(call->output_gradients[sample], call->output + sample * output_features,
                            output_features, gradient);
        else
            memcpy(gradient, call->output_gradients[sample], 4 * output_features);
        for (Index feature = 0; feature < output_features; feature++)
            bias_gradient[feature] += gradient[feature];
    }
    Value **rows = regions[1];
    for (Index feature = 0; feature < output_features; feature++)
        rows[feature] = call->weight_gradient + feature * input_features;
    combine_terms(&(Combination){gradients, 1, output_features, call->inputs, sample_count,
                                 output_features, input_features, rows, regions[2]});
    if (call->input_gradients) {
        for (Index feature = 0; feature < output_features; feature++)
            rows[feature] = (Value *)call->weight + feature * input_features;
        combine_terms(&(Combination){gradients, output_features, 1, (const Value *const *)rows,
                                     output_features, sample_count, input_features,
                                     call->input_gradients, regions[2]});
    }
    return true;
}
