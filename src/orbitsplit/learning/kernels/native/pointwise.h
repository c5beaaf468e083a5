/* A normalization and an activation function, each optional, as one operation. The
 * backward pass recomputes the activation's argument, so no intermediate tensor is stored.
 *
 * A segment is the samples that share their statistics: one sample, or the whole batch. */

enum { BLOCK_PIXEL_COUNT = 32 };

/* One entry per channel, padded to whole vectors. */
typedef struct {
    float *mean, *scale, *shift, *slope, *offset;
    double *first_sums, *second_sums;
} Channels;

typedef double WideVector __attribute__((vector_size(8 * LANE_COUNT), may_alias, aligned(8)));

INLINE void add_to_sums(double *sums, Vector values) {
    *(WideVector *)sums += __builtin_convertvector(values, WideVector);
}

/* Visit blocks of pixels, one vector of channels at a time: a block stays in the cache, and its
 * float32 sums are short. Its values are at start, start + channel_count, ... before stop. */
#define FOR_EACH_BLOCK(call, first_sample, stop_sample)                                            \
    for (Index sample = (first_sample), width = (call)->channel_count,                             \
               length = (call)->pixel_count * width; sample < (stop_sample); sample++)             \
        for (Index base = 0, stop; stop = get_minimum(base + BLOCK_PIXEL_COUNT * width, length),   \
                   base < length; base = stop)                                                     \
            for (Index channel = 0, lane_count, start; start = base + channel,                     \
                       lane_count = get_minimum(LANE_COUNT, width - channel), channel < width;     \
                 channel += LANE_COUNT)

#define LOAD_CHANNELS(values) load_lanes((values) + channel, LANE_COUNT)

/* Write a segment's statistics, and update the running ones. */
FUNCTION void measure_segment(const PointwiseCall *call, const Channels *channels, Index first,
                              Index count, Value *statistics) {
    /* The sums are of the differences from the first pixel, since the mean may dwarf the deviation. */
    const Value *pivots = call->tensors.inputs[first];
    FOR_EACH_BLOCK(call, first, first + count) {
        const Value *input = call->tensors.inputs[sample];
        const Vector pivot = load_lanes(pivots + channel, lane_count);
        Vector sum = ZERO, square_sum = ZERO;
        for (Index index = start; index < stop; index += width) {
            const Vector difference = load_lanes(input + index, lane_count) - pivot;
            sum += difference;
            square_sum = multiply_add(difference, difference, square_sum);
        }
        add_to_sums(channels->first_sums + channel, sum);
        add_to_sums(channels->second_sums + channel, square_sum);
    }
    const double row_count = count * call->pixel_count, value_count = row_count * call->group_size;
    for (Index start = 0; start < call->channel_count; start += call->group_size) {
        const Index stop = start + call->group_size;
        double mean = 0, variance = 0;
        for (Index channel = start; channel < stop; channel++)
            mean += channels->first_sums[channel] + row_count * pivots[channel];
        mean /= value_count;
        for (Index channel = start; channel < stop; channel++) {
            const double shift = pivots[channel] - mean;
            variance += channels->second_sums[channel] +
                        shift * (2 * channels->first_sums[channel] + row_count * shift);
        }
        variance = variance < 0 ? 0 : variance / value_count;
        const float inverse_deviation = 1 / __builtin_sqrt(variance + call->epsilon);
        for (Index channel = start; channel < stop; channel++) {
            statistics[channel] = mean;
            statistics[call->channel_count + channel] = inverse_deviation;
        }
        if (call->running_mean) {
            const double unbiased = variance * value_count / (value_count - 1);
            call->running_mean[start] += call->momentum * (mean - call->running_mean[start]);
            call->running_variance[start] += call->momentum * (unbiased - call->running_variance[start]);
        }
    }
}

/* Write the output or, in a backward pass, the gradient of the activation's argument and its sums. */
INLINE void activate_segment(const PointwiseCall *call, const Channels *channels, Index first,
                             Index count, Value *results, const int activation, const bool is_backward) {
    const float constants[2] = {call->constants[0], call->constants[1]};
    FOR_EACH_BLOCK(call, first, first + count) {
        const Value *input = call->tensors.inputs[sample];
        const Value *gradient = is_backward ? call->tensors.output_gradients[sample] : NULL;
        Value *result = results + sample * length;
        const Vector mean = LOAD_CHANNELS(channels->mean), scale = LOAD_CHANNELS(channels->scale);
        const Vector shift = LOAD_CHANNELS(channels->shift);
        Vector sum = ZERO, product_sum = ZERO;
        for (Index index = start; index < stop; index += width) {
            const Vector centered = load_lanes(input + index, lane_count) - mean;
            const Vector x = multiply_add(centered, scale, shift);
            const Vector value = is_backward ? compute_activation_gradient(activation, constants, x,
                                                                           load_lanes(gradient + index, lane_count))
                                             : compute_activation(activation, constants, x).value;
            store_lanes(result + index, value, lane_count);
            sum += value;
            product_sum = multiply_add(value, centered, product_sum);
        }
        if (is_backward) {
            add_to_sums(channels->first_sums + channel, sum);
            add_to_sums(channels->second_sums + channel, product_sum);
        }
    }
}

FUNCTION void dispatch_activation(const PointwiseCall *call, const Channels *channels, Index first,
                                  Index count, Value *results) {
#define CASE(activation)                                                                           \
    case activation:                                                                               \
        if (call->tensors.output_gradients)                                                        \
            activate_segment(call, channels, first, count, results, activation, true);             \
        else                                                                                       \
            activate_segment(call, channels, first, count, results, activation, false);            \
        break;
    switch (call->activation) {
        CASE(IDENTITY) CASE(CLAMP) CASE(LEAKY_RELU) CASE(SIGMOID) CASE(TANH) CASE(SILU) CASE(GELU)
        CASE(GELU_TANH) CASE(ELU) CASE(MISH) CASE(HARDSIGMOID) CASE(HARDSWISH)
    }
#undef CASE
}

/* Add a segment's parameter gradients, and turn the gradient of the activation's argument into the
 * input's. */
FUNCTION void propagate_normalization(const PointwiseCall *call, const Channels *channels, Index first,
                                      Index count, const Value *inverse_deviations,
                                      const Value *gradients) {
    const LayerTensors *tensors = &call->tensors;
    const double value_count = count * call->pixel_count * call->group_size;
    for (Index start = 0; start < call->channel_count; start += call->group_size) {
        const double inverse_deviation = inverse_deviations[start];
        double offset = 0, slope = 0;
        for (Index channel = start; channel < start + call->group_size; channel++) {
            if (tensors->bias_gradient)
                tensors->bias_gradient[channel] += channels->first_sums[channel];
            if (tensors->weight_gradient)
                tensors->weight_gradient[channel] += channels->second_sums[channel] * inverse_deviation;
            offset -= channels->scale[channel] * channels->first_sums[channel];
            slope -= channels->scale[channel] * channels->second_sums[channel];
        }
        const double factor = call->normalization == RUNNING_STATISTICS ? 0 : 1 / value_count;
        for (Index channel = start; channel < start + call->group_size; channel++) {
            channels->offset[channel] = offset * factor;
            channels->slope[channel] = slope * factor * inverse_deviation * inverse_deviation;
        }
    }
    FOR_EACH_BLOCK(call, first, first + count) {
        const Value *input = tensors->inputs[sample], *gradient = gradients + sample * length;
        Value *result = tensors->input_gradient + sample * length;
        const Vector mean = LOAD_CHANNELS(channels->mean), scale = LOAD_CHANNELS(channels->scale);
        const Vector slope = LOAD_CHANNELS(channels->slope), offset = LOAD_CHANNELS(channels->offset);
        for (Index index = start; index < stop; index += width) {
            const Vector correction = multiply_add(load_lanes(input + index, lane_count) - mean, slope, offset);
            store_lanes(result + index,
                        multiply_add(load_lanes(gradient + index, lane_count), scale, correction), lane_count);
        }
    }
}

/* A backward pass requires input_gradient. */
FUNCTION bool run_pointwise(const PointwiseCall *call) {
    const LayerTensors *tensors = &call->tensors;
    const Index width = call->channel_count, bytes = 4 * pad_to_vectors(width);
    const Index byte_counts[] = {bytes, bytes, bytes, bytes, bytes, 2 * bytes, 2 * bytes};
    void *regions[7];
    if (!reserve_scratch(7, byte_counts, regions))
        return false;
    for (int region = 0; region < 7; region++)
        memset(regions[region], 0, byte_counts[region]);
    const Channels channels = {regions[0], regions[1], regions[2], regions[3], regions[4], regions[5], regions[6]};
    if (tensors->weight_gradient)
        memset(tensors->weight_gradient, 0, 4 * width);
    if (tensors->bias_gradient)
        memset(tensors->bias_gradient, 0, 4 * width);
    const bool is_backward = tensors->output_gradients, is_normalized = call->normalization != NO_STATISTICS;
    const Index count = call->normalization == SAMPLE_STATISTICS ? 1 : tensors->sample_count;
    Value *results = is_backward ? tensors->input_gradient : tensors->output;
    for (Index first = 0; first < tensors->sample_count; first += count) {
        Value *statistics = call->statistics + 2 * first * width;
        memset(channels.first_sums, 0, 2 * bytes);
        memset(channels.second_sums, 0, 2 * bytes);
        if (!is_backward && call->normalization == RUNNING_STATISTICS)
            for (Index channel = 0; channel < width; channel++) {
                statistics[channel] = call->running_mean[channel];
                statistics[width + channel] = 1 / __builtin_sqrt(call->running_variance[channel] + call->epsilon);
            }
        else if (!is_backward && is_normalized)
            measure_segment(call, &channels, first, count, statistics);
        for (Index channel = 0; channel < width; channel++) {
            channels.mean[channel] = is_normalized ? statistics[channel] : 0;
            channels.scale[channel] = (is_normalized ? statistics[width + channel] : 1) *
                                      (tensors->weight ? tensors->weight[channel] : 1);
            channels.shift[channel] = tensors->bias ? tensors->bias[channel] : 0;
        }
        dispatch_activation(call, &channels, first, count, results);
        if (is_backward && is_normalized)
            propagate_normalization(call, &channels, first, count, statistics + width, results);
    }
    return true;
}
