/* Single passes over a vector: the loss, the optimiser and the fixed-point merge. */

/* Return exp(x) for x in [-87, 0], within 2 units in the last place. NaN propagates. */
INLINE Vector compute_exponential(Vector x) {
    const float rounding_offset = 0x1.8p23f;
    const Vector shifted = x * 1.44269504f + rounding_offset, exponent = shifted - rounding_offset;
    const Vector remainder = x - exponent * 0.693359375f + exponent * 2.12194440e-4f;
    const float coefficients[] = {1 / 720.f, 1 / 120.f, 1 / 24.f, 1 / 6.f, 1 / 2.f, 1, 1};
    Vector series = broadcast(1 / 5040.f);
    FOR_UNROLLED(term, 7)
        series = multiply_add(series, remainder, broadcast(coefficients[term]));
    return series * (Vector)(((BitVector)shifted + 127) << 23);
}

/* Replace each row of logits by the softmax of (logits + offsets), divided by divisor. */
FUNCTION void compute_softmax(float *logits, const float *offsets, Index row_count,
                              Index class_count, float divisor) {
    for (; row_count > 0; row_count--, logits += class_count) {
        float maximum = logits[0] + offsets[0];
        for (Index index = 1; index < class_count; index++) {
            const float logit = logits[index] + offsets[index];
            maximum = maximum > logit ? maximum : logit;
        }
        Vector sums = ZERO;
        for (Index index = 0; index < class_count; index += LANE_COUNT) {
            const Index lane_count = get_minimum(LANE_COUNT, class_count - index);
            Vector values =
                load_lanes(logits + index, lane_count) + load_lanes(offsets + index, lane_count);
            /* Smaller probabilities would become subnormal in the backward pass, which is slow. */
            values = compute_exponential(get_maximum(broadcast(-40), values - maximum));
            store_lanes(logits + index, values, lane_count);
            sums += load_lanes(logits + index, lane_count);
        }
        const float total = sum_lanes(sums) * divisor;
        for (Index index = 0; index < class_count; index += LANE_COUNT) {
            const Index lane_count = get_minimum(LANE_COUNT, class_count - index);
            store_lanes(logits + index, load_lanes(logits + index, lane_count) / total, lane_count);
        }
    }
}

FUNCTION void apply_sgd(Value *parameters, const Value *gradient, Index count, float scale,
                        float learning_rate) {
    for (Index index = 0; index < count; index += LANE_COUNT) {
        const Index lane_count = get_minimum(LANE_COUNT, count - index);
        store_lanes(parameters + index,
                    multiply_add(load_lanes(gradient + index, lane_count) * scale,
                                 broadcast(-learning_rate),
                                 load_lanes(parameters + index, lane_count)),
                    lane_count);
    }
}

FUNCTION void add_difference(float *restrict sums, const Value *values, const Value *base,
                             Index count, float factor) {
    for (Index index = 0; index < count; index += LANE_COUNT) {
        const Index lane_count = get_minimum(LANE_COUNT, count - index);
        const Vector difference =
            load_lanes(values + index, lane_count) - load_lanes(base + index, lane_count);
        store_lanes(sums + index, load_lanes(sums + index, lane_count) + difference * factor,
                    lane_count);
    }
}

/* Round values * scale to even. Return false if a result is NaN or not below 2**31 in magnitude. */
FUNCTION bool quantize_values(const float *values, Index count, float scale, Integer *results) {
    IntVector is_invalid = {0};
    for (Index index = 0; index < count; index += LANE_COUNT) {
        const Index lane_count = get_minimum(LANE_COUNT, count - index);
        const IntVector rounded = round_to_integers(load_lanes(values + index, lane_count) * scale);
        is_invalid |= rounded == INT32_MIN;
        store_lanes((Value *)(results + index), (Vector)rounded, lane_count);
    }
    return !convert_to_bits(has_bit(is_invalid, 1));
}

/* Return the dot product modulo 2**64, with the lowest bit of each coefficient set. */
FUNCTION uint64_t compute_checksum(const Integer *values, const Word *coefficients, Index count) {
    uint64_t sum = 0;
    for (Index index = 0; index < count; index++)
        sum += (uint64_t)values[index] * (coefficients[index] | 1);
    return sum;
}

FUNCTION void add_weighted_values(Word *restrict sums, const Integer *restrict values, Index count,
                                  uint64_t weight) {
    for (Index index = 0; index < count; index++)
        sums[index] += (uint64_t)values[index] * weight;
}
