/* The statistics of batch and group normalization. map_values applies their coefficients.
 *
 * A segment is the rows that share their statistics: those of one clip, or of the whole batch. A
 * row has width values, which are one or more pixels of channel_count channels. Each segment has
 *
 *     sums         2 x width float64 values
 *     statistics   the rows SCALE, SHIFT, MEAN and INVERSE_DEVIATION
 *     corrections  the slope and the offset, in the input, of the statistics' part of its gradient
 */

enum { SCALE, SHIFT, MEAN, INVERSE_DEVIATION, STATISTIC_COUNT };

typedef struct {
    Index segment_count, row_count, width, channel_count, group_size;
} MomentParameters;

typedef double Sum __attribute__((may_alias));
typedef double WideVector __attribute__((vector_size(8 * LANE_COUNT), may_alias, aligned(8)));

INLINE void add_to_sums(Sum *sums, const WideVector *values, Index lane_count) {
    if (lane_count == LANE_COUNT)
        *(WideVector *)sums += *values;
    else
        for (Index lane = 0; lane < lane_count; lane++)
            sums[lane] += (*values)[lane];
}

#define WIDEN(values) __builtin_convertvector(values, WideVector)

/* Add the sums of x and x * x or, with gradients g, of g and g * (x - mean). */
INLINE void sum_block(Sum *sums, const Value *inputs, const Value *gradients, const Value *means,
                      Index row_count, Index width, Index lane_count, const bool is_backward) {
    /* The float32 sums are of the differences from a pivot, since the mean may dwarf the deviation.
     */
    const Vector pivot = load_lanes(is_backward ? means : inputs, lane_count);
    Vector first[2] = {ZERO, ZERO}, second[2] = {ZERO, ZERO};
    for (Index row = 0; row < row_count; row += 2)
        FOR_UNROLLED(half, 2) {
            if (half && row + 1 == row_count)
                break;
            const Index offset = (row + half) * width;
            const Vector difference = load_lanes(inputs + offset, lane_count) - pivot;
            const Vector factor =
                is_backward ? load_lanes(gradients + offset, lane_count) : difference;
            first[half] += factor;
            second[half] = multiply_add(factor, difference, second[half]);
        }
    WideVector total = WIDEN(first[0] + first[1]), product_total = WIDEN(second[0] + second[1]);
    if (!is_backward) {
        const WideVector shifted_total = total + (double)row_count * WIDEN(pivot);
        product_total += WIDEN(pivot) * (total + shifted_total);
        total = shifted_total;
    }
    add_to_sums(sums, &total, lane_count);
    add_to_sums(sums + width, &product_total, lane_count);
}

/* Operands: sums, the input and, in a backward pass, the output's gradient and statistics. */
FUNCTION void sum_moments(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const MomentParameters call = *(const MomentParameters *)parameters;
    for (Index segment = 0; segment < call.segment_count; segment++)
        for (Index row = 0; row < call.row_count; row += SUM_BLOCK_ROW_COUNT)
            for (Index column = 0; column < call.width; column += LANE_COUNT) {
                const Index lane_count = get_minimum(LANE_COUNT, call.width - column);
                const Index row_count = get_minimum(SUM_BLOCK_ROW_COUNT, call.row_count - row);
                const Index offset = (segment * call.row_count + row) * call.width + column;
                Sum *sums = (Sum *)operands[0] + 2 * segment * call.width + column;
                advance_prefetch(queue, 3 * row_count);
                if (operands[2])
                    sum_block(sums, operands[1] + offset, operands[2] + offset,
                              operands[3] + (STATISTIC_COUNT * segment + MEAN) * call.width +
                                  column,
                              row_count, call.width, lane_count, true);
                else
                    sum_block(sums, operands[1] + offset, NULL, NULL, row_count, call.width,
                              lane_count, false);
            }
}

INLINE double fold_channel(const MomentParameters *call, const Sum *sums, Index channel) {
    double total = 0;
    for (Index column = channel; column < call->width; column += call->channel_count)
        total += sums[column];
    return total;
}

INLINE void fill_channel(const MomentParameters *call, Value *row, Index channel, float value) {
    for (Index column = channel; column < call->width; column += call->channel_count)
        row[column] = value;
}

INLINE double count_group_values(const MomentParameters *call) {
    return (double)call->row_count * (call->width / call->channel_count) * call->group_size;
}

/* Operands: statistics, sums, then the optional weight, bias, running mean and running variance,
 * and the constants epsilon and momentum. */
FUNCTION void finish_moments(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const MomentParameters local = *(const MomentParameters *)parameters, *call = &local;
    const Value *weight = operands[2], *bias = operands[3];
    Value *running_mean = operands[4], *running_variance = operands[5];
    const double epsilon = operands[6][0], momentum = operands[6][1];
    const double count = count_group_values(call), inverse_count = 1 / count;
    const double unbiased_factor = count / (count - 1);
    const Index width = call->width;
    for (Index segment = 0; segment < call->segment_count; segment++) {
        Value *statistics = operands[0] + STATISTIC_COUNT * segment * width;
        const Sum *sums = (const Sum *)operands[1] + 2 * segment * width;
        for (Index start = 0; start < call->channel_count; start += call->group_size) {
            double mean = 0, variance = 0;
            for (Index channel = start; channel < start + call->group_size; channel++) {
                mean += fold_channel(call, sums, channel) * inverse_count;
                variance += fold_channel(call, sums + width, channel) * inverse_count;
            }
            variance -= mean * mean;
            variance = variance < 0 ? 0 : variance;
            const float inverse_deviation = 1 / __builtin_sqrt(variance + epsilon);
            for (Index channel = start; channel < start + call->group_size; channel++) {
                const float scale = inverse_deviation * (weight ? weight[channel] : 1);
                const float shift = (bias ? bias[channel] : 0) - mean * scale;
                const float values[STATISTIC_COUNT] = {scale, shift, mean, inverse_deviation};
                FOR_UNROLLED(row, STATISTIC_COUNT)
                    fill_channel(call, statistics + row * width, channel, values[row]);
            }
            if (running_mean) {
                running_mean[start] += momentum * (mean - running_mean[start]);
                running_variance[start] +=
                    momentum * (variance * unbiased_factor - running_variance[start]);
            }
        }
    }
}

/* Operands: corrections, sums, statistics, and the optional gradients of the weight and of the
 * bias, to which it adds. */
FUNCTION void finish_moment_gradients(Value *const *operands, const void *parameters,
                                      PrefetchQueue *queue) {
    const MomentParameters local = *(const MomentParameters *)parameters, *call = &local;
    Value *weight_gradient = operands[3], *bias_gradient = operands[4];
    const double inverse_count = 1 / count_group_values(call);
    const Index width = call->width;
    for (Index segment = 0; segment < call->segment_count; segment++) {
        Value *corrections = operands[0] + 2 * segment * width;
        const Sum *sums = (const Sum *)operands[1] + 2 * segment * width;
        const Value *statistics = operands[2] + STATISTIC_COUNT * segment * width;
        for (Index start = 0; start < call->channel_count; start += call->group_size) {
            const double inverse_deviation = statistics[INVERSE_DEVIATION * width + start];
            double offset = 0, slope = 0;
            for (Index channel = start; channel < start + call->group_size; channel++) {
                const double total = fold_channel(call, sums, channel);
                const double product =
                    fold_channel(call, sums + width, channel) * inverse_deviation;
                if (bias_gradient)
                    bias_gradient[channel] += total;
                if (weight_gradient)
                    weight_gradient[channel] += product;
                offset -= statistics[SCALE * width + channel] * total * inverse_count;
                slope -= statistics[SCALE * width + channel] * product * inverse_count;
            }
            slope *= inverse_deviation;
            offset -= slope * statistics[MEAN * width + start];
            for (Index channel = start; channel < start + call->group_size; channel++) {
                fill_channel(call, corrections, channel, slope);
                fill_channel(call, corrections + width, channel, offset);
            }
        }
    }
}
