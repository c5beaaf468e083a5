/* One step of a relay's back layers, with the loss of losses.py. Part of module.c. */

typedef struct {
    const char *labels;
    Index label_bytes, batch_size;
    double adjustment, smoothing, absent_count;
    float *offsets;
    double sum; /* Of the samples' cross-entropies. */
} Loss;

static Index get_label(const Loss *loss, Index sample) {
    uint32_t label = 0;
    memcpy((char *)&label + (PY_LITTLE_ENDIAN ? 0 : 4 - loss->label_bytes),
           loss->labels + sample * loss->label_bytes, loss->label_bytes);
    return label;
}

static bool compute_logit_offsets(const Loss *loss, Index sample_count, Index class_count) {
    memset(loss->offsets, 0, 4 * class_count);
    for (Index sample = 0; sample < sample_count; sample++) {
        const Index label = get_label(loss, sample);
        if (label >= class_count)
            return PyErr_Format(PyExc_ValueError, "label %zd is not below class_count = %zd", label,
                                class_count);
        loss->offsets[label]++;
    }
    const double added_count = loss->absent_count + loss->smoothing * sample_count / class_count;
    const float absent_offset = loss->adjustment * log(added_count);
    for (float *offset = loss->offsets; offset < loss->offsets + class_count; offset++)
        *offset = *offset ? loss->adjustment * log(*offset + added_count) : absent_offset;
    return true;
}

/* Replace one sample's logits by their gradient. */
static void differentiate_loss(Loss *loss, float *logits, Index class_count, Index label) {
    const float *offsets = loss->offsets;
    Index top = 0;
    for (Index index = 1; index < class_count; index++)
        top = logits[index] + offsets[index] > logits[top] + offsets[top] ? index : top;
    /* The label's own probability has a lower bound, and the largest one is exact. */
    loss->sum += (logits[top] + offsets[top]) - (logits[label] + offsets[label]);
    selected_table->compute_softmax(logits, offsets, 1, class_count, loss->batch_size);
    loss->sum -= logf(logits[top] * loss->batch_size);
    logits[label] -= 1.0f / loss->batch_size;
}

static bool train_back(const Chain *chain, Loss *loss, Value *const *inputs) {
    const Layer *last = get_last_layer(chain);
    if (!compute_logit_offsets(loss, chain->sample_count, last->output_count) ||
        !forward_chain(chain, (const Value *const *)inputs, true))
        return false;
    for (Index sample = 0; sample < chain->sample_count; sample++)
        differentiate_loss(loss, (float *)last->gradients[sample], last->output_count,
                           get_label(loss, sample));
    return backward_chain(chain, inputs, NULL, (double)loss->batch_size / chain->sample_count);
}

static void take_back_memory(Allocator *allocator, Chain *chain, Loss *loss) {
    loss->offsets = take_region(allocator, 4 * get_last_layer(chain)->output_count);
    take_layer_memory(allocator, chain, false);
}

/* Return the sum of the samples' losses. */
static PyObject *step_back(PyObject *module, PyObject *arguments) {
    Chain chain = {.sample_count = -1};
    Loss loss = {0};
    PyObject *weights, *batch, *labels;
    Acquisition *list = NULL;
    Value *const *inputs = NULL;
    if (PyArg_ParseTuple(arguments, "O&(nnddd)OOO", parse_chain, &chain, &loss.label_bytes,
                         &loss.batch_size, &loss.adjustment, &loss.smoothing, &loss.absent_count,
                         &weights, &batch, &labels)) {
        inputs = acquire_samples(&list, batch, "inputs", 4 * chain.layers->input_count,
                                 &chain.sample_count, PyBUF_WRITABLE);
        chain.weights =
            acquire_array(&list, weights, "weights", 4 * chain.value_count, PyBUF_WRITABLE);
        loss.labels =
            acquire_array(&list, labels, "labels", chain.sample_count * loss.label_bytes, 0);
    }
    if (!PyErr_Occurred() && (!inputs || loss.label_bytes > 4))
        PyErr_Format(PyExc_ValueError, "unsupported batch: %zd samples with labels of %zd bytes",
                     chain.sample_count, loss.label_bytes);
    bool has_succeeded = false;
    if (!PyErr_Occurred()) {
        Allocator size = {0};
        take_back_memory(&size, &chain, &loss);
        void *allocation = malloc(size.next + CACHE_LINE_BYTES);
        if (allocation) {
            take_back_memory(&(Allocator){(uintptr_t)allocation, true}, &chain, &loss);
            has_succeeded = train_back(&chain, &loss, inputs);
        }
        free(allocation);
    }
    PyMem_Free(chain.layers);
    PyObject *result = finish_call(list, has_succeeded);
    Py_XDECREF(result);
    return result ? PyFloat_FromDouble(loss.sum) : NULL;
}
