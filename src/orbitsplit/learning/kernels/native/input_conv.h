/* A model's first convolution, of any size, stride and padding, with an optional ReLU.
 *
 * Its input has few channels and needs no gradient. Both passes have one lane per output channel,
 * and broadcast the padded image's value at pixel_offsets[pixel] + tap_offsets[tap]. */

/* The accumulators of the forward pass, and of the backward pass. */
enum { PIXEL_BLOCK_SIZE = 8, TAP_BLOCK_SIZE = 9 };

typedef struct {
    Index pixel_count, tap_count, row_length;
    float *padded;
    Index *pixel_offsets, *tap_offsets;
    Vector *filters;   /* [slice][tap]: the weight or its gradient, with the bias as the last tap. */
    Vector *gradients; /* [pixel], of one slice of one sample. */
} InputConvPlan;

FUNCTION bool create_input_conv_plan(const InputConvCall *call, InputConvPlan *plan) {
    const Index input_channels = call->input_channels, size = call->kernel_size;
    plan->pixel_count = call->output_height * call->output_width;
    plan->tap_count = input_channels * size * size;
    plan->row_length = (call->width + 2 * call->padding) * input_channels;
    enum { PADDED, FILTERS, GRADIENTS, PIXEL_OFFSETS, TAP_OFFSETS, REGION_COUNT };
    const Index byte_counts[REGION_COUNT] = {
        [PADDED] = 4 * (call->height + 2 * call->padding) * plan->row_length,
        [FILTERS] = count_slices(call->output_channels) * (plan->tap_count + 1) * VECTOR_BYTES,
        [GRADIENTS] = plan->pixel_count * VECTOR_BYTES,
        [PIXEL_OFFSETS] = plan->pixel_count * (Index)sizeof(Index),
        [TAP_OFFSETS] = plan->tap_count * (Index)sizeof(Index),
    };
    void *regions[REGION_COUNT];
    if (!reserve_scratch(REGION_COUNT, byte_counts, regions))
        return false;
    plan->padded = memset(regions[PADDED], 0, byte_counts[PADDED]);
    plan->filters = memset(regions[FILTERS], 0, byte_counts[FILTERS]);
    plan->gradients = regions[GRADIENTS];
    Index *offset = plan->pixel_offsets = regions[PIXEL_OFFSETS];
    for (Index row = 0; row < call->output_height; row++)
        for (Index column = 0; column < call->output_width; column++)
            *offset++ = call->stride * (row * plan->row_length + column * input_channels);
    offset = plan->tap_offsets = regions[TAP_OFFSETS];
    for (Index channel = 0; channel < input_channels; channel++)
        for (Index row = 0; row < size; row++)
            for (Index column = 0; column < size; column++)
                *offset++ = row * plan->row_length + column * input_channels + channel;
    return true;
}

INLINE void load_input_sample(const InputConvCall *call, const InputConvPlan *plan, Index sample) {
    const Index length = call->width * call->input_channels;
    float *interior = plan->padded + call->padding * (plan->row_length + call->input_channels);
    for (Index row = 0; row < call->height; row++)
        memcpy(interior + row * plan->row_length, call->inputs[sample] + row * length, 4 * length);
}

/* Compute one slice of one sample. A block that exceeds the image repeats its last pixel. */
FUNCTION void convolve_input_slice(const InputConvCall *call, const InputConvPlan *plan,
                                   const Vector *filters, Value *output, Index lane_count) {
    const InputConvPlan local = *plan;
    const Index output_channels = call->output_channels;
    const bool has_relu = call->has_relu;
    for (Index first_pixel = 0; first_pixel < local.pixel_count; first_pixel += PIXEL_BLOCK_SIZE) {
        const float *patches[PIXEL_BLOCK_SIZE];
        Vector sums[PIXEL_BLOCK_SIZE];
        FOR_UNROLLED(index, PIXEL_BLOCK_SIZE) {
            Index pixel = get_minimum(first_pixel + index, local.pixel_count - 1);
            patches[index] = local.padded + local.pixel_offsets[pixel];
            PIN_POINTER(patches[index]);
            sums[index] = filters[local.tap_count];
        }
        for (Index tap = 0; tap < local.tap_count; tap++)
            FOR_UNROLLED(index, PIXEL_BLOCK_SIZE)
                sums[index] = multiply_add(broadcast(patches[index][local.tap_offsets[tap]]),
                                           filters[tap], sums[index]);
        FOR_UNROLLED(index, PIXEL_BLOCK_SIZE) {
            Vector sum = sums[index];
            if (first_pixel + index < local.pixel_count)
                store_lanes(output + (first_pixel + index) * output_channels,
                            has_relu ? blend(is_at_most(sum, ZERO), ZERO, sum) : sum, lane_count);
        }
    }
}

FUNCTION bool forward_input_conv(const InputConvCall *call) {
    InputConvPlan plan;
    if (!create_input_conv_plan(call, &plan))
        return false;
    const Index output_channels = call->output_channels, tap_count = plan.tap_count;
    for (Index slice = 0; slice < count_slices(output_channels); slice++) {
        const Index lane_count = count_lanes(output_channels, slice);
        Vector *filters = plan.filters + slice * (tap_count + 1);
        transpose_matrix(call->weight + slice * LANE_COUNT * tap_count, tap_count, lane_count,
                         tap_count, (Value *)filters, LANE_COUNT);
        if (call->bias)
            filters[tap_count] = load_lanes(call->bias + slice * LANE_COUNT, lane_count);
    }
    for (Index sample = 0; sample < call->sample_count; sample++) {
        load_input_sample(call, &plan, sample);
        Value *output = call->output + sample * plan.pixel_count * output_channels;
        for (Index slice = 0; slice < count_slices(output_channels); slice++)
            convolve_input_slice(call, &plan, plan.filters + slice * (tap_count + 1),
                                 output + slice * LANE_COUNT, count_lanes(output_channels, slice));
    }
    return true;
}

/* Add plan->gradients to one slice's sums. A block that exceeds the filter repeats its last tap. */
FUNCTION void accumulate_input_slice(const InputConvPlan *plan, Vector *filter_sums) {
    const InputConvPlan local = *plan;
    for (Index first_tap = 0; first_tap < local.tap_count; first_tap += TAP_BLOCK_SIZE) {
        const float *planes[TAP_BLOCK_SIZE];
        Vector sums[TAP_BLOCK_SIZE];
        FOR_UNROLLED(index, TAP_BLOCK_SIZE) {
            Index tap = get_minimum(first_tap + index, local.tap_count - 1);
            planes[index] = local.padded + local.tap_offsets[tap];
            PIN_POINTER(planes[index]);
            sums[index] = ZERO;
        }
        for (Index pixel = 0; pixel < local.pixel_count; pixel++)
            FOR_UNROLLED(index, TAP_BLOCK_SIZE)
                sums[index] = multiply_add(broadcast(planes[index][local.pixel_offsets[pixel]]),
                                           local.gradients[pixel], sums[index]);
        FOR_UNROLLED(index, TAP_BLOCK_SIZE)
            if (first_tap + index < local.tap_count)
                filter_sums[first_tap + index] += sums[index];
    }
}

FUNCTION bool backward_input_conv(const InputConvCall *call) {
    InputConvPlan plan;
    if (!create_input_conv_plan(call, &plan))
        return false;
    const Index output_channels = call->output_channels, tap_count = plan.tap_count;
    for (Index sample = 0; sample < call->sample_count; sample++) {
        load_input_sample(call, &plan, sample);
        const Value *output = call->output + sample * plan.pixel_count * output_channels;
        for (Index slice = 0; slice < count_slices(output_channels); slice++) {
            const Index lane_count = count_lanes(output_channels, slice);
            Vector *filter_sums = plan.filters + slice * (tap_count + 1), bias_sum = ZERO;
            for (Index pixel = 0; pixel < plan.pixel_count; pixel++) {
                const Index offset = pixel * output_channels + slice * LANE_COUNT;
                Vector gradient = load_lanes(call->output_gradients[sample] + offset, lane_count);
                if (call->has_relu)
                    gradient = blend(is_at_most(load_lanes(output + offset, lane_count), ZERO),
                                     ZERO, gradient);
                bias_sum += plan.gradients[pixel] = gradient;
            }
            filter_sums[tap_count] += bias_sum;
            accumulate_input_slice(&plan, filter_sums);
        }
    }
    for (Index slice = 0; slice < count_slices(output_channels); slice++) {
        const Index lane_count = count_lanes(output_channels, slice);
        const Vector *filter_sums = plan.filters + slice * (tap_count + 1);
        transpose_matrix((const Value *)filter_sums, LANE_COUNT, tap_count, lane_count,
                         call->weight_gradient + slice * LANE_COUNT * tap_count, tap_count);
        if (call->bias_gradient)
            store_lanes(call->bias_gradient + slice * LANE_COUNT, filter_sums[tap_count],
                        lane_count);
    }
    return true;
}
