/* The kernels for AVX2 with FMA: 16 registers of 8 lanes. */
#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#define KERNEL_TABLE avx2_kernels
#define INSTRUCTION_SET_NAME "avx2"
#define TARGET __attribute__((target("avx2,fma,bmi,bmi2")))
#define LANE_COUNT 8
#define REGISTER_COUNT 16
#include "vector.h"

/* Only the sign bit of each lane is significant. */
typedef IntVector Predicate;

INLINE __m256i get_first_lanes(Index count) {
    return (__m256i)((IntVector){0, 1, 2, 3, 4, 5, 6, 7} < (int32_t)count);
}

INLINE Vector broadcast(float value) { return _mm256_set1_ps(value); }
INLINE Vector multiply_add(Vector a, Vector b, Vector c) { return _mm256_fmadd_ps(a, b, c); }
INLINE Vector get_maximum(Vector a, Vector b) { return _mm256_max_ps(a, b); }
INLINE IntVector round_to_integers(Vector a) { return (IntVector)_mm256_cvtps_epi32(a); }
INLINE float sum_lanes(Vector a) {
    __m128 half = _mm256_castps256_ps128(a) + _mm256_extractf128_ps(a, 1);
    half += _mm_movehl_ps(half, half);
    return half[0] + half[1];
}

INLINE Predicate is_greater(Vector a, Vector b) { return a > b; }
INLINE Predicate is_at_most(Vector a, Vector b) { return a <= b; }
INLINE Vector propagate_nan(Vector a, const Vector values[4]) {
    return _mm256_or_ps(_mm256_or_ps(_mm256_cmp_ps(values[0], values[1], _CMP_UNORD_Q),
                                     _mm256_cmp_ps(values[2], values[3], _CMP_UNORD_Q)),
                        a);
}
INLINE Predicate has_bit(IntVector a, int bit) {
    return (Predicate)_mm256_slli_epi32((__m256i)a, __builtin_clz(bit));
}
INLINE uint64_t convert_to_bits(Predicate condition) {
    return _mm256_movemask_ps((Vector)condition);
}
INLINE Vector blend(Predicate condition, Vector if_true, Vector if_false) {
    return _mm256_blendv_ps(if_false, if_true, (Vector)condition);
}

INLINE Vector interleave_lanes(Vector a, Vector b, int half) {
    const Vector low = _mm256_unpacklo_ps(a, b), high = _mm256_unpackhi_ps(a, b);
    return half ? _mm256_permute2f128_ps(low, high, 0x31) : _mm256_permute2f128_ps(low, high, 0x20);
}
INLINE Vector select_from_quad(const Value *quad, IntVector indices) {
    return _mm256_permutevar_ps(_mm256_broadcast_ps((const __m128 *)quad), (__m256i)indices);
}

INLINE Vector load_partial(const Value *source, Index count) {
    return _mm256_maskload_ps((const float *)source, get_first_lanes(count));
}
INLINE void store_partial(Value *target, Vector values, Index count) {
    _mm256_maskstore_ps((float *)target, get_first_lanes(count), values);
}
INLINE IntVector load_bytes(const uint8_t *source, Index count) {
    if (__builtin_expect(count == LANE_COUNT, 1))
        return (IntVector)_mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)source));
    uint64_t bytes = 0;
    _Pragma("GCC unroll 1") for (Index lane = 0; lane < count; lane++)
        bytes |= (uint64_t)source[lane] << 8 * lane;
    return (IntVector)_mm256_cvtepu8_epi32(_mm_cvtsi64_si128(bytes));
}
INLINE void store_bytes(uint8_t *target, IntVector values, Index count) {
    __m128i words = _mm_packs_epi32(_mm256_castsi256_si128((__m256i)values),
                                    _mm256_extracti128_si256((__m256i)values, 1));
    const __m128i bytes = _mm_packus_epi16(words, words);
    if (__builtin_expect(count == LANE_COUNT, 1))
        return _mm_storel_epi64((__m128i *)target, bytes);
    _Pragma("GCC unroll 1") for (Index lane = 0; lane < count; lane++)
        target[lane] = (uint64_t)_mm_cvtsi128_si64(bytes) >> 8 * lane;
}

INLINE uint64_t test_vector_bytes(const uint8_t *source, int bit) {
    const __m256i bytes = _mm256_loadu_si256((const __m256i *)source);
    return (uint32_t)_mm256_movemask_epi8(_mm256_slli_epi32(bytes, __builtin_clz(bit) - 24));
}

#include "byte_masks.h"
#include "instantiate.h"
#endif
