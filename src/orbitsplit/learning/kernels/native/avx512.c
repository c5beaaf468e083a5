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
INLINE Predicate has_nan(Vector a, Vector b) { return _mm512_cmp_ps_mask(a, b, _CMP_UNORD_Q); }
INLINE Predicate has_bit(IntVector a, int bit) {
    return _mm512_test_epi32_mask((__m512i)a, _mm512_set1_epi32(bit));
}
INLINE uint64_t convert_to_bits(Predicate condition) { return condition; }
INLINE Vector blend(Predicate condition, Vector if_true, Vector if_false) {
    return _mm512_mask_blend_ps(condition, if_false, if_true);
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
INLINE void store_bytes(uint8_t *target, IntVector values, Index count) {
    __m128i bytes = _mm512_cvtepi32_epi8((__m512i)values);
    if (count == LANE_COUNT)
        _mm_storeu_si128((__m128i *)target, bytes);
    else
        _mm_mask_storeu_epi8(target, get_first_lanes(count), bytes);
}

#include "instantiate.h"
#endif
