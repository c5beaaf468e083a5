/* The Python functions that update one vector. Part of module.c. */

/* Acquire a buffer of 4-byte values, and return their count. */
static Index acquire_vector(Acquisition **list, PyObject *object, const char *name, int flags,
                            void *address) {
    const Py_buffer *view = acquire_buffer(list, object, name, flags);
    if (view)
        memcpy(address, &view->buf, sizeof(void *));
    return view ? view->len / 4 : 0;
}

static PyObject *apply_sgd(PyObject *module, PyObject *arguments) {
    PyObject *parameter_object, *gradient_object;
    float scale, learning_rate;
    if (!PyArg_ParseTuple(arguments, "OOff", &parameter_object, &gradient_object, &scale,
                          &learning_rate))
        return NULL;
    Acquisition *list = NULL;
    Value *parameters = NULL;
    Index count =
        acquire_vector(&list, parameter_object, "parameters", PyBUF_WRITABLE, &parameters);
    const Value *gradient = acquire_array(&list, gradient_object, "gradient", 4 * count, 0);
    if (!PyErr_Occurred())
        selected_table->apply_sgd(parameters, gradient, count, scale, learning_rate);
    return finish_call(list, !PyErr_Occurred());
}

/* Return whether every word is in range. */
static PyObject *quantize_values(PyObject *module, PyObject *arguments) {
    PyObject *value_object, *word_object;
    float scale;
    if (!PyArg_ParseTuple(arguments, "OfO", &value_object, &scale, &word_object))
        return NULL;
    Acquisition *list = NULL;
    const float *values = NULL;
    Index count = acquire_vector(&list, value_object, "values", 0, &values);
    Integer *words = acquire_array(&list, word_object, "words", 4 * count, PyBUF_WRITABLE);
    bool is_valid = !PyErr_Occurred() && selected_table->quantize_values(values, count, scale, words);
    release_buffers(list);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(is_valid);
}

static PyObject *add_weighted_values(PyObject *module, PyObject *arguments) {
    PyObject *sum_object, *value_object;
    long long weight;
    if (!PyArg_ParseTuple(arguments, "OOL", &sum_object, &value_object, &weight))
        return NULL;
    Acquisition *list = NULL;
    const Integer *values = NULL;
    Index count = acquire_vector(&list, value_object, "values", 0, &values);
    Word *sums = acquire_array(&list, sum_object, "sums", 8 * count, PyBUF_WRITABLE);
    if (PyErr_Occurred())
        return finish_call(list, false);
    PyThreadState *thread = PyEval_SaveThread();
    selected_table->add_weighted_values(sums, values, count, weight);
    PyEval_RestoreThread(thread);
    return finish_call(list, true);
}

static PyObject *compute_checksum(PyObject *module, PyObject *arguments) {
    PyObject *value_object, *coefficient_object;
    if (!PyArg_ParseTuple(arguments, "OO", &value_object, &coefficient_object))
        return NULL;
    Acquisition *list = NULL;
    const Integer *values = NULL;
    Index count = acquire_vector(&list, value_object, "values", 0, &values);
    const Word *coefficients = acquire_array(&list, coefficient_object, "coefficients", 8 * count, 0);
    PyObject *result = PyErr_Occurred() ? NULL
                                        : PyLong_FromUnsignedLongLong(selected_table->compute_checksum(
                                              values, coefficients, count));
    release_buffers(list);
    return result;
}
