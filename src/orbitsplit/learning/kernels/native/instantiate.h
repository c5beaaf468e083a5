/* Compile every kernel with the primitives of the including file, and define its KERNEL_TABLE. */
#include "layout.h"

#include "conv_backward.h"
#include "conv_forward.h"
#include "elementwise.h"
#include "linear.h"

#include "activations.h"
#include "maps.h"

#include "bernoulli.h"
#include "normalization.h"
#include "products.h"
#include "windows.h"
#include "winograd_passes.h"

const KernelTable KERNEL_TABLE = {
    INSTRUCTION_SET_NAME,
    {copy_clips, copy_strided, map_values, sum_products, apply_softmax, multiply_tables,
     select_maxima, sum_moments, finish_moments, finish_moment_gradients, transform_weight,
     convolve_patches, draw_bernoulli},
    forward_conv,
    backward_conv,
    forward_linear,
    backward_linear,
    compute_softmax,
    apply_sgd,
    add_difference,
    quantize_values,
    compute_checksum,
    add_weighted_values,
    transpose_matrix,
};
