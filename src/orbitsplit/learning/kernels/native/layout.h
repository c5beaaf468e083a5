/* Loads, stores and layout conversions that the kernels share.
 *
 * A "slice" is LANE_COUNT consecutive channels: one vector. The last slice may be partial. */

/* Up to this many input channels, a slice of input channels would be mostly padding, so the
 * kernels vectorise over output channels only. */
enum { NARROW_CHANNEL_LIMIT = 3 };

/* In windows, for the narrow kernels. */
enum { PREFETCH_DISTANCE = 32 };

INLINE Index get_minimum(Index a, Index b) { return a < b ? a : b; }
INLINE Index divide_up(Index a, Index b) { return (a + b - 1) / b; }
INLINE Index count_slices(Index channel_count) { return divide_up(channel_count, LANE_COUNT); }
INLINE Index count_lanes(Index channel_count, Index slice) {
    return get_minimum(LANE_COUNT, channel_count - slice * LANE_COUNT);
}
INLINE Index count_windows(const ConvCall *call) { return (call->height / 2) * (call->width / 2); }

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
 * while they compute. Prefetching beyond the end of a buffer does not fault. */
INLINE void prefetch_bytes(const char *start, Index byte_count) {
    for (Index offset = 0; offset < byte_count; offset += CACHE_LINE_BYTES)
        __builtin_prefetch(start + offset, 0, 2);
}

INLINE void prefetch_for_store(const void *address) { __builtin_prefetch(address, 1, 3); }

/* Return a sample's input, or the last sample's if the index exceeds the batch. */
INLINE const char *get_later_input(const ConvCall *call, Index sample) {
    return (const char *)call->inputs[get_minimum(sample, call->sample_count - 1)];
}

INLINE IntVector broadcast_integer(int32_t value) { return (IntVector){0} + value; }

INLINE IntVector blend_integers(Predicate condition, IntVector if_true, IntVector if_false) {
    return (IntVector)blend(condition, (Vector)if_true, (Vector)if_false);
}

typedef float Quad __attribute__((vector_size(16), may_alias, aligned(1)));

INLINE void transpose_quads(const Value *source, Index source_stride, Value *target,
                            Index target_stride) {
    Quad rows[4];
    FOR_UNROLLED(row, 4)
        rows[row] = *(const Quad *)(source + row * source_stride);
    /* Two perfect shuffles transpose a 4x4 matrix. */
    FOR_UNROLLED(stage, 2) {
        Quad a = rows[0], b = rows[1], c = rows[2], d = rows[3];
        rows[0] = (Quad){a[0], c[0], a[1], c[1]};
        rows[1] = (Quad){a[2], c[2], a[3], c[3]};
        rows[2] = (Quad){b[0], d[0], b[1], d[1]};
        rows[3] = (Quad){b[2], d[2], b[3], d[3]};
    }
    FOR_UNROLLED(row, 4)
        *(Quad *)(target + row * target_stride) = rows[row];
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
    /* The last block of each dimension overlaps the previous one. */
    for (Index next_row = 0; next_row < row_count; next_row += 4)
        for (Index next_column = 0; next_column < column_count; next_column += 4) {
            Index row = get_minimum(next_row, row_count - 4);
            Index column = get_minimum(next_column, column_count - 4);
            transpose_quads(source + row * source_stride + column, source_stride,
                            target + column * target_stride + row, target_stride);
        }
}

/* A padded image has one pixel of zeros at the top and left, and three at the bottom and right,
 * which completes the last Winograd tile. */
INLINE Index get_padded_row_length(const ConvCall *call) {
    return (call->width + 4) * call->input_channels;
}

INLINE Index count_padded_values(const ConvCall *call) {
    return (call->height + 4) * get_padded_row_length(call);
}

/* Copy one sample into the interior of an image whose border is already zero. */
INLINE void copy_padded_image(const ConvCall *call, Index sample, float *padded) {
    Index row_length = call->width * call->input_channels;
    Index padded_row_length = get_padded_row_length(call);
    const Value *source = call->inputs[sample];
    float *target = padded + padded_row_length + call->input_channels;
    for (Index row = call->height; row > 0; row--) {
        Index offset = 0;
        for (; offset + LANE_COUNT <= row_length; offset += LANE_COUNT) {
            Vector values = load_lanes(source + offset, LANE_COUNT);
            store_lanes(target + offset, values, LANE_COUNT);
        }
        if (offset < row_length)
            store_partial(target + offset, load_partial(source + offset, row_length - offset),
                          row_length - offset);
        source += row_length;
        target += padded_row_length;
    }
}
