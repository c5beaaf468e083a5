/* The calls of the general layers that users' models consist of. Part of kernels.h.
 *
 * A call is a backward pass if it has output_gradients. Pairs are (rows, columns). Inputs have one
 * pointer per sample, results are contiguous, and a result that is NULL is not computed. */

typedef struct {
    Index sample_count;
    const Value *const *inputs, *const *output_gradients;
    const Value *weight, *bias;
    Value *output, *input_gradient, *weight_gradient, *bias_gradient;
} LayerTensors;

typedef struct {
    LayerTensors tensors;
    Index input_size[2], output_size[2], kernel_size[2], stride[2], dilation[2];
    Index padding[2]; /* Before the first pixel. output_size implies that after the last. */
    Index input_channels, output_channels, group_count;
} ConvolutionCall;

/* These two enumerations equal those of layer_stages.py. */
enum { NO_STATISTICS, BATCH_STATISTICS, SAMPLE_STATISTICS, RUNNING_STATISTICS };
enum { IDENTITY, CLAMP, LEAKY_RELU, SIGMOID, TANH, SILU, GELU, GELU_TANH, ELU, MISH, HARDSIGMOID, HARDSWISH };

/* activation(normalization(input) * weight + bias) */
typedef struct {
    LayerTensors tensors;
    Index pixel_count, channel_count, group_size;
    int normalization, activation;
    float epsilon, momentum, constants[2];
    Value *running_mean, *running_variance;
    Value *statistics; /* Each channel's mean, then its inverse deviation; or those of each sample. */
} PointwiseCall;

typedef struct {
    LayerTensors tensors;
    Index input_size[2], output_size[2], channel_count;
    bool is_maximum;
    const Integer *windows[2]; /* For each output index: the start, the stop and the divisor. */
} WindowCall;
