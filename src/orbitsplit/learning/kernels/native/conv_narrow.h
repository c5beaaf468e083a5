/* Convolution of few input channels, with Winograd's F(2, 3) along columns.
 *
 * The four input rows a, b, c, d of a row of windows become four lines, and the filter's rows p, q,
 * r become four rows of taps. Each line is convolved with its taps along the row:
 *
 *     sum        = (b + c) * (p + q + r) / 2       top    = sum + difference + (a - c) * p
 *     difference = (c - b) * (p - q + r) / 2       bottom = sum - difference + (d - b) * r
 *
 * That is 24 multiplications per window and input channel instead of 36. */

enum { SUM_LINE, DIFFERENCE_LINE, TOP_LINE, BOTTOM_LINE, LINE_COUNT };
enum { NARROW_TAP_COUNT = 3 * LINE_COUNT };

/* A line has one pixel of zeros at the left, and three at the right. */
INLINE Index get_line_length(const ConvCall *call) {
    return (call->width + 4) * call->input_channels;
}

INLINE void transform_rows(const ConvCall *call, const Value *image, const Value *zero_row,
                           float *lines) {
    const Index row_length = get_row_length(call), line_length = get_line_length(call);
    lines += call->input_channels;
    for (Index top = 0; top + 1 < call->height; top += 2, lines += LINE_COUNT * line_length) {
        const Value *rows[4];
        FOR_UNROLLED(row, 4)
            rows[row] = get_row(call, image, top - 1 + row, zero_row);
        for (Index offset = 0; offset < row_length; offset += LANE_COUNT) {
            const Index lane_count = get_minimum(LANE_COUNT, row_length - offset);
            Vector values[4];
            FOR_UNROLLED(row, 4)
                values[row] = load_lanes(rows[row] + offset, lane_count);
            const Vector results[LINE_COUNT] = {values[1] + values[2], values[2] - values[1],
                                                values[0] - values[2], values[3] - values[1]};
            FOR_UNROLLED(line, LINE_COUNT)
                store_lanes(lines + line * line_length + offset, results[line], lane_count);
        }
    }
}

/* Write one slice's taps as [input channel][line][column]. */
INLINE void transform_narrow_filters(const ConvCall *call, Index slice, Vector *taps) {
    Vector filters[9 * NARROW_CHANNEL_LIMIT];
    pack_filter_slice(call, slice, filters);
    for (Index index = 0; index < 3 * call->input_channels; index++) {
        const Vector *source = filters + 9 * (index / 3) + index % 3;
        Vector *target = taps + NARROW_TAP_COUNT * (index / 3) + index % 3;
        target[3 * SUM_LINE] = (source[0] + source[6] + source[3]) * 0.5f;
        target[3 * DIFFERENCE_LINE] = (source[0] + source[6] - source[3]) * 0.5f;
        target[3 * TOP_LINE] = source[0];
        target[3 * BOTTOM_LINE] = source[6];
    }
}

/* Add one line to the sums of four adjacent columns. line and input_channels are constants. */
INLINE void convolve_line(const float *lines, Index line_length, const Vector *taps, int line,
                          int input_channels, Vector sums[4]) {
    const float *pixels = lines + line * line_length;
    PIN_POINTER(pixels);
    FOR_UNROLLED(x, 6)
        FOR_UNROLLED(channel, input_channels) {
            const Vector value = broadcast(pixels[x * input_channels + channel]);
            FOR_UNROLLED(column, 4)
                if (x >= column && x < column + 3)
                    sums[column] = multiply_add(
                        value, taps[NARROW_TAP_COUNT * channel + 3 * line + x - column],
                        sums[column]);
        }
}

/* Compute one slice of output channels of one sample. input_channels is a constant. */
INLINE void convolve_lines(const ConvCall *call, const float *lines, const Vector *slice_taps,
                           Index sample, Index slice, int input_channels, Index lane_count) {
    const Index output_channels = call->output_channels, column_count = call->width / 2;
    const Index line_length = get_line_length(call);
    const Vector bias = load_lanes(call->bias + slice * LANE_COUNT, lane_count);
    Value *output = call->output;
    uint8_t *mask = call->mask;
    Vector taps[NARROW_TAP_COUNT * NARROW_CHANNEL_LIMIT];
    for (int tap = 0; tap < NARROW_TAP_COUNT * input_channels; tap++)
        taps[tap] = slice_taps[tap];
    Index offset = sample * count_windows(call) * output_channels + slice * LANE_COUNT;
    const char *next_input = get_later_input(call, sample + 1);
    for (Index count = call->height / 2; count > 0; count--, lines += LINE_COUNT * line_length) {
        next_input = prefetch_bytes(next_input, slice ? 0 : 2 * 4 * get_row_length(call));
        /* Two windows give 8 independent sums, which hides the latency of multiply_add. */
        for (Index column = 0; column < column_count; column += 2) {
            const float *pixels = lines + 2 * column * input_channels;
            Vector sums[4] = {bias, bias, bias, bias}, differences[4] = {ZERO, ZERO, ZERO, ZERO};
            convolve_line(pixels, line_length, taps, SUM_LINE, input_channels, sums);
            convolve_line(pixels, line_length, taps, DIFFERENCE_LINE, input_channels, differences);
            Vector top[4], bottom[4];
            FOR_UNROLLED(x, 4) {
                top[x] = sums[x] + differences[x];
                bottom[x] = sums[x] - differences[x];
            }
            convolve_line(pixels, line_length, taps, TOP_LINE, input_channels, top);
            convolve_line(pixels, line_length, taps, BOTTOM_LINE, input_channels, bottom);
            FOR_UNROLLED(window, 2)
                if (window == 0 || __builtin_expect(column + 1 < column_count, 1)) {
                    const Vector values[4] = {top[2 * window], top[2 * window + 1],
                                              bottom[2 * window], bottom[2 * window + 1]};
                    prefetch_for_store(output + offset + PREFETCH_DISTANCE * output_channels);
                    pool_window(values, 1, output, mask, offset, lane_count);
                    offset += output_channels;
                }
        }
    }
}

FUNCTION void convolve_slice(const ConvCall *shared_call, const float *lines, const Vector *taps,
                             Index sample, Index slice) {
    const ConvCall local = *shared_call, *call = &local;
    const Index lane_count = count_lanes(call->output_channels, slice);
    if (call->input_channels == 1 && lane_count == LANE_COUNT)
        return convolve_lines(call, lines, taps, sample, slice, 1, LANE_COUNT);
    FOR_UNROLLED(index, NARROW_CHANNEL_LIMIT)
        if (call->input_channels == index + 1)
            convolve_lines(call, lines, taps, sample, slice, index + 1, lane_count);
}

FUNCTION bool forward_narrow(const ConvCall *shared_call) {
    const ConvCall local = *shared_call, *call = &local;
    const Index slice_count = count_slices(call->output_channels);
    const Index tap_count = NARROW_TAP_COUNT * call->input_channels;
    enum { ZERO_ROW, LINES, TAPS, REGION_COUNT };
    const Index byte_counts[REGION_COUNT] = {
        [ZERO_ROW] = 4 * get_row_length(call),
        [LINES] = 4 * (call->height / 2) * LINE_COUNT * get_line_length(call),
        [TAPS] = slice_count * tap_count * VECTOR_BYTES,
    };
    void *regions[REGION_COUNT];
    if (!reserve_scratch(REGION_COUNT, byte_counts, regions))
        return false;
    for (int region = ZERO_ROW; region <= LINES; region++)
        memset(regions[region], 0, byte_counts[region]);
    Vector *taps = regions[TAPS];
    for (Index slice = 0; slice < slice_count; slice++)
        transform_narrow_filters(call, slice, taps + slice * tap_count);
    for (Index sample = 0; sample < call->sample_count; sample++) {
        if (get_repeat_distance(call, sample))
            continue;
        transform_rows(call, call->inputs[sample], regions[ZERO_ROW], regions[LINES]);
        for (Index slice = 0; slice < slice_count; slice++)
            convolve_slice(call, regions[LINES], taps + slice * tap_count, sample, slice);
    }
    return true;
}
