/* A sensor's front layers during a round: one Python capsule per sensor. Part of module.c. */

#define FRONT_CAPSULE_NAME "orbitsplit.Front"

/* The state of sampler.BatchSampler. */
typedef struct {
    int32_t *clips;
    Index clip_count, next_position;
    uint64_t random_state;
} Sampler;

typedef struct {
    Chain chain;
    Acquisition *buffers;
    void *allocation;
    const Value *images, **batch;
    int32_t *next_clips; /* A batch is drawn one step early, so that it can be prefetched. */
    const char *labels;
    Index label_bytes, header_bytes;
    Sampler sampler;
    bool has_started;
} Front;

static void free_front(Front *front) {
    release_buffers(front->buffers);
    PyMem_Free(front->chain.layers);
    free(front->allocation);
    PyMem_Free(front);
}

static void destroy_front_capsule(PyObject *capsule) {
    free_front(PyCapsule_GetPointer(capsule, FRONT_CAPSULE_NAME));
}

static void take_front_memory(Allocator *allocator, Front *front) {
    front->chain.weights = take_region(allocator, 4 * front->chain.value_count);
    front->sampler.clips = take_region(allocator, 4 * front->sampler.clip_count);
    front->batch = take_region(allocator, front->chain.sample_count * sizeof(Value *));
    front->next_clips = take_region(allocator, 4 * front->chain.sample_count);
    take_layer_memory(allocator, &front->chain, true);
}

/* One step of a Fisher-Yates shuffle, with the SplitMix64 generator. */
static Index draw_clip(Sampler *sampler) {
    uint64_t random = sampler->random_state += 0x9E3779B97F4A7C15;
    random = (random ^ random >> 30) * 0xBF58476D1CE4E5B9;
    random = (random ^ random >> 27) * 0x94D049BB133111EB;
    const Index position = sampler->next_position;
    const Index other = position + (random ^ random >> 31) % (sampler->clip_count - position);
    const int32_t clip = sampler->clips[other];
    sampler->clips[other] = sampler->clips[position];
    sampler->next_position = position + 1 < sampler->clip_count ? position + 1 : 0;
    return sampler->clips[position] = clip;
}

/* Fill a batch of int32 indices. Return the next position and random state. */
static PyObject *draw_clips(PyObject *module, PyObject *arguments) {
    Py_buffer clips, batch;
    Index position;
    unsigned long long state;
    if (!PyArg_ParseTuple(arguments, "w*nKw*", &clips, &position, &state, &batch))
        return NULL;
    Sampler sampler = {clips.buf, clips.len / 4, position, state};
    const bool is_valid = (size_t)position < (size_t)sampler.clip_count;
    for (Index index = 0; is_valid && index < batch.len / 4; index++)
        ((Integer *)batch.buf)[index] = draw_clip(&sampler);
    PyBuffer_Release(&clips);
    PyBuffer_Release(&batch);
    if (!is_valid)
        return PyErr_Format(PyExc_ValueError, "position = %zd is outside the clips", position);
    return Py_BuildValue("nK", sampler.next_position, (unsigned long long)sampler.random_state);
}

static bool initialize_front(Front *front, PyObject *arguments) {
    Chain *chain = &front->chain;
    PyObject *images, *labels, *clips;
    Index image_count;
    unsigned long long seed;
    if (!PyArg_ParseTuple(arguments, "(O&OOnnnn)OK", parse_chain, chain, &images, &labels,
                          &image_count, &front->label_bytes, &chain->sample_count,
                          &front->header_bytes, &clips, &seed))
        return false;
    front->sampler.random_state = seed;
    front->images = acquire_array(&front->buffers, images, "images",
                                  4 * image_count * chain->layers->input_count, 0);
    front->labels =
        acquire_array(&front->buffers, labels, "labels", image_count * front->label_bytes, 0);
    const Py_buffer *view =
        PyErr_Occurred() ? NULL : acquire_buffer(&front->buffers, clips, "clip_indices", 0);
    if (!view)
        return false;
    front->sampler.clip_count = view->len / 4;
    bool is_valid = front->sampler.clip_count > 0 && chain->sample_count > 0 &&
                    chain->sample_count * front->label_bytes <= front->header_bytes;
    for (Index index = 0; index < front->sampler.clip_count; index++)
        is_valid &= (size_t)((const Integer *)view->buf)[index] < (size_t)image_count;
    if (!is_valid)
        return PyErr_Format(PyExc_ValueError,
                            "expected 1 or more clip_indices below %zd, and a header for the "
                            "labels of batch_size = %zd",
                            image_count, chain->sample_count);
    Allocator size = {0};
    take_front_memory(&size, front);
    if (!(front->allocation = malloc(size.next + CACHE_LINE_BYTES)))
        return PyErr_NoMemory();
    take_front_memory(&(Allocator){(uintptr_t)front->allocation, true}, front);
    memcpy(front->sampler.clips, view->buf, 4 * front->sampler.clip_count);
    for (Index sample = 0; sample < chain->sample_count; sample++)
        front->next_clips[sample] = draw_clip(&front->sampler);
    return true;
}

static PyObject *create_front(PyObject *module, PyObject *arguments) {
    Front *front = PyMem_Calloc(1, sizeof(Front));
    if (!front)
        return PyErr_NoMemory();
    PyObject *capsule = initialize_front(front, arguments)
                            ? PyCapsule_New(front, FRONT_CAPSULE_NAME, destroy_front_capsule)
                            : NULL;
    if (!capsule)
        free_front(front);
    return capsule;
}

static const Value *get_next_image(const Front *front, Index sample) {
    return front->images + front->next_clips[sample] * front->chain.layers->input_count;
}

/* Make each layer's next pass prefetch the first sample that next_front will read. */
static void set_next_inputs(const Chain *chain, const Front *next_front) {
    for (Index index = 0; index < chain->layer_count; index++) {
        const Value *input = NULL;
        if (next_front && index == 0)
            input = next_front->has_started ? next_front->batch[0] : get_next_image(next_front, 0);
        else if (next_front && index < next_front->chain.layer_count)
            input = next_front->chain.layers[index - 1].outputs[0];
        chain->layers[index].conv.next_input = input;
    }
}

/* next_front may be NULL. */
static bool advance_front(Front *front, char *buffer, bool is_last, const Front *next_front) {
    const Chain *chain = &front->chain;
    const Layer *last = get_last_layer(chain);
    Value *tensor = (Value *)(buffer + front->header_bytes);
    point_to_samples(last->gradients, chain->sample_count, tensor, last->output_count);
    set_next_inputs(chain, is_last ? next_front : NULL);
    if (!is_last)
        chain->layers->conv.next_input = get_next_image(front, 0);
    if (!front->has_started)
        memcpy(chain->weights, tensor, 4 * chain->value_count);
    else if (!backward_chain(chain, NULL, NULL, 1))
        return false;
    front->has_started = true;
    if (is_last)
        return memcpy(tensor, chain->weights, 4 * chain->value_count);
    for (Index sample = 0; sample < chain->sample_count; sample++) {
        const Index label_bytes = front->label_bytes;
        front->batch[sample] = get_next_image(front, sample);
        memcpy(buffer + sample * label_bytes, front->labels + front->next_clips[sample] * label_bytes,
               label_bytes);
        front->next_clips[sample] = draw_clip(&front->sampler);
    }
    set_next_inputs(chain, next_front);
    return forward_chain(chain, front->batch, false);
}

/* Set an exception if a buffer of byte_count bytes is too small for the front's messages. */
static void check_capacity(const Front *front, Index byte_count) {
    const Chain *chain = &front->chain;
    const Index capacity = (byte_count - front->header_bytes) / 4;
    if (capacity < chain->value_count ||
        capacity < chain->sample_count * get_last_layer(chain)->output_count)
        PyErr_Format(PyExc_ValueError, "buffer has %zd bytes, too few for its tensor", byte_count);
}

/* Return the front of a (front, buffer) pair, or NULL with an exception. */
static Front *parse_pair(PyObject *pairs, Index index, PyObject **buffer) {
    PyObject *capsule;
    return PyArg_Parse(PyList_GetItem(pairs, index), "(OO)", &capsule, buffer)
               ? PyCapsule_GetPointer(capsule, FRONT_CAPSULE_NAME)
               : NULL;
}

static PyObject *advance_fronts(PyObject *module, PyObject *arguments) {
    PyObject *pairs, *buffer;
    int is_last;
    if (!PyArg_ParseTuple(arguments, "O!p", &PyList_Type, &pairs, &is_last))
        return NULL;
    Acquisition *list = NULL;
    for (Index index = 0, count = PyList_Size(pairs); index < count; index++) {
        const Front *next_front = index + 1 < count ? parse_pair(pairs, index + 1, &buffer) : NULL;
        Front *front = PyErr_Occurred() ? NULL : parse_pair(pairs, index, &buffer);
        const Py_buffer *view = front ? acquire_buffer(&list, buffer, "buffer", PyBUF_WRITABLE) : NULL;
        if (!view)
            return finish_call(list, false);
        check_capacity(front, view->len);
        if (PyErr_Occurred() || !advance_front(front, view->buf, is_last, next_front))
            return finish_call(list, false);
    }
    return finish_call(list, true);
}
