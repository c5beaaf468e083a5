/* Compile every kernel with the primitives of the including file, and define its KERNEL_TABLE. */
#include "layout.h"

#include "conv_backward.h"
#include "conv_forward.h"
#include "elementwise.h"
#include "linear.h"
#include "pooling.h"

#include "activations.h"
#include "products.h"

#include "convolution.h"
#include "pointwise.h"
#include "windows.h"

const KernelTable KERNEL_TABLE = {
    INSTRUCTION_SET_NAME, run_convolution, run_pointwise,    run_windows,
    forward_conv,         backward_conv,   forward_linear,   backward_linear,
    forward_pooling,      backward_pooling, compute_softmax, apply_sgd,
    add_difference,       quantize_values, compute_checksum, add_weighted_values,
};
