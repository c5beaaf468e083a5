/* The operations on mask bytes for instruction sets whose predicates are vectors. avx512.c
 * documents them. */

INLINE uint64_t test_bytes(const uint8_t *source, Index count, int bit) {
    uint64_t bits = 0;
    Index index = 0;
    for (; index + VECTOR_BYTES <= count; index += VECTOR_BYTES)
        bits |= test_vector_bytes(source + index, bit) << index;
    for (; index < count; index++)
        bits |= (uint64_t)((source[index] & bit) != 0) << index;
    return bits;
}

/* The predicates are results of comparisons, so their lanes are 0 or -1. */
INLINE void store_positions(uint8_t *target, Predicate is_right, Predicate is_bottom,
                            Predicate is_inactive, Index count) {
    const IntVector positions = (is_bottom & 2) - is_right;
    store_bytes(target, (positions & ~is_inactive) | (is_inactive & MASK_INACTIVE), count);
}
