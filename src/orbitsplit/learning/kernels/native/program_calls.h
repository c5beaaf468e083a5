/* The calls of a program, which learning/executor plans. Part of kernels.h.
 *
 * A kernel receives the addresses of its operands, and a struct of integer parameters. The
 * enumerations and the structs equal those of executor/calls.py. Offsets and strides count values.
 */

enum {
    COPY_CLIPS,
    COPY_STRIDED,
    MAP_VALUES,
    SUM_PRODUCTS,
    APPLY_SOFTMAX,
    MULTIPLY_TABLES,
    SELECT_MAXIMA,
    SUM_MOMENTS,
    FINISH_MOMENTS,
    FINISH_MOMENT_GRADIENTS,
    TRANSFORM_WEIGHT,
    CONVOLVE_PATCHES,
    DRAW_BERNOULLI,
    PROGRAM_KERNEL_COUNT,
};

enum { MAX_OPERAND_COUNT = 7, MAX_PREFETCH_RANGE_COUNT = 16 };

/* The memory of the next tile. Kernels request it a few cache lines at a time while they compute.
 */
typedef struct {
    struct {
        const char *next, *end;
    } ranges[MAX_PREFETCH_RANGE_COUNT];
    Index range_count;
    Index line_rate; /* Cache lines for each 1024 vector operations. */
} PrefetchQueue;

typedef void ProgramKernel(Value *const *operands, const void *parameters, PrefetchQueue *queue);
