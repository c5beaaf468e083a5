/* From a version's values to each half's weights, and from those to a contribution. Part of
 * module.c. */

enum { CHECKSUM_COUNT = 2, ENCODING_BLOCK_LENGTH = 1024 };
typedef enum { NO_DEFECT, OUT_OF_RANGE, NON_FINITE } Defect;

/* One tensor. Offsets are in values. */
typedef struct {
    Index half_offset, base_offset, payload_offset, count;
} Segment;

static bool is_within(Index offset, Index count, Index limit) {
    return offset >= 0 && count >= 0 && offset <= limit - count;
}

static bool parse_segment(PyObject *segments, Index index, Index value_count, Segment *segment) {
    if (!PyArg_Parse(PyTuple_GetItem(segments, index), "(nnnn)", &segment->half_offset,
                     &segment->base_offset, &segment->payload_offset, &segment->count))
        return false;
    return (is_within(segment->half_offset, segment->count, value_count) &&
            is_within(segment->base_offset, segment->count, value_count) &&
            is_within(segment->payload_offset, segment->count, value_count)) ||
           PyErr_Format(PyExc_ValueError, "segment %zd exceeds the version's %zd values", index,
                        value_count);
}

/* Return the length of a half's vector, or -1 with an exception. */
static Index count_half_values(PyObject *segments, Index value_count) {
    Index length = 0;
    Segment segment;
    for (Index index = 0; index < PyTuple_Size(segments); index++) {
        if (!parse_segment(segments, index, value_count, &segment))
            return -1;
        if (segment.half_offset + segment.count > length)
            length = segment.half_offset + segment.count;
    }
    return length;
}

/* Return a writable memoryview that is aligned to a cache line. */
static PyObject *allocate_aligned_view(Index byte_count, char **address) {
    PyObject *storage = PyByteArray_FromStringAndSize(NULL, byte_count + CACHE_LINE_BYTES);
    if (!storage)
        return NULL;
    *address = (char *)align_to_cache_line((uintptr_t)PyByteArray_AsString(storage));
    const Index start = *address - PyByteArray_AsString(storage);
    PyObject *view = PyMemoryView_FromObject(storage);
    PyObject *result = view ? PySequence_GetSlice(view, start, start + byte_count) : NULL;
    Py_XDECREF(view);
    Py_DECREF(storage);
    return result;
}

static PyObject *allocate_bytes(PyObject *module, PyObject *arguments) {
    Index byte_count;
    char *address;
    if (!PyArg_ParseTuple(arguments, "n", &byte_count))
        return NULL;
    return allocate_aligned_view(byte_count, &address);
}

static PyObject *gather_segments(PyObject *module, PyObject *arguments) {
    Py_buffer base;
    PyObject *segments;
    if (!PyArg_ParseTuple(arguments, "y*O!", &base, &PyTuple_Type, &segments))
        return NULL;
    const Index length = count_half_values(segments, base.len / 4);
    char *half;
    PyObject *result = length < 0 ? NULL : allocate_aligned_view(4 * length, &half);
    Segment segment;
    for (Index index = 0; result && index < PyTuple_Size(segments); index++)
        if (parse_segment(segments, index, base.len / 4, &segment))
            memcpy(half + 4 * segment.half_offset, (char *)base.buf + 4 * segment.base_offset,
                   4 * segment.count);
    PyBuffer_Release(&base);
    return result;
}

typedef struct {
    Acquisition *buffers;
    const Value *base;
    const Word *coefficients; /* [checksum][value] */
    Index value_count;
    float scale;
    Integer *payload;
    uint64_t checksums[CHECKSUM_COUNT];
    Defect defect;
} Encoding;

typedef struct {
    const Value *weights;
    float factor;
} Term;

/* Each block is averaged, quantised and added to the checksums while it is in the L1 cache. */
static void encode_segment(Encoding *encoding, const Segment *segment, const Term *terms,
                           Index term_count) {
    for (Index start = 0; start < segment->count; start += ENCODING_BLOCK_LENGTH) {
        const Index remaining_count = segment->count - start;
        const Index offset = segment->payload_offset + start;
        const Index count =
            remaining_count < ENCODING_BLOCK_LENGTH ? remaining_count : ENCODING_BLOCK_LENGTH;
        _Alignas(CACHE_LINE_BYTES) float change[ENCODING_BLOCK_LENGTH] = {0};
        for (const Term *term = terms; term < terms + term_count; term++)
            selected_table->add_difference(change, term->weights + segment->half_offset + start,
                                           encoding->base + segment->base_offset + start, count,
                                           term->factor);
        if (!selected_table->quantize_values(change, count, encoding->scale,
                                             encoding->payload + offset))
            for (Index index = 0; index < count && encoding->defect != NON_FINITE; index++)
                encoding->defect = isfinite(change[index]) ? OUT_OF_RANGE : NON_FINITE;
        for (int index = 0; index < CHECKSUM_COUNT; index++)
            encoding->checksums[index] += selected_table->compute_checksum(
                encoding->payload + offset,
                encoding->coefficients + index * encoding->value_count + offset, count);
    }
}

/* half is (segments, [(weights, factor), ...]). */
static void encode_half(Encoding *encoding, PyObject *half) {
    PyObject *segments, *pairs, *weights;
    if (!PyArg_Parse(half, "(O!O!)", &PyTuple_Type, &segments, &PyList_Type, &pairs))
        return;
    const Index length = count_half_values(segments, encoding->value_count);
    const Index term_count = PyList_Size(pairs);
    Term *terms = PyMem_Calloc(term_count, sizeof(Term));
    if (!terms)
        PyErr_NoMemory();
    for (Index index = 0; index < term_count && !PyErr_Occurred(); index++)
        if (PyArg_Parse(PyList_GetItem(pairs, index), "(Of)", &weights, &terms[index].factor))
            terms[index].weights =
                acquire_array(&encoding->buffers, weights, "weights", 4 * length, 0);
    Segment segment;
    for (Index index = 0; index < PyTuple_Size(segments) && !PyErr_Occurred(); index++)
        if (parse_segment(segments, index, encoding->value_count, &segment))
            encode_segment(encoding, &segment, terms, term_count);
    PyMem_Free(terms);
}

/* Return (payload, defect, checksums), as Merger.encode_change. The segments cover the payload. */
static PyObject *encode_change(PyObject *module, PyObject *arguments) {
    Encoding encoding = {0};
    Py_buffer base;
    PyObject *halves, *coefficients;
    if (!PyArg_ParseTuple(arguments, "y*O!fO", &base, &PyList_Type, &halves, &encoding.scale,
                          &coefficients))
        return NULL;
    encoding.base = base.buf;
    encoding.value_count = base.len / 4;
    encoding.coefficients = acquire_array(&encoding.buffers, coefficients, "coefficients",
                                          8 * CHECKSUM_COUNT * encoding.value_count, 0);
    PyObject *payload = PyErr_Occurred() ? NULL : PyBytes_FromStringAndSize(NULL, base.len);
    encoding.payload = payload ? (Integer *)PyBytes_AsString(payload) : NULL;
    for (Index index = 0; index < PyList_Size(halves) && !PyErr_Occurred(); index++)
        encode_half(&encoding, PyList_GetItem(halves, index));
    if (encoding.defect) {
        memset(encoding.payload, 0, base.len);
        memset(encoding.checksums, 0, sizeof(encoding.checksums));
    }
    PyObject *result = PyErr_Occurred() ? NULL
                                        : Py_BuildValue("Oi(KK)", payload, encoding.defect,
                                                        (unsigned long long)encoding.checksums[0],
                                                        (unsigned long long)encoding.checksums[1]);
    Py_XDECREF(payload);
    release_buffers(encoding.buffers);
    PyBuffer_Release(&base);
    return result;
}
