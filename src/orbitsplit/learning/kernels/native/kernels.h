/* The interface between the Python module and the kernels of one instruction set.
 *
 * avx512.c, avx2.c and portable.c each define the vector primitives and then include
 * instantiate.h, so every algorithm is written once. */
#ifndef ORBITSPLIT_KERNELS_H
#define ORBITSPLIT_KERNELS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

typedef ptrdiff_t Index;

/* A float at any address: callers pass slices of receive buffers. */
typedef float Value __attribute__((aligned(1), may_alias));
typedef int32_t Integer __attribute__((aligned(1), may_alias));
typedef uint64_t Word __attribute__((aligned(1), may_alias));

/* A mask byte is the argmax within the window (2 * row + column), or this value where ReLU
 * blocks the gradient. */
enum { MASK_INACTIVE = 4 };

enum { CACHE_LINE_BYTES = 64 };

static inline uintptr_t align_to_cache_line(uintptr_t value) {
    return (value + CACHE_LINE_BYTES - 1) / CACHE_LINE_BYTES * CACHE_LINE_BYTES;
}

typedef struct {
    Index height, width, input_channels, output_channels;
    bool channels_first_output;
    Index sample_count;
    const Value *const *inputs; /* One pointer per sample. */
    const Value *next_input;    /* A sample to prefetch after the last one, or NULL. */
    /* For each sample, how far before it an equal input lies, or 0. It may be NULL. */
    const uint8_t *repeat_distances;
    const Value *weight;
    uint8_t *mask; /* NULL in evaluation mode. */
    /* Forward pass only. */
    const Value *bias;
    Value *output;
    /* Backward pass only. */
    const Value *const *output_gradients; /* One pointer per sample. */
    Value *weight_gradient, *bias_gradient;
    /* One pointer per sample, or NULL if not required. They may equal the inputs' pointers. */
    Value *const *input_gradients;
} ConvCall;

typedef struct {
    Index input_features, output_features;
    bool has_relu;
    Index sample_count;
    const Value *const *inputs; /* One pointer per sample. */
    const Value *weight;
    Value *output;
    /* Forward pass only. */
    const Value *bias;
    /* Backward pass only. */
    const Value *const *output_gradients; /* One pointer per sample. */
    Value *weight_gradient, *bias_gradient;
    /* One pointer per sample, or NULL if not required. They may equal the inputs' pointers. */
    Value *const *input_gradients;
} LinearCall;

#include "program_calls.h"

/* Each layer's kernel returns false if it cannot allocate its scratch memory. */
typedef struct {
    const char *name;
    ProgramKernel *program_kernels[PROGRAM_KERNEL_COUNT];
    bool (*forward_conv)(const ConvCall *);
    bool (*backward_conv)(const ConvCall *);
    bool (*forward_linear)(const LinearCall *);
    bool (*backward_linear)(const LinearCall *);
    void (*compute_softmax)(float *, const float *, Index, Index, float);
    void (*apply_sgd)(Value *, const Value *, Index, float, float);
    void (*add_difference)(float *, const Value *, const Value *, Index, float);
    bool (*quantize_values)(const float *, Index, float, Integer *);
    uint64_t (*compute_checksum)(const Integer *, const Word *, Index);
    void (*add_weighted_values)(Word *, const Integer *, Index, uint64_t);
    void (*transpose_matrix)(const Value *, Index, Index, Index, Value *, Index);
} KernelTable;

extern const KernelTable portable_kernels;
#ifdef __x86_64__
extern const KernelTable avx2_kernels, avx512_kernels;
#endif

/* Divide the process's scratch memory into region_count uninitialised regions, each aligned to a
 * cache line and valid until the next call. The caller holds the GIL. */
bool reserve_scratch(int region_count, const Index *byte_counts, void **regions);

#endif
