/* The Python module: it parses each call's arguments and calls the selected kernel.
 *
 * It uses only the limited API and the buffer protocol. Calls that use the scratch memory hold
 * the GIL, which serialises them. */
#define PY_SSIZE_T_CLEAN
#ifndef Py_LIMITED_API
#define Py_LIMITED_API 0x030B0000
#endif
#include <Python.h>
#include <math.h>
#include <stdlib.h>

#include "kernels.h"

#include "buffers.h"
#include "instruction_sets.h"

/* The limit on the values of one sample or weight: offsets within a sample are 32-bit. */
#define MAX_VALUE_COUNT (1 << 28)

/* A converter for PyArg_ParseTuple. */
static int parse_conv_shape(PyObject *shape, void *address) {
    ConvCall *call = address;
    int channels_first_output;
    if (!PyArg_Parse(shape, "(nnnnp)", &call->height, &call->width, &call->input_channels,
                     &call->output_channels, &channels_first_output))
        return 0;
    call->channels_first_output = channels_first_output;
    double pixel_count = (double)call->height * call->width;
    if (call->height >= 2 && call->width >= 2 && call->input_channels >= 1 &&
        call->output_channels >= 1 && pixel_count * call->input_channels <= MAX_VALUE_COUNT &&
        pixel_count * call->output_channels <= MAX_VALUE_COUNT &&
        (double)call->input_channels * call->output_channels <= MAX_VALUE_COUNT)
        return 1;
    PyErr_Format(PyExc_ValueError,
                 "unsupported shape: height = %zd, width = %zd, input_channels = %zd, "
                 "output_channels = %zd",
                 call->height, call->width, call->input_channels, call->output_channels);
    return 0;
}

static Index count_input_bytes(const ConvCall *call) {
    return 4 * call->height * call->width * call->input_channels;
}

static Index count_output_values(const ConvCall *call) {
    return (call->height / 2) * (call->width / 2) * call->output_channels;
}

static Index count_filter_bytes(const ConvCall *call) {
    return 4 * 9 * call->input_channels * call->output_channels;
}

static PyObject *forward_conv(PyObject *module, PyObject *arguments) {
    ConvCall call = {.sample_count = -1};
    PyObject *inputs, *weight, *bias, *output, *mask;
    if (!PyArg_ParseTuple(arguments, "O&OOOOO", parse_conv_shape, &call, &inputs, &weight, &bias,
                          &output, &mask))
        return NULL;
    Acquisition *list = NULL;
    call.inputs =
        acquire_batch(&list, inputs, "inputs", count_input_bytes(&call), &call.sample_count);
    Index output_count = call.sample_count * count_output_values(&call);
    call.weight = acquire_array(&list, weight, "weight", count_filter_bytes(&call), 0);
    call.bias = acquire_array(&list, bias, "bias", 4 * call.output_channels, 0);
    call.output = acquire_array(&list, output, "output", 4 * output_count, PyBUF_WRITABLE);
    call.mask = acquire_optional_output(&list, mask, "mask", output_count);
    return finish_call(list, !PyErr_Occurred() && selected_table->forward_conv(&call));
}

static PyObject *backward_conv(PyObject *module, PyObject *arguments) {
    ConvCall call = {.sample_count = -1};
    PyObject *inputs, *weight, *mask, *output_gradient, *weight_gradient, *bias_gradient,
        *input_gradient;
    if (!PyArg_ParseTuple(arguments, "O&OOOOOOO", parse_conv_shape, &call, &inputs, &weight, &mask,
                          &output_gradient, &weight_gradient, &bias_gradient, &input_gradient))
        return NULL;
    Acquisition *list = NULL;
    Index input_bytes = count_input_bytes(&call), output_count = count_output_values(&call);
    call.inputs = acquire_batch(&list, inputs, "inputs", input_bytes, &call.sample_count);
    call.weight = acquire_array(&list, weight, "weight", count_filter_bytes(&call), 0);
    call.mask = acquire_array(&list, mask, "mask", call.sample_count * output_count, 0);
    call.output_gradients = acquire_batch(&list, output_gradient, "output_gradient",
                                          4 * output_count, &call.sample_count);
    call.weight_gradient = acquire_array(&list, weight_gradient, "weight_gradient",
                                         count_filter_bytes(&call), PyBUF_WRITABLE);
    call.bias_gradient = acquire_array(&list, bias_gradient, "bias_gradient",
                                       4 * call.output_channels, PyBUF_WRITABLE);
    if (input_gradient != Py_None)
        call.input_gradients = acquire_samples(&list, input_gradient, "input_gradient", input_bytes,
                                               &call.sample_count, PyBUF_WRITABLE);
    return finish_call(list, !PyErr_Occurred() && selected_table->backward_conv(&call));
}

/* A converter for PyArg_ParseTuple. */
static int parse_linear_shape(PyObject *shape, void *address) {
    LinearCall *call = address;
    int has_relu;
    if (!PyArg_Parse(shape, "(nnp)", &call->input_features, &call->output_features, &has_relu))
        return 0;
    call->has_relu = has_relu;
    if (call->input_features >= 1 && call->input_features <= MAX_VALUE_COUNT &&
        call->output_features >= 1 && call->output_features <= MAX_VALUE_COUNT)
        return 1;
    PyErr_Format(PyExc_ValueError, "unsupported shape: input_features = %zd, output_features = %zd",
                 call->input_features, call->output_features);
    return 0;
}

static PyObject *forward_linear(PyObject *module, PyObject *arguments) {
    LinearCall call = {.sample_count = -1};
    PyObject *inputs, *weight, *bias, *output;
    if (!PyArg_ParseTuple(arguments, "O&OOOO", parse_linear_shape, &call, &inputs, &weight, &bias,
                          &output))
        return NULL;
    Acquisition *list = NULL;
    Index input_bytes = 4 * call.input_features, output_bytes = 4 * call.output_features;
    call.inputs = acquire_batch(&list, inputs, "inputs", input_bytes, &call.sample_count);
    call.weight = acquire_array(&list, weight, "weight", call.output_features * input_bytes, 0);
    call.bias = acquire_array(&list, bias, "bias", output_bytes, 0);
    call.output =
        acquire_array(&list, output, "output", call.sample_count * output_bytes, PyBUF_WRITABLE);
    return finish_call(list, !PyErr_Occurred() && selected_table->forward_linear(&call));
}

static PyObject *backward_linear(PyObject *module, PyObject *arguments) {
    LinearCall call = {.sample_count = -1};
    PyObject *inputs, *weight, *output, *output_gradient, *weight_gradient, *bias_gradient,
        *input_gradient;
    if (!PyArg_ParseTuple(arguments, "O&OOOOOOO", parse_linear_shape, &call, &inputs, &weight,
                          &output, &output_gradient, &weight_gradient, &bias_gradient,
                          &input_gradient))
        return NULL;
    Acquisition *list = NULL;
    Index input_bytes = 4 * call.input_features, output_bytes = 4 * call.output_features;
    Index weight_bytes = call.output_features * input_bytes;
    call.inputs = acquire_batch(&list, inputs, "inputs", input_bytes, &call.sample_count);
    call.weight = acquire_array(&list, weight, "weight", weight_bytes, 0);
    call.output = acquire_array(&list, output, "output", call.sample_count * output_bytes, 0);
    call.output_gradients =
        acquire_batch(&list, output_gradient, "output_gradient", output_bytes, &call.sample_count);
    call.weight_gradient =
        acquire_array(&list, weight_gradient, "weight_gradient", weight_bytes, PyBUF_WRITABLE);
    call.bias_gradient =
        acquire_array(&list, bias_gradient, "bias_gradient", output_bytes, PyBUF_WRITABLE);
    if (input_gradient != Py_None)
        call.input_gradients = acquire_samples(&list, input_gradient, "input_gradient", input_bytes,
                                               &call.sample_count, PyBUF_WRITABLE);
    return finish_call(list, !PyErr_Occurred() && selected_table->backward_linear(&call));
}

static PyObject *count_samples(PyObject *module, PyObject *arguments) {
    PyObject *inputs;
    Index sample_bytes, sample_count = -1;
    if (!PyArg_ParseTuple(arguments, "On", &inputs, &sample_bytes))
        return NULL;
    if (sample_bytes < 1)
        return PyErr_Format(PyExc_ValueError, "unsupported shape: %zd bytes per sample",
                            sample_bytes);
    Acquisition *list = NULL;
    acquire_batch(&list, inputs, "inputs", sample_bytes, &sample_count);
    release_buffers(list);
    return PyErr_Occurred() ? NULL : PyLong_FromSsize_t(sample_count);
}

/* Each sample is a matrix. */
static PyObject *transpose_samples(PyObject *module, PyObject *arguments) {
    PyObject *inputs, *output;
    Index row_count, column_count, sample_count = -1;
    if (!PyArg_ParseTuple(arguments, "OnnO", &inputs, &row_count, &column_count, &output))
        return NULL;
    if (row_count < 1 || column_count < 1)
        return PyErr_Format(PyExc_ValueError, "unsupported shape: %zd x %zd", row_count,
                            column_count);
    const Index length = row_count * column_count;
    Acquisition *list = NULL;
    const Value *const *sources = acquire_batch(&list, inputs, "inputs", 4 * length, &sample_count);
    Value *target =
        acquire_array(&list, output, "output", 4 * sample_count * length, PyBUF_WRITABLE);
    for (Index sample = 0; sample < sample_count && !PyErr_Occurred(); sample++)
        selected_table->transpose_matrix(sources[sample], column_count, row_count, column_count,
                                         target + sample * length, row_count);
    return finish_call(list, !PyErr_Occurred());
}

#include "chain.h"

#include "back.h"
#include "front.h"
#include "passes.h"
#include "payload.h"
#include "program.h"
#include "turns.h"
#include "vectors.h"

static PyMethodDef methods[] = {
    {"forward_conv", forward_conv, METH_VARARGS, NULL},
    {"backward_conv", backward_conv, METH_VARARGS, NULL},
    {"forward_linear", forward_linear, METH_VARARGS, NULL},
    {"backward_linear", backward_linear, METH_VARARGS, NULL},
    {"run_program", run_program, METH_VARARGS, NULL},
    {"apply_sgd", apply_sgd, METH_VARARGS, NULL},
    {"gather_segments", gather_segments, METH_VARARGS, NULL},
    {"encode_change", encode_change, METH_VARARGS, NULL},
    {"quantize_values", quantize_values, METH_VARARGS, NULL},
    {"allocate_bytes", allocate_bytes, METH_VARARGS, NULL},
    {"add_weighted_values", add_weighted_values, METH_VARARGS, NULL},
    {"compute_checksum", compute_checksum, METH_VARARGS, NULL},
    {"draw_clips", draw_clips, METH_VARARGS, NULL},
    {"create_front", create_front, METH_VARARGS, NULL},
    {"advance_fronts", advance_fronts, METH_VARARGS, NULL},
    {"step_back", step_back, METH_VARARGS, NULL},
    {"serve_fronts", serve_fronts, METH_VARARGS, NULL},
    {"run_back", run_back, METH_VARARGS, NULL},
    {"forward_pass", forward_pass, METH_VARARGS, NULL},
    {"backward_pass", backward_pass, METH_VARARGS, NULL},
    {"count_samples", count_samples, METH_VARARGS, NULL},
    {"transpose_samples", transpose_samples, METH_VARARGS, NULL},
    {"list_instruction_sets", list_instruction_sets, METH_NOARGS, NULL},
    {"get_instruction_set", get_instruction_set, METH_NOARGS, NULL},
    {"set_instruction_set", set_instruction_set, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT,
    .m_name = "_native",
    .m_doc = "Compiled kernels. orbitsplit.learning.kernels is the public interface.",
    .m_size = -1,
    .m_methods = methods,
};

PyMODINIT_FUNC PyInit__native(void) {
    detect_instruction_sets();
    return PyModule_Create(&definition);
}
