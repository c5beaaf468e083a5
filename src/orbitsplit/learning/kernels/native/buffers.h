/* Acquires and validates the Python buffers of one call. Part of module.c. */

/* The buffers that one call has acquired, as a linked list. */
typedef struct Acquisition {
    struct Acquisition *next;
    Py_buffer view;
    void *sample_pointers; /* Owned; NULL except in one acquisition per batch. */
} Acquisition;

static void release_buffers(Acquisition *acquisition) {
    while (acquisition) {
        Acquisition *next = acquisition->next;
        PyBuffer_Release(&acquisition->view);
        PyMem_Free(acquisition->sample_pointers);
        PyMem_Free(acquisition);
        acquisition = next;
    }
}

static bool is_float_or_byte_format(const char *format) {
    if (!format)
        return true;
    if (*format == '=' || *format == '@' || *format == (PY_LITTLE_ENDIAN ? '<' : '>'))
        format++;
    return strcmp(format, "f") == 0 || strcmp(format, "B") == 0;
}

static Py_buffer *acquire_buffer(Acquisition **list, PyObject *object, const char *name,
                                 int flags) {
    Acquisition *acquisition = PyMem_Calloc(1, sizeof(Acquisition));
    if (!acquisition) {
        PyErr_NoMemory();
        return NULL;
    }
    if (PyObject_GetBuffer(object, &acquisition->view, flags | PyBUF_C_CONTIGUOUS | PyBUF_FORMAT)) {
        PyMem_Free(acquisition);
        return NULL;
    }
    acquisition->next = *list;
    *list = acquisition;
    if (!is_float_or_byte_format(acquisition->view.format)) {
        PyErr_Format(PyExc_ValueError, "%s has format '%s', expected float32 or bytes", name,
                     acquisition->view.format);
        return NULL;
    }
    return &acquisition->view;
}

/* Return the address of a buffer of exactly byte_count bytes. Like acquire_batch, it does nothing
 * once an exception is set, so a caller checks for one after its last acquisition. */
static void *acquire_array(Acquisition **list, PyObject *object, const char *name, Index byte_count,
                           int flags) {
    Py_buffer *view = PyErr_Occurred() ? NULL : acquire_buffer(list, object, name, flags);
    if (view && view->len != byte_count)
        PyErr_Format(PyExc_ValueError, "%s has %zd bytes, expected %zd", name, view->len,
                     byte_count);
    return view ? view->buf : NULL;
}

static void *acquire_optional_output(Acquisition **list, PyObject *object, const char *name,
                                     Index byte_count) {
    return object == Py_None ? NULL : acquire_array(list, object, name, byte_count, PyBUF_WRITABLE);
}

/* Return one pointer per sample of a buffer or a list of buffers. *sample_count is the expected
 * count, or -1 to accept any; it receives the actual count. */
static Value *const *acquire_samples(Acquisition **list, PyObject *batch, const char *name,
                                     Index sample_bytes, Index *sample_count, int flags) {
    if (PyErr_Occurred())
        return NULL;
    const Acquisition *previous = *list;
    const bool is_list = PyList_Check(batch);
    Index count = 0;
    for (Index index = 0; index < (is_list ? PyList_Size(batch) : 1); index++) {
        Py_buffer *view =
            acquire_buffer(list, is_list ? PyList_GetItem(batch, index) : batch, name, flags);
        if (!view)
            return NULL;
        if (view->len % sample_bytes) {
            PyErr_Format(PyExc_ValueError, "%s has %zd bytes, expected a multiple of %zd", name,
                         view->len, sample_bytes);
            return NULL;
        }
        count += view->len / sample_bytes;
    }
    if (*sample_count >= 0 && count != *sample_count) {
        PyErr_Format(PyExc_ValueError, "%s has %zd samples, expected %zd", name, count,
                     *sample_count);
        return NULL;
    }
    *sample_count = count;
    if (count == 0)
        return NULL;
    Value **pointers = PyMem_Calloc(count, sizeof(Value *));
    if (!pointers) {
        PyErr_NoMemory();
        return NULL;
    }
    (*list)->sample_pointers = pointers;
    /* The list is in reverse order of acquisition. */
    for (const Acquisition *entry = *list; entry != previous; entry = entry->next)
        for (Index end = entry->view.len; end > 0; end -= sample_bytes)
            pointers[--count] = (Value *)((char *)entry->view.buf + end - sample_bytes);
    return pointers;
}

static const Value *const *acquire_batch(Acquisition **list, PyObject *batch, const char *name,
                                         Index sample_bytes, Index *sample_count) {
    return (const Value *const *)acquire_samples(list, batch, name, sample_bytes, sample_count, 0);
}

static PyObject *finish_call(Acquisition *list, bool has_succeeded) {
    if (!has_succeeded && !PyErr_Occurred())
        PyErr_NoMemory();
    release_buffers(list);
    return has_succeeded ? Py_NewRef(Py_None) : NULL;
}
