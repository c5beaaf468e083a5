/* The kernels for any CPU: 4 lanes, which the compiler maps to SSE2, NEON or scalar code. */
#include "kernels.h"

#define KERNEL_TABLE portable_kernels
#define INSTRUCTION_SET_NAME "portable"
#define TARGET
#define LANE_COUNT 4
#define REGISTER_COUNT 16
#include "vector.h"

/* Each lane is all ones or all zeros. */
typedef IntVector Predicate;

INLINE Predicate is_greater(Vector a, Vector b) { return a > b; }
INLINE Predicate is_at_most(Vector a, Vector b) { return a <= b; }
INLINE Vector propagate_nan(Vector a, const Vector values[4]) {
    return (Vector)((IntVector)a | (values[0] != values[0]) | (values[1] != values[1]) |
                    (values[2] != values[2]) | (values[3] != values[3]));
}
INLINE Predicate has_bit(IntVector a, int bit) { return (a & bit) == bit; }
INLINE uint64_t convert_to_bits(Predicate condition) {
    return (condition[0] & 1) | (condition[1] & 2) | (condition[2] & 4) | (condition[3] & 8);
}
INLINE Vector blend(Predicate condition, Vector if_true, Vector if_false) {
    return (Vector)((condition & (IntVector)if_true) | (~condition & (IntVector)if_false));
}

INLINE Vector broadcast(float value) { return (Vector){value, value, value, value}; }
INLINE Vector multiply_add(Vector a, Vector b, Vector c) { return a * b + c; }
INLINE Vector get_maximum(Vector a, Vector b) { return blend(a > b, a, b); }
/* As on x86, NaN and values out of range give INT32_MIN. */
INLINE IntVector round_to_integers(Vector a) {
    IntVector result;
    FOR_UNROLLED(lane, LANE_COUNT)
        result[lane] =
            __builtin_fabsf(a[lane]) < 0x1p31f ? (int32_t)__builtin_rintf(a[lane]) : INT32_MIN;
    return result;
}
INLINE float sum_lanes(Vector a) { return (a[0] + a[2]) + (a[1] + a[3]); }

INLINE Vector interleave_lanes(Vector a, Vector b, int half) {
    return (Vector){a[2 * half], b[2 * half], a[2 * half + 1], b[2 * half + 1]};
}
INLINE Vector select_from_quad(const Value *quad, IntVector indices) {
    indices &= 3;
    return (Vector){quad[indices[0]], quad[indices[1]], quad[indices[2]], quad[indices[3]]};
}

INLINE Vector load_partial(const Value *source, Index count) {
    return (Vector){source[0], count > 1 ? source[1] : 0, count > 2 ? source[2] : 0,
                    count > 3 ? source[3] : 0};
}
INLINE void store_partial(Value *target, Vector values, Index count) {
    FOR_UNROLLED(lane, LANE_COUNT)
        if (lane < count)
            target[lane] = values[lane];
}
INLINE IntVector load_bytes(const uint8_t *source, Index count) {
    return (IntVector){source[0], count > 1 ? source[1] : 0, count > 2 ? source[2] : 0,
                       count > 3 ? source[3] : 0};
}
INLINE void store_bytes(uint8_t *target, IntVector values, Index count) {
    FOR_UNROLLED(lane, LANE_COUNT)
        if (lane < count)
            target[lane] = values[lane];
}

INLINE uint64_t test_vector_bytes(const uint8_t *source, int bit) {
    uint64_t bits = 0;
    FOR_UNROLLED(index, VECTOR_BYTES / LANE_COUNT)
        bits |= convert_to_bits(has_bit(load_bytes(source + index * LANE_COUNT, LANE_COUNT), bit))
                << index * LANE_COUNT;
    return bits;
}

#include "byte_masks.h"
#include "instantiate.h"
