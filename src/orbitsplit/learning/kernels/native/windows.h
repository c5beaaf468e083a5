/* Maximum pooling over any windows. No indices are stored: the backward pass finds them again. */

/* Operands: the result, the input, the output's gradient in a backward pass, and a table of
 * window_size offsets into a clip for each window. Unless adds_to_result, a backward pass requires
 * that each pixel is in exactly one window. */
typedef struct {
    Index clip_count, input_length, window_count, window_size, channel_count, adds_to_result;
} WindowParameters;

INLINE void scan_windows(Value *const *operands, const WindowParameters call, PrefetchQueue *queue,
                         const Index window_size, const bool is_backward) {
    Value *result = operands[0];
    const Value *input = operands[1], *gradients = operands[2];
    Index pooled = 0;
    for (Index clip = 0; clip < call.clip_count; clip++) {
        const Integer *offsets = (const Integer *)operands[3];
        for (Index window = 0; window < call.window_count; window++, offsets += window_size)
            for (Index channel = 0; channel < call.channel_count; channel += LANE_COUNT) {
                const Index lane_count = get_minimum(LANE_COUNT, call.channel_count - channel);
                const Index origin = clip * call.input_length + channel;
                Vector maximum = load_lanes(input + origin + offsets[0], lane_count);
                for (Index index = 1; index < window_size; index++) {
                    const Vector x = load_lanes(input + origin + offsets[index], lane_count);
                    /* get_maximum returns its second argument if either is NaN. */
                    maximum = blend(is_at_most(x, x), get_maximum(x, maximum), x);
                }
                if (!is_backward)
                    store_lanes(result + pooled, maximum, lane_count);
                /* As in PyTorch, the first of equal maxima gets the gradient. */
                Vector gradient = is_backward ? load_lanes(gradients + pooled, lane_count) : ZERO;
                for (Index index = 0; is_backward && index < window_size; index++) {
                    const Index offset = origin + offsets[index];
                    const Predicate is_less =
                        is_greater(maximum, load_lanes(input + offset, lane_count));
                    Vector term = blend(is_less, ZERO, gradient);
                    gradient = blend(is_less, gradient, ZERO);
                    if (call.adds_to_result)
                        term += load_lanes(result + offset, lane_count);
                    store_lanes(result + offset, term, lane_count);
                }
                pooled += lane_count;
            }
    }
}

FUNCTION void select_maxima(Value *const *operands, const void *parameters, PrefetchQueue *queue) {
    const WindowParameters *call = parameters;
    if (call->window_size == 4)
        operands[2] ? scan_windows(operands, *call, queue, 4, true)
                    : scan_windows(operands, *call, queue, 4, false);
    else
        operands[2] ? scan_windows(operands, *call, queue, call->window_size, true)
                    : scan_windows(operands, *call, queue, call->window_size, false);
}
