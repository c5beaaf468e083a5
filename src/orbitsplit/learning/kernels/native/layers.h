/* The Python functions of the general layers. Part of module.c. */

static void *acquire_optional(Acquisition **list, PyObject *object, const char *name, Index count, int flags) {
    return object == Py_None ? NULL : acquire_array(list, object, name, 4 * count, flags);
}

/* Return whether every factor is positive and their product is supported; otherwise raise. */
static bool check_factors(const char *name, Index first, Index second, Index third, Index fourth) {
    if (first > 0 && second > 0 && third > 0 && fourth > 0 &&
        (double)first * second * third * fourth <= MAX_VALUE_COUNT)
        return true;
    PyErr_Format(PyExc_ValueError, "unsupported %s: %zd x %zd x %zd x %zd", name, first, second, third, fourth);
    return false;
}

/* objects is (inputs, weight, bias, output_gradient, result, weight_gradient, bias_gradient). The
 * result is the output or, with an output_gradient, the input's gradient. Lengths count values. */
static void acquire_layer_tensors(Acquisition **list, PyObject *objects, LayerTensors *tensors,
                                  Index input_length, Index output_length, Index weight_length,
                                  Index bias_length) {
    PyObject *inputs, *weight, *bias, *gradient, *result, *weight_gradient, *bias_gradient;
    if (!PyArg_ParseTuple(objects, "OOOOOOO", &inputs, &weight, &bias, &gradient, &result,
                          &weight_gradient, &bias_gradient))
        return;
    Index count = -1;
    tensors->inputs = acquire_batch(list, inputs, "inputs", 4 * input_length, &count);
    tensors->sample_count = count;
    if (count == 0)
        PyErr_SetString(PyExc_ValueError, "inputs has no samples");
    tensors->weight = acquire_optional(list, weight, "weight", weight_length, 0);
    tensors->bias = acquire_optional(list, bias, "bias", bias_length, 0);
    if (gradient == Py_None) {
        tensors->output = acquire_array(list, result, "output", 4 * count * output_length, PyBUF_WRITABLE);
        return;
    }
    tensors->output_gradients = acquire_batch(list, gradient, "output_gradient", 4 * output_length, &count);
    tensors->input_gradient = acquire_optional(list, result, "input_gradient", count * input_length, PyBUF_WRITABLE);
    tensors->weight_gradient = acquire_optional(list, weight_gradient, "weight_gradient", weight_length, PyBUF_WRITABLE);
    tensors->bias_gradient = acquire_optional(list, bias_gradient, "bias_gradient", bias_length, PyBUF_WRITABLE);
}

static void require_tensor(bool is_present, const char *name) {
    if (!is_present && !PyErr_Occurred())
        PyErr_Format(PyExc_ValueError, "%s is None, but this call requires it", name);
}

#define PAIR(values) &(values)[0], &(values)[1]

static PyObject *run_convolution(PyObject *module, PyObject *arguments) {
    ConvolutionCall call = {0};
    PyObject *objects;
    if (!PyArg_ParseTuple(arguments, "((nnn)(nnn)(nn)(nn)(nn)(nn)n)O!", PAIR(call.input_size),
                          &call.input_channels, PAIR(call.output_size), &call.output_channels,
                          PAIR(call.kernel_size), PAIR(call.stride), PAIR(call.dilation),
                          PAIR(call.padding), &call.group_count, &PyTuple_Type, &objects))
        return NULL;
    for (int axis = 0; axis < 2; axis++)
        if (!check_factors("stride", call.stride[axis], call.output_size[axis], 1, 1) ||
            !check_factors("dilation", call.dilation[axis], call.kernel_size[axis], 1, 1) ||
            !check_factors("padding", call.padding[axis] + 1, 1, 1, 1))
            return NULL;
    if (!check_factors("input", call.input_size[0], call.input_size[1], call.input_channels, 1) ||
        !check_factors("output", call.output_size[0], call.output_size[1], call.output_channels, 1) ||
        !check_factors("group count", call.group_count, 1, 1, 1) ||
        !check_factors("weight", call.output_channels, call.input_channels / call.group_count,
                       call.kernel_size[0], call.kernel_size[1]))
        return NULL;
    if (call.input_channels % call.group_count || call.output_channels % call.group_count)
        return PyErr_Format(PyExc_ValueError, "group_count = %zd does not divide the channels", call.group_count);
    Acquisition *list = NULL;
    acquire_layer_tensors(&list, objects, &call.tensors,
                          call.input_size[0] * call.input_size[1] * call.input_channels,
                          call.output_size[0] * call.output_size[1] * call.output_channels,
                          call.output_channels * (call.input_channels / call.group_count) *
                              call.kernel_size[0] * call.kernel_size[1],
                          call.output_channels);
    require_tensor(call.tensors.weight, "weight");
    return finish_call(list, !PyErr_Occurred() && selected_table->run_convolution(&call));
}

static PyObject *run_pointwise(PyObject *module, PyObject *arguments) {
    PointwiseCall call = {0};
    PyObject *objects, *statistics, *mean, *variance;
    if (!PyArg_ParseTuple(arguments, "(nnnffi(ff))iO!OOO", &call.pixel_count, &call.channel_count,
                          &call.group_size, &call.epsilon, &call.momentum, &call.activation,
                          PAIR(call.constants), &call.normalization, &PyTuple_Type, &objects,
                          &statistics, &mean, &variance) ||
        !check_factors("input", call.pixel_count, call.channel_count, 1, 1))
        return NULL;
    if (call.group_size < 1 || call.channel_count % call.group_size)
        return PyErr_Format(PyExc_ValueError, "group_size = %zd does not divide the channels", call.group_size);
    Acquisition *list = NULL;
    LayerTensors *tensors = &call.tensors;
    const Index width = call.channel_count, length = call.pixel_count * width;
    acquire_layer_tensors(&list, objects, tensors, length, length, width, width);
    Index count = tensors->sample_count;
    call.statistics = acquire_array(&list, statistics, "statistics",
                                    8 * width * (call.normalization == SAMPLE_STATISTICS ? count : 1), PyBUF_WRITABLE);
    call.running_mean = acquire_optional(&list, mean, "running_mean", width, PyBUF_WRITABLE);
    if (call.running_mean)
        call.running_variance = acquire_array(&list, variance, "running_variance", 4 * width, PyBUF_WRITABLE);
    require_tensor(tensors->output || tensors->input_gradient, "result");
    require_tensor(!tensors->output || call.running_mean || call.normalization != RUNNING_STATISTICS, "running_mean");
    return finish_call(list, !PyErr_Occurred() && selected_table->run_pointwise(&call));
}

static PyObject *run_windows(PyObject *module, PyObject *arguments) {
    WindowCall call = {0};
    PyObject *objects, *windows[2];
    int is_maximum;
    if (!PyArg_ParseTuple(arguments, "((nnn)(nn)(OO)p)O!", PAIR(call.input_size), &call.channel_count,
                          PAIR(call.output_size), PAIR(windows), &is_maximum, &PyTuple_Type, &objects) ||
        !check_factors("input", call.input_size[0], call.input_size[1], call.channel_count, 1) ||
        !check_factors("output", call.output_size[0], call.output_size[1], call.channel_count, 1))
        return NULL;
    call.is_maximum = is_maximum;
    Acquisition *list = NULL;
    for (int axis = 0; axis < 2; axis++) {
        const Integer *window = call.windows[axis] =
            acquire_array(&list, windows[axis], "windows", 12 * call.output_size[axis], 0);
        for (Index index = 0; index < call.output_size[axis] && !PyErr_Occurred(); index++, window += 3)
            if (window[0] < 0 || window[1] > call.input_size[axis])
                PyErr_Format(PyExc_ValueError, "window %zd of axis %d exceeds the input", index, axis);
    }
    if (!PyErr_Occurred())
        acquire_layer_tensors(&list, objects, &call.tensors,
                              call.input_size[0] * call.input_size[1] * call.channel_count,
                              call.output_size[0] * call.output_size[1] * call.channel_count, 0, 0);
    require_tensor(call.tensors.output || call.tensors.input_gradient, "result");
    return finish_call(list, !PyErr_Occurred() && selected_table->run_windows(&call));
}
