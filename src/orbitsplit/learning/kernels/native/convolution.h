/* Conv2d of any size, stride, dilation and grouping. A few samples at a time are copied between
 * borders of zeros, so that every output is the same sum of products. */

enum { CHUNK_PIXEL_COUNT = 288 };

/* The images of one chunk of samples, with their borders. Strides count values. */
typedef struct {
    float *values;
    Index size[2], border[2], channel_count, pixel_stride, row_stride, sample_stride;
} Frame;

INLINE Index pad_to_vectors(Index count) { return count_slices(count) * LANE_COUNT; }

/* extent is the least size from the first border's start. */
INLINE Frame create_frame(const Index *size, const Index *border, const Index *extent,
                          Index channel_count, Index pixel_stride) {
    Index total[2];
    for (int axis = 0; axis < 2; axis++)
        total[axis] = border[axis] + size[axis] > extent[axis] ? border[axis] + size[axis] : extent[axis];
    return (Frame){NULL, {size[0], size[1]}, {border[0], border[1]}, channel_count, pixel_stride,
                   total[1] * pixel_stride, total[0] * total[1] * pixel_stride};
}

INLINE Index get_frame_origin(const Frame *frame) {
    return frame->border[0] * frame->row_stride + frame->border[1] * frame->pixel_stride;
}

FUNCTION void fill_frame(const Frame *shared_frame, const Value *const *samples, Index sample_count) {
    const Frame frame = *shared_frame;
    const bool is_dense = frame.pixel_stride == frame.channel_count;
    const Index run_count = is_dense ? 1 : frame.size[1];
    const Index run_length = frame.size[1] * frame.channel_count / run_count;
    for (Index sample = 0; sample < sample_count; sample++) {
        const Value *source = samples[sample];
        for (Index row = 0; row < frame.size[0]; row++) {
            float *target = frame.values + sample * frame.sample_stride + row * frame.row_stride +
                            get_frame_origin(&frame);
            for (Index run = 0; run < run_count; run++, source += run_length, target += frame.pixel_stride)
                for (Index index = 0; index < run_length; index += LANE_COUNT) {
                    const Index lane_count = get_minimum(LANE_COUNT, run_length - index);
                    store_lanes(target + index, load_lanes(source + index, lane_count), lane_count);
                }
        }
    }
}

/* Write the offsets of a grid of three axes, and return their count. */
FUNCTION Index list_offsets(int32_t *offsets, Index origin, Index outer_count, Index outer_stride,
                            Index middle_count, Index middle_stride, Index inner_count,
                            Index inner_stride) {
    for (Index outer = 0; outer < outer_count; outer++)
        for (Index middle = 0; middle < middle_count; middle++)
            for (Index inner = 0; inner < inner_count; inner++)
                *offsets++ = origin + outer * outer_stride + middle * middle_stride + inner * inner_stride;
    return outer_count * middle_count * inner_count;
}

/* What the three passes share. Packed weights have a row for each tap and channel of a group. */
typedef struct {
    Index chunk_size, pixel_count, tap_count, group_inputs, group_outputs, input_stride, output_stride;
    bool is_depthwise;
    Frame inputs, gradients;
    float *packed;
    int32_t *tables[4];
} Convolution;

FUNCTION bool prepare_convolution(const ConvolutionCall *call, Convolution *plan) {
    plan->pixel_count = call->output_size[0] * call->output_size[1];
    plan->chunk_size = get_minimum((CHUNK_PIXEL_COUNT + plan->pixel_count - 1) / plan->pixel_count,
                                   call->tensors.sample_count);
    plan->tap_count = call->kernel_size[0] * call->kernel_size[1];
    plan->group_inputs = call->input_channels / call->group_count;
    plan->group_outputs = call->output_channels / call->group_count;
    plan->input_stride = pad_to_vectors(call->input_channels);
    plan->output_stride = pad_to_vectors(call->output_channels);
    plan->is_depthwise = plan->group_inputs == 1 && plan->group_outputs == 1;
    Index input_extent[2], gradient_border[2], gradient_extent[2];
    for (int axis = 0; axis < 2; axis++) {
        const Index reach = (call->kernel_size[axis] - 1) * call->dilation[axis];
        const Index stride = call->stride[axis], padding = call->padding[axis];
        input_extent[axis] = (call->output_size[axis] - 1) * stride + reach + 1;
        gradient_border[axis] = reach > padding ? reach / stride - padding / stride : 0;
        gradient_extent[axis] = gradient_border[axis] + (call->input_size[axis] - 1 + padding) / stride + 1;
    }
    plan->inputs = create_frame(call->input_size, call->padding, input_extent, call->input_channels,
                                plan->is_depthwise ? plan->input_stride : call->input_channels);
    plan->gradients = create_frame(call->output_size, gradient_border, gradient_extent,
                                   call->output_channels, plan->output_stride);
    const Index input_count = plan->chunk_size * plan->inputs.sample_stride;
    const Index gradient_count =
        call->tensors.output_gradients ? plan->chunk_size * plan->gradients.sample_stride : 0;
    const Index packed_count = plan->tap_count * (plan->group_inputs * plan->output_stride +
                                                  plan->group_outputs * plan->input_stride);
    const Index table_length =
        plan->chunk_size * (plan->pixel_count + call->input_size[0] * call->input_size[1]) +
        plan->tap_count * (plan->group_inputs + plan->group_outputs);
    if (input_count > INT32_MAX || gradient_count > INT32_MAX || packed_count > INT32_MAX ||
        plan->chunk_size * plan->pixel_count * plan->output_stride > INT32_MAX)
        return false;
    const Index byte_counts[] = {
        4 * (input_count + LANE_COUNT), 4 * (gradient_count + LANE_COUNT), 4 * (packed_count + LANE_COUNT),
        4 * table_length, 4 * table_length, 4 * table_length, 4 * table_length,
    };
    void *regions[7];
    if (!reserve_scratch(7, byte_counts, regions))
        return false;
    plan->inputs.values = memset(regions[0], 0, byte_counts[0]);
    plan->gradients.values = memset(regions[1], 0, byte_counts[1]);
    plan->packed = memset(regions[2], 0, byte_counts[2]);
    memcpy(plan->tables, regions + 3, sizeof plan->tables);
    return true;
}

INLINE bool can_pair_channels(const ConvolutionCall *call, Index left_channels, Index right_channels) {
    return __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ && call->group_count == 1 && left_channels % 2 == 0 &&
           right_channels <= LANE_COUNT;
}

/* Compute product for every group of channels. */
INLINE void multiply_groups(const ConvolutionCall *call, const Convolution *plan, Product product,
                            Index left_channels, Index right_channels) {
    product.kind = plan->is_depthwise ? DEPTHWISE : product.kind;
    product.column_count = plan->is_depthwise ? call->group_count : right_channels;
    for (Index group = 0; group < (plan->is_depthwise ? 1 : call->group_count); group++) {
        compute_product(product);
        product.left += left_channels;
        product.right += right_channels;
        product.output += right_channels;
        product.bias = product.bias ? product.bias + right_channels : NULL;
    }
}

/* List the input frame's offset of each output pixel, and that of each row of the packed weight. */
INLINE Index list_input_offsets(const ConvolutionCall *call, const Convolution *plan,
                                int32_t *pixel_offsets, int32_t *tap_offsets) {
    const Frame *frame = &plan->inputs;
    list_offsets(pixel_offsets, 0, plan->chunk_size, frame->sample_stride, call->output_size[0],
                 call->stride[0] * frame->row_stride, call->output_size[1],
                 call->stride[1] * frame->pixel_stride);
    return list_offsets(tap_offsets, 0, call->kernel_size[0], call->dilation[0] * frame->row_stride,
                        call->kernel_size[1], call->dilation[1] * frame->pixel_stride,
                        plan->group_inputs, 1);
}

/* Visit the weight in PyTorch's order; packed_index is the value's index in the packed weight. */
#define FOR_EACH_WEIGHT(call, plan, packed_index, statement)                                       \
    for (Index output = 0, index = 0; output < (call)->output_channels; output++) {                \
        const Index group = output / (plan)->group_outputs;                                        \
        for (Index input = 0; input < (plan)->group_inputs; input++)                               \
            for (Index tap = 0; tap < (plan)->tap_count; tap++, index++) {                         \
                float *packed = (plan)->packed + (packed_index);                                   \
                statement;                                                                         \
            }                                                                                      \
        (void)group;                                                                               \
    }
#define FORWARD_INDEX(plan) ((tap * (plan)->group_inputs + input) * (plan)->output_stride + output)

FUNCTION void compute_convolution_output(const ConvolutionCall *call, const Convolution *plan) {
    const LayerTensors *tensors = &call->tensors;
    const Convolution sizes = *plan;
    FOR_EACH_WEIGHT(call, &sizes, FORWARD_INDEX(&sizes), *packed = tensors->weight[index]);
    Product product = {
        .row_offsets = plan->tables[0], .left_offsets = plan->tables[1],
        .output_offsets = plan->tables[2], .right_offsets = plan->tables[3],
        .left = plan->inputs.values, .right = plan->packed, .bias = tensors->bias,
    };
    product.term_count = list_input_offsets(call, plan, plan->tables[0], plan->tables[1]);
    list_offsets(plan->tables[2], 0, 1, 0, 1, 0, plan->chunk_size * plan->pixel_count, call->output_channels);
    list_offsets(plan->tables[3], 0, 1, 0, 1, 0, product.term_count, plan->output_stride);
    if (can_pair_channels(call, call->input_channels, call->output_channels)) {
        product.kind = PAIRED_TERMS;
        transpose_pairs(plan->packed, product.term_count);
    }
    for (Index first = 0; first < tensors->sample_count; first += plan->chunk_size) {
        const Index count = get_minimum(plan->chunk_size, tensors->sample_count - first);
        fill_frame(&plan->inputs, tensors->inputs + first, count);
        product.row_count = count * plan->pixel_count;
        product.output = tensors->output + first * plan->pixel_count * call->output_channels;
        multiply_groups(call, plan, product, plan->group_inputs, plan->group_outputs);
    }
}

/* The packed weight's rows are the product's rows, and the pixels are its terms. */
FUNCTION void compute_convolution_parameter_gradients(const ConvolutionCall *call,
                                                      const Convolution *plan) {
    const LayerTensors *tensors = &call->tensors;
    const Frame *gradients = &plan->gradients;
    Product product = {
        .left_offsets = plan->tables[0], .row_offsets = plan->tables[1],
        .right_offsets = plan->tables[2], .output_offsets = plan->tables[3],
        .left = plan->inputs.values, .right = gradients->values, .output = plan->packed,
        .adds_to_output = true,
        .kind = can_pair_channels(call, call->input_channels, call->output_channels) ? PAIRED_ROWS : DENSE,
    };
    product.row_count = list_input_offsets(call, plan, plan->tables[0], plan->tables[1]);
    list_offsets(plan->tables[2], get_frame_origin(gradients), plan->chunk_size,
                 gradients->sample_stride, call->output_size[0], gradients->row_stride,
                 call->output_size[1], gradients->pixel_stride);
    list_offsets(plan->tables[3], 0, 1, 0, 1, 0, product.row_count, plan->output_stride);
    if (tensors->bias_gradient)
        memset(tensors->bias_gradient, 0, 4 * call->output_channels);
    for (Index first = 0; first < tensors->sample_count; first += plan->chunk_size) {
        const Index count = get_minimum(plan->chunk_size, tensors->sample_count - first);
        fill_frame(gradients, tensors->output_gradients + first, count);
        product.term_count = count * plan->pixel_count;
        if (tensors->weight_gradient) {
            fill_frame(&plan->inputs, tensors->inputs + first, count);
            multiply_groups(call, plan, product, plan->group_inputs, plan->group_outputs);
        }
        for (Index channel = 0; tensors->bias_gradient && channel < call->output_channels; channel += LANE_COUNT) {
            const Index lane_count = get_minimum(LANE_COUNT, call->output_channels - channel);
            Vector sum = ZERO;
            for (Index term = 0; term < product.term_count; term++)
                sum += load_lanes(product.right + product.right_offsets[term] + channel, LANE_COUNT);
            Value *total = tensors->bias_gradient + channel;
            store_lanes(total, load_lanes(total, lane_count) + sum, lane_count);
        }
    }
    if (product.kind == PAIRED_ROWS)
        transpose_pairs(plan->packed, product.row_count);
    const Convolution sizes = *plan;
    if (tensors->weight_gradient)
        FOR_EACH_WEIGHT(call, &sizes, FORWARD_INDEX(&sizes), tensors->weight_gradient[index] = *packed);
}

/* Describe the input pixels whose indices are first[] modulo the stride, which share their taps.
 * Their tables start at those of product. row_count is that of one sample. */
INLINE void plan_input_phase(const ConvolutionCall *call, const Convolution *plan, const Index *first,
                             Product *product) {
    const Frame *frame = &plan->gradients;
    const Index *size = call->input_size, *stride = call->stride, channel_count = call->input_channels;
    Index counts[2], shifted[2];
    for (int axis = 0; axis < 2; axis++) {
        counts[axis] = (size[axis] - first[axis] + stride[axis] - 1) / stride[axis];
        shifted[axis] = first[axis] + call->padding[axis];
    }
    product->row_count = counts[0] * counts[1];
    list_offsets((int32_t *)product->row_offsets, get_frame_origin(frame), plan->chunk_size,
                 frame->sample_stride, counts[0], frame->row_stride, counts[1], frame->pixel_stride);
    list_offsets((int32_t *)product->output_offsets, (first[0] * size[1] + first[1]) * channel_count,
                 plan->chunk_size, size[0] * size[1] * channel_count, counts[0],
                 stride[0] * size[1] * channel_count, counts[1], stride[1] * channel_count);
    product->term_count = 0;
    for (Index tap = 0; tap < plan->tap_count; tap++) {
        const Index row = shifted[0] - tap / call->kernel_size[1] * call->dilation[0];
        const Index column = shifted[1] - tap % call->kernel_size[1] * call->dilation[1];
        if (row % stride[0] || column % stride[1])
            continue;
        list_offsets((int32_t *)product->left_offsets + product->term_count,
                     row / stride[0] * frame->row_stride + column / stride[1] * frame->pixel_stride,
                     1, 0, 1, 0, plan->group_outputs, 1);
        product->term_count += list_offsets((int32_t *)product->right_offsets + product->term_count,
                                            tap * plan->group_outputs * plan->input_stride, 1, 0, 1,
                                            0, plan->group_outputs, plan->input_stride);
    }
}

FUNCTION bool compute_convolution_input_gradient(const ConvolutionCall *call, const Convolution *plan) {
    const LayerTensors *tensors = &call->tensors;
    const Convolution sizes = *plan;
    FOR_EACH_WEIGHT(call, &sizes,
                    ((tap - group) * sizes.group_outputs + output) * sizes.input_stride +
                        group * sizes.group_inputs + input,
                    *packed = tensors->weight[index]);
    const bool is_paired = can_pair_channels(call, call->output_channels, call->input_channels);
    if (is_paired)
        transpose_pairs(plan->packed, plan->tap_count * call->output_channels);
    const Index column_count = get_minimum(call->stride[1], call->input_size[1]);
    const Index phase_count = get_minimum(call->stride[0], call->input_size[0]) * column_count;
    Product *phases = malloc(phase_count * sizeof(Product));
    if (!phases)
        return false;
    for (Index phase = 0, row_count = 0, term_count = 0; phase < phase_count; phase++) {
        phases[phase] = (Product){
            .row_offsets = plan->tables[0] + row_count, .output_offsets = plan->tables[1] + row_count,
            .left_offsets = plan->tables[2] + term_count, .right_offsets = plan->tables[3] + term_count,
            .left = plan->gradients.values, .right = plan->packed, .kind = is_paired ? PAIRED_TERMS : DENSE,
        };
        plan_input_phase(call, plan, (Index[]){phase / column_count, phase % column_count}, phases + phase);
        row_count += plan->chunk_size * phases[phase].row_count;
        term_count += phases[phase].term_count;
    }
    const Index sample_length = call->input_size[0] * call->input_size[1] * call->input_channels;
    for (Index first = 0; first < tensors->sample_count; first += plan->chunk_size) {
        const Index count = get_minimum(plan->chunk_size, tensors->sample_count - first);
        fill_frame(&plan->gradients, tensors->output_gradients + first, count);
        for (Index phase = 0; phase < phase_count; phase++) {
            Product product = phases[phase];
            product.row_count *= count;
            product.output = tensors->input_gradient + first * sample_length;
            multiply_groups(call, plan, product, plan->group_outputs, plan->group_inputs);
        }
    }
    free(phases);
    return true;
}

FUNCTION bool run_convolution(const ConvolutionCall *call) {
    const LayerTensors *tensors = &call->tensors;
    Convolution plan;
    if (!prepare_convolution(call, &plan))
        return false;
    if (tensors->output)
        compute_convolution_output(call, &plan);
    if (tensors->weight_gradient || tensors->bias_gradient)
        compute_convolution_parameter_gradients(call, &plan);
    return !tensors->input_gradient || compute_convolution_input_gradient(call, &plan);
}
