/* The kernels for AVX-512: 32 registers of 16 lanes. */
#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#define KERNEL_TABLE avx512_kernels
#define INSTRUCTION_SET_NAME "avx512"
#define TARGET __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,fma,bmi,bmi2")))
#define LANE_COUNT 16
#define REGISTER_COUNT 32
#include "vector.h"

typedef __mmask16 Predicate;

INLINE Predicate get_first_lanes(Index count) { return _bzhi_u32(0xFFFF, count); }

INLINE Vector broadcast(float value) { return _mm512_set1_ps(value); }
INLINE Vector multiply_add(Vector a, Vector b, Vector c) { return _mm512_fmadd_ps(a, b, c); }
INLINE Vector get_maximum(Vector a, Vector b) { return _mm512_max_ps(a, b); }
INLINE IntVector round_to_integers(Vector a) { return (IntVector)_mm512_cvtps_epi32(a); }
INLINE float sum_lanes(Vector a) { return _mm512_reduce_add_ps(a); }

INLINE Predicate is_greater(Vector a, Vector b) { return _mm512_cmp_ps_mask(a, b, _CMP_GT_OQ); }
INLINE Predicate is_at_most(Vector a, Vector b) { return _mm512_cmp_ps_mask(a, b, _CMP_LE_OQ); }
/* Return a, with NaN in each lane in which one of values has one. */
INLINE Vector propagate_nan(Vector a, const Vector values[4]) {
    const Predicate is_ordered = _mm512_mask_cmp_ps_mask(
        _mm512_cmp_ps_mask(values[0], values[1], _CMP_ORD_Q), values[2], values[3], _CMP_ORD_Q);
    return _mm512_mask_blend_ps(is_ordered, broadcast(__builtin_nanf("")), a);
}
INLINE Predicate has_bit(IntVector a, int bit) {
    return _mm512_test_epi32_mask((__m512i)a, _mm512_set1_epi32(bit));
}
INLINE uint64_t convert_to_bits(Predicate condition) { return condition; }
INLINE Vector blend(Predicate condition, Vector if_true, Vector if_false) {
    return _mm512_mask_blend_ps(condition, if_false, if_true);
}

/* Return the lanes of one half of a and of b alternately. */
INLINE Vector interleave_lanes(Vector a, Vector b, int half) {
    const IntVector lanes = {0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23};
    return _mm512_permutex2var_ps(a, (__m512i)(lanes + 8 * half), b);
}
/* Return quad[indices % 4] in each lane. */
INLINE Vector select_from_quad(const Value *quad, IntVector indices) {
    return _mm512_permutevar_ps(_mm512_broadcast_f32x4(_mm_loadu_ps((const float *)quad)),
                                (__m512i)indices);
}

INLINE Vector load_partial(const Value *source, Index count) {
    return _mm512_maskz_loadu_ps(get_first_lanes(count), source);
}
INLINE void store_partial(Value *target, Vector values, Index count) {
    _mm512_mask_storeu_ps(target, get_first_lanes(count), values);
}
INLINE IntVector load_bytes(const uint8_t *source, Index count) {
    return (IntVector)_mm512_cvtepu8_epi32(_mm_maskz_loadu_epi8(get_first_lanes(count), source));
}
/* Return one bit for each of count bytes, in 1..64: whether it has the given bit. */
INLINE uint64_t test_bytes(const uint8_t *source, Index count, int bit) {
    return _mm512_test_epi8_mask(_mm512_maskz_loadu_epi8(_bzhi_u64(-1, count), source),
                                 _mm512_set1_epi8(bit));
}
INLINE void store_positions(uint8_t *target, Predicate is_right, Predicate is_bottom,
                            Predicate is_inactive, Index count) {
    __m128i bytes = _mm_maskz_mov_epi8(is_bottom, _mm_set1_epi8(2));
    bytes = _mm_mask_add_epi8(bytes, is_right, bytes, _mm_set1_epi8(1));
    bytes = _mm_mask_mov_epi8(bytes, is_inactive, _mm_set1_epi8(MASK_INACTIVE));
    if (count == LANE_COUNT)
        _mm_storeu_si128((__m128i *)target, bytes);
    else
        _mm_mask_storeu_epi8(target, get_first_lanes(count), bytes);
}

#include "instantiate.h"
#endif
