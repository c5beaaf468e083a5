/* Vector types for the LANE_COUNT and TARGET of the including file. */

#define FUNCTION static __attribute__((noinline)) TARGET
#define INLINE static inline __attribute__((always_inline)) TARGET

/* A loop with a constant trip count, unrolled so that the arrays it indexes stay in registers. */
#define FOR_UNROLLED(name, count)                                                                  \
    _Pragma("GCC unroll 32") for (int name = 0; name < (count); name++)

/* Hide a pointer's derivation, so that the compiler addresses from it with constant displacements
 * instead of keeping one index register per displacement. */
#define PIN_POINTER(pointer) __asm__("" : "+r"(pointer))

typedef float Vector __attribute__((vector_size(4 * LANE_COUNT), may_alias));
typedef float UnalignedVector __attribute__((vector_size(4 * LANE_COUNT), may_alias, aligned(1)));
typedef int32_t IntVector __attribute__((vector_size(4 * LANE_COUNT), may_alias));
typedef uint32_t BitVector __attribute__((vector_size(4 * LANE_COUNT), may_alias));

#define VECTOR_BYTES ((Index)sizeof(Vector))
#define ZERO ((Vector){0})
