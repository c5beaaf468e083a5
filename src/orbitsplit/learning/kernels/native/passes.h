/* A chain's two passes as separate calls, for steps whose batch, loss or optimiser is in Python.
 * Part of module.c. */

#define PASS_CAPSULE_NAME "orbitsplit.ChainPass"

/* What a forward pass leaves for its backward pass. It keeps the weights and the inputs alive. */
typedef struct {
    Chain chain;
    Acquisition *buffers;
    void *allocation;
} ChainPass;

static void free_pass(ChainPass *pass) {
    release_buffers(pass->buffers);
    PyMem_Free(pass->chain.layers);
    free(pass->allocation);
    PyMem_Free(pass);
}

static void destroy_pass_capsule(PyObject *capsule) {
    free_pass(PyCapsule_GetPointer(capsule, PASS_CAPSULE_NAME));
}

static bool run_forward_pass(ChainPass *pass, PyObject *arguments) {
    Chain *chain = &pass->chain;
    PyObject *weights, *batch, *output_object;
    chain->sample_count = -1;
    if (!PyArg_ParseTuple(arguments, "O&OOO", parse_chain, chain, &weights, &batch, &output_object))
        return false;
    const Layer *last = get_last_layer(chain);
    const Value *const *inputs = acquire_batch(&pass->buffers, batch, "inputs",
                                               4 * chain->layers->input_count, &chain->sample_count);
    chain->weights = acquire_array(&pass->buffers, weights, "weights", 4 * chain->value_count, 0);
    Value *output = acquire_array(&pass->buffers, output_object, "output",
                                  4 * chain->sample_count * last->output_count, PyBUF_WRITABLE);
    if (PyErr_Occurred())
        return false;
    if (!inputs)
        return PyErr_Format(PyExc_ValueError, "inputs has no sample");
    Allocator size = {0};
    take_layer_memory(&size, chain, true);
    if (!(pass->allocation = malloc(size.next + CACHE_LINE_BYTES)))
        return PyErr_NoMemory();
    take_layer_memory(&(Allocator){(uintptr_t)pass->allocation, true}, chain, true);
    point_to_samples(last->gradients, chain->sample_count, output, last->output_count);
    return forward_chain(chain, inputs, true) || PyErr_NoMemory();
}

static PyObject *forward_pass(PyObject *module, PyObject *arguments) {
    ChainPass *pass = PyMem_Calloc(1, sizeof(ChainPass));
    if (!pass)
        return PyErr_NoMemory();
    PyObject *capsule = run_forward_pass(pass, arguments)
                            ? PyCapsule_New(pass, PASS_CAPSULE_NAME, destroy_pass_capsule)
                            : NULL;
    if (!capsule)
        free_pass(pass);
    return capsule;
}

/* Call it once for a capsule: the gradients overwrite the layers' outputs. */
static PyObject *backward_pass(PyObject *module, PyObject *arguments) {
    PyObject *capsule, *batch, *parameter_object, *input_object;
    if (!PyArg_ParseTuple(arguments, "OOOO", &capsule, &batch, &parameter_object, &input_object))
        return NULL;
    ChainPass *pass = PyCapsule_GetPointer(capsule, PASS_CAPSULE_NAME);
    if (!pass)
        return NULL;
    Chain *chain = &pass->chain;
    const Layer *last = get_last_layer(chain);
    Acquisition *list = NULL;
    const Value *const *gradients =
        acquire_batch(&list, batch, "gradient", 4 * last->output_count, &chain->sample_count);
    Value *parameter_gradient = acquire_array(&list, parameter_object, "parameter_gradient",
                                              4 * chain->value_count, PyBUF_WRITABLE);
    Value *const *input_gradients = NULL;
    if (input_object != Py_None)
        input_gradients =
            acquire_samples(&list, input_object, "input_gradient", 4 * chain->layers->input_count,
                            &chain->sample_count, PyBUF_WRITABLE);
    if (PyErr_Occurred())
        return finish_call(list, false);
    memcpy(last->gradients, gradients, chain->sample_count * sizeof(Value *));
    return finish_call(list, backward_chain(chain, input_gradients, parameter_gradient, 1));
}
