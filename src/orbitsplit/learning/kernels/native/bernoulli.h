/* PyTorch's bernoulli_ on the state of its Mersenne Twister (Matsumoto and Nishimura, 1998).
 * PyTorch draws one word at a time. These loops are vectorised. */

enum { TWISTER_WORD_COUNT = 624, TWISTER_DISTANCE = 397, DRAW_BLOCK_SIZE = 512 };

/* The start of torch.get_rng_state(). The next draw twists first if remaining_count is 1. */
typedef struct {
    uint64_t seed;
    int32_t remaining_count, is_seeded;
    uint64_t next_index, words[TWISTER_WORD_COUNT];
} __attribute__((may_alias)) GeneratorState;

INLINE uint32_t twist_word(uint32_t word, uint32_t next, uint32_t distant) {
    return distant ^ ((word & 0x80000000) | (next & 0x7FFFFFFF)) >> 1 ^ (-(next & 1) & 0x9908B0DF);
}

INLINE void twist_words(uint32_t *words) {
    enum { LAST = TWISTER_WORD_COUNT - 1, SPLIT = TWISTER_WORD_COUNT - TWISTER_DISTANCE };
    for (Index index = 0; index < SPLIT; index++)
        words[index] = twist_word(words[index], words[index + 1], words[index + TWISTER_DISTANCE]);
    for (Index index = SPLIT; index < LAST; index++)
        words[index] = twist_word(words[index], words[index + 1], words[index - SPLIT]);
    words[LAST] = twist_word(words[LAST], words[0], words[LAST - SPLIT]);
}

INLINE uint32_t temper_word(uint32_t word) {
    word ^= word >> 11;
    word ^= word << 7 & 0x9D2C5680;
    word ^= word << 15 & 0xEFC60000;
    return word ^ word >> 18;
}

/* A value is 1 if the low 53 bits of two words are below threshold. */
typedef struct {
    Index value_count, threshold;
} BernoulliParameters;

/* Operands: the values, and the state. */
FUNCTION void draw_bernoulli(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const BernoulliParameters call = *(const BernoulliParameters *)parameters;
    GeneratorState *state = (GeneratorState *)operands[1];
    Index next_index = TWISTER_WORD_COUNT + 1 - state->remaining_count;
    uint32_t words[TWISTER_WORD_COUNT], draws[2 * DRAW_BLOCK_SIZE];
    for (Index index = 0; index < TWISTER_WORD_COUNT; index++)
        words[index] = state->words[index];
    for (Index start = 0; start < call.value_count; start += DRAW_BLOCK_SIZE) {
        const Index value_count = get_minimum(DRAW_BLOCK_SIZE, call.value_count - start);
        for (Index drawn_count = 0, count; drawn_count < 2 * value_count; drawn_count += count) {
            if (next_index == TWISTER_WORD_COUNT)
                twist_words(words), next_index = 0;
            count = get_minimum(2 * value_count - drawn_count, TWISTER_WORD_COUNT - next_index);
            for (Index index = 0; index < count; index++)
                draws[drawn_count + index] = temper_word(words[next_index + index]);
            next_index += count;
        }
        float *values = (float *)operands[0] + start;
        for (Index index = 0; index < value_count; index++) {
            const int64_t bits =
                (int64_t)(draws[2 * index] & 0x1FFFFF) << 32 | draws[2 * index + 1];
            values[index] = bits < call.threshold;
        }
    }
    for (Index index = 0; index < TWISTER_WORD_COUNT; index++)
        state->words[index] = words[index];
    state->next_index = next_index;
    state->remaining_count = TWISTER_WORD_COUNT + 1 - next_index;
}
