/* Compile every kernel with the primitives of the including file, and define its KERNEL_TABLE. */
#include "layout.h"

#include "conv_backward.h"
#include "conv_forward.h"
#include "linear.h"

const KernelTable KERNEL_TABLE = {
    INSTRUCTION_SET_NAME, forward_conv, backward_conv, forward_linear, backward_linear,
};
