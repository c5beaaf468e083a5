/* Loads, stores and layout conversions that the kernels share.
 *
 * A "slice" is LANE_COUNT consecutive channels: one vector. The last slice may be partial. */

/* Up to this many input channels, a slice of input channels would be mostly padding, so the
 * kernels vectorise over output channels only. */
enum { NARROW_CHANNEL_LIMIT = 3 };

/* In windows, for the narrow kernels. */
enum { PREFETCH_DISTANCE = 128 };

INLINE Index get_minimum(Index a, Index b) { return a < b ? a : b; }
INLINE Index divide_up(Index a, Index b) { return (a + b - 1) / b; }
INLINE Index count_slices(Index channel_count) { return divide_up(channel_count, LANE_COUNT); }
INLINE Index count_lanes(Index channel_count, Index slice) {
    return get_minimum(LANE_COUNT, channel_count - slice * LANE_COUNT);
}
INLINE Index count_windows(const ConvCall *call) { return (call->height / 2) * (call->width / 2); }

INLINE Index get_repeat_distance(const ConvCall *call, Index sample) {
    return call->repeat_distances ? call->repeat_distances[sample] : 0;
}

/* Load lane_count values, in 1..LANE_COUNT, and set the other lanes to zero. */
INLINE Vector load_lanes(const Value *source, Index lane_count) {
    if (__builtin_expect(lane_count == LANE_COUNT, 1))
        return *(const UnalignedVector *)source;
    return load_partial(source, lane_count);
}

INLINE void store_lanes(Value *target, Vector values, Index lane_count) {
    if (__builtin_expect(lane_count == LANE_COUNT, 1))
        *(UnalignedVector *)target = values;
    else
        store_partial(target, values, lane_count);
}

/* A batch exceeds the L2 cache, so the kernels request the next sample a few cache lines at a time
 * while they compute: a burst would delay their own loads. Prefetching beyond the end of a buffer
 * does not fault. Return the end of the range. */
INLINE const char *prefetch_bytes(const char *start, Index byte_count) {
    for (Index offset = 0; offset < byte_count; offset += CACHE_LINE_BYTES)
        __builtin_prefetch(start + offset, 0, 2);
    return start + byte_count;
}

INLINE void prefetch_for_store(const void *address) { __builtin_prefetch(address, 1, 3); }

/* Return a sample's input to prefetch. The index may exceed the batch. */
INLINE const char *get_later_input(const ConvCall *call, Index sample) {
    if (sample >= call->sample_count && call->next_input)
        return (const char *)call->next_input;
    return (const char *)call->inputs[get_minimum(sample, call->sample_count - 1)];
}

INLINE IntVector broadcast_integer(int32_t value) { return (IntVector){0} + value; }

INLINE IntVector blend_integers(Predicate condition, IntVector if_true, IntVector if_false) {
    return (IntVector)blend(condition, (Vector)if_true, (Vector)if_false);
}

/* target[column][row] = source[row][column]. */
FUNCTION void transpose_matrix(const Value *source, Index source_stride, Index row_count,
                               Index column_count, Value *target, Index target_stride) {
    if (row_count < 4 || column_count < 4) {
        for (Index row = 0; row < row_count; row++)
            for (Index column = 0; column < column_count; column++)
                target[column * target_stride + row] = source[row * source_stride + column];
        return;
    }
    for (Index top = 0; top < row_count; top += LANE_COUNT)
        for (Index left = 0; left < column_count; left += LANE_COUNT) {
            const Index height = get_minimum(LANE_COUNT, row_count - top);
            const Index width = get_minimum(LANE_COUNT, column_count - left);
            const Value *row = source + top * source_stride + left;
            Value *column = target + left * target_stride + top;
            Vector block[LANE_COUNT], previous[LANE_COUNT];
            FOR_UNROLLED(index, LANE_COUNT) {
                block[index] = index < height ? load_lanes(row, width) : ZERO;
                row += source_stride;
                PIN_POINTER(row);
            }
            /* log2(LANE_COUNT) perfect shuffles transpose a square block. */
            FOR_UNROLLED(stage, __builtin_ctz(LANE_COUNT)) {
                FOR_UNROLLED(index, LANE_COUNT)
                    previous[index] = block[index];
                FOR_UNROLLED(index, LANE_COUNT)
                    block[index] = interleave_lanes(previous[index / 2],
                                                    previous[(LANE_COUNT + index) / 2], index % 2);
            }
            FOR_UNROLLED(index, LANE_COUNT) {
                if (index < width)
                    store_lanes(column, block[index], height);
                column += target_stride;
                PIN_POINTER(column);
            }
        }
}

INLINE Index get_row_length(const ConvCall *call) { return call->width * call->input_channels; }

/* Return a row of an image, or zero_row for the padding above and below it. */
INLINE const Value *get_row(const ConvCall *call, const Value *image, Index row,
                            const Value *zero_row) {
    return (size_t)row < (size_t)call->height ? image + row * get_row_length(call) : zero_row;
}
