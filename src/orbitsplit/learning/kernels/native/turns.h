/* The two halves of a whole round, in two processes that take turns on shared memory. Part of
 * module.c. A turn is one byte in a pipe: 0, or the start of a message that the caller reads. */

#include <errno.h>
#include <unistd.h>

/* Each sensor has a buffer of stride bytes, in the order of its index. */
typedef struct {
    Acquisition *buffers;
    char *memory;
    Index stride, sensor_count;
    int read_descriptor, write_descriptor;
    /* Lists of sensors' indices. Each list follows its length. */
    Index *lists, list_count, max_length;
} Round;

static void release_round(Round *round) {
    release_buffers(round->buffers);
    PyMem_Free(round->lists);
}

static bool parse_sensor_lists(Round *round, PyObject *lists, PyObject *indices) {
    Index total_count = round->list_count = PyList_Size(lists);
    for (Index list = 0; list < round->list_count && !PyErr_Occurred(); list++)
        total_count += PyList_Size(PyList_GetItem(lists, list));
    if (PyErr_Occurred())
        return false;
    Index *next = round->lists = PyMem_Calloc(total_count, sizeof(Index));
    if (!next)
        return PyErr_NoMemory();
    for (Index list = 0; list < round->list_count; list++) {
        PyObject *sensors = PyList_GetItem(lists, list);
        const Index length = *next++ = PyList_Size(sensors);
        round->max_length = length > round->max_length ? length : round->max_length;
        for (Index position = 0; position < length; position++, next++) {
            PyObject *sensor = PyList_GetItem(sensors, position);
            PyObject *index = PyDict_GetItem(indices, sensor);
            *next = index ? PyLong_AsSsize_t(index) : -1;
            if ((size_t)*next >= (size_t)round->sensor_count)
                return PyErr_Format(PyExc_ValueError, "sensor %R has no buffer", sensor);
        }
    }
    return true;
}

/* description is (memory, stride, index by sensor, lists of sensors, (read, write descriptor)). */
static bool parse_round(Round *round, PyObject *description) {
    PyObject *memory, *indices, *lists;
    if (!PyArg_Parse(description, "(OnO!O!(ii))", &memory, &round->stride, &PyDict_Type, &indices,
                     &PyList_Type, &lists, &round->read_descriptor, &round->write_descriptor))
        return false;
    const Py_buffer *view = acquire_buffer(&round->buffers, memory, "memory", PyBUF_WRITABLE);
    if (!view)
        return false;
    round->memory = view->buf;
    round->sensor_count = PyDict_Size(indices);
    if (round->stride < 1 || round->sensor_count > view->len / round->stride)
        return PyErr_Format(PyExc_ValueError, "memory has %zd bytes, too few for %zd sensors",
                            view->len, round->sensor_count);
    return parse_sensor_lists(round, lists, indices);
}

static bool is_retried(void) { return errno == EINTR && !PyErr_CheckSignals(); }

static bool raise_pipe_error(void) {
    return PyErr_Occurred() ? false : PyErr_SetFromErrno(PyExc_OSError);
}

static bool send_bytes(const Round *round, const char *data, Index byte_count) {
    for (Index offset = 0; offset < byte_count;) {
        const Index count = write(round->write_descriptor, data + offset, byte_count - offset);
        if (count < 0 && !is_retried())
            return raise_pipe_error();
        offset += count < 0 ? 0 : count;
    }
    return true;
}

static bool send_turn(const Round *round) { return send_bytes(round, "", 1); }

/* Return false at a message, at the end of the pipe, or with an exception. */
static bool receive_turn(const Round *round) {
    char turn = 1;
    while (read(round->read_descriptor, &turn, 1) < 0)
        if (!is_retried())
            return raise_pipe_error();
    return turn == 0 && !PyErr_CheckSignals();
}

/* Return the following list, or NULL with an exception. */
static const Index *advance_listed_fronts(const Round *round, Front *const *fronts,
                                          const Index *list, bool is_last) {
    const Index *end = list + 1 + *list;
    for (const Index *index = list + 1; index < end; index++)
        if (!advance_front(fronts[*index], round->memory + *index * round->stride, is_last,
                           index + 1 < end ? fronts[index[1]] : NULL)) {
            PyErr_NoMemory();
            return NULL;
        }
    return end;
}

/* A turn has two lists: the sensors that return their layers, and those that take another step.
 * It returns after the last turn's answer, or after an earlier one that begins a message. */
static PyObject *serve_fronts(PyObject *module, PyObject *arguments) {
    Round round = {0};
    PyObject *description, *capsules;
    Front **fronts = NULL;
    if (PyArg_ParseTuple(arguments, "OO!", &description, &PyList_Type, &capsules) &&
        parse_round(&round, description) &&
        !(fronts = PyMem_Calloc(round.sensor_count, sizeof(Front *))))
        PyErr_NoMemory();
    for (Index index = 0; !PyErr_Occurred() && index < round.sensor_count; index++) {
        PyObject *capsule = PyList_GetItem(capsules, index);
        if (capsule && (fronts[index] = PyCapsule_GetPointer(capsule, FRONT_CAPSULE_NAME)))
            check_capacity(fronts[index], round.stride);
    }
    const Index *list = round.lists;
    for (Index turn = 0; !PyErr_Occurred() && turn < round.list_count / 2; turn++)
        if (!(list = advance_listed_fronts(&round, fronts, list, true)) ||
            !(list = advance_listed_fronts(&round, fronts, list, false)) || !send_turn(&round) ||
            !receive_turn(&round))
            break;
    PyMem_Free(fronts);
    release_round(&round);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

typedef struct {
    Chain chain;
    Loss loss;
    Index header_bytes;
    const char *request;
    Index request_bytes;
    Value **inputs;
    char *labels;
} Back;

static void take_step_memory(Allocator *allocator, Back *back, Index sensor_count) {
    const Index sample_count = back->chain.sample_count = sensor_count * back->loss.batch_size;
    back->inputs = take_region(allocator, sample_count * sizeof(Value *));
    back->loss.labels = back->labels = take_region(allocator, sample_count * back->loss.label_bytes);
    take_back_memory(allocator, &back->chain, &back->loss);
}

static bool step_listed_sensors(const Round *round, Back *back, const Index *list) {
    const Index batch_size = back->loss.batch_size;
    const Index label_byte_count = batch_size * back->loss.label_bytes;
    for (Index position = 0; position < *list; position++) {
        char *buffer = round->memory + list[1 + position] * round->stride;
        memcpy(back->labels + position * label_byte_count, buffer, label_byte_count);
        point_to_samples(back->inputs + position * batch_size, batch_size,
                         (Value *)(buffer + back->header_bytes), back->chain.layers->input_count);
    }
    back->loss.sum = 0;
    return train_back(&back->chain, &back->loss, back->inputs) ||
           (!PyErr_Occurred() && PyErr_NoMemory());
}

/* Return false if the turns ended early, or with an exception. */
static bool take_back_steps(const Round *round, Back *back, bool has_fronts, double *loss_sum) {
    Allocator size = {0};
    take_step_memory(&size, back, round->max_length);
    void *allocation = malloc(size.next + CACHE_LINE_BYTES);
    if (!allocation)
        return PyErr_NoMemory();
    bool is_running = send_bytes(round, back->request, back->request_bytes) && receive_turn(round);
    const Index *list = round->lists;
    for (Index step = 0; is_running && step < round->list_count; step++, list += 1 + *list) {
        take_step_memory(&(Allocator){(uintptr_t)allocation, true}, back, *list);
        is_running = *list ? step_listed_sensors(round, back, list)
                           : PyErr_Format(PyExc_ValueError, "step %zd has no sensor", step) != NULL;
        *loss_sum += back->loss.sum;
        if (is_running && (has_fronts || step + 1 < round->list_count))
            is_running = send_turn(round) && receive_turn(round);
    }
    free(allocation);
    return is_running;
}

/* Send the request, and take a step for each list after a turn of the fronts. With has_fronts, one
 * more turn follows. Return the sum of the samples' losses, or None if a message or the pipe's end
 * came instead. Except for the pipes' errors, it raises only while the other half waits, so that
 * no answer is left for the next round. */
static PyObject *run_back(PyObject *module, PyObject *arguments) {
    Round round = {0};
    Back back = {0};
    Loss *loss = &back.loss;
    PyObject *description, *weights;
    int has_fronts;
    double loss_sum = 0;
    if (PyArg_ParseTuple(arguments, "Oy#O&(nnddd)Onp", &description, &back.request,
                         &back.request_bytes, parse_chain, &back.chain,
                         &loss->label_bytes, &loss->batch_size, &loss->adjustment,
                         &loss->smoothing, &loss->absent_count, &weights, &back.header_bytes,
                         &has_fronts) &&
        parse_round(&round, description))
        back.chain.weights = acquire_array(&round.buffers, weights, "weights",
                                           4 * back.chain.value_count, PyBUF_WRITABLE);
    if (!PyErr_Occurred() &&
        !(loss->label_bytes > 0 && loss->label_bytes <= 4 && loss->batch_size > 0 &&
          loss->batch_size <= back.header_bytes / loss->label_bytes &&
          loss->batch_size <=
              (round.stride - back.header_bytes) / 4 / back.chain.layers->input_count))
        PyErr_Format(PyExc_ValueError, "a buffer of %zd bytes cannot hold batch_size = %zd",
                     round.stride, loss->batch_size);
    const bool is_complete =
        !PyErr_Occurred() && take_back_steps(&round, &back, has_fronts, &loss_sum);
    PyMem_Free(back.chain.layers);
    release_round(&round);
    if (PyErr_Occurred())
        return NULL;
    return is_complete ? PyFloat_FromDouble(loss_sum) : Py_NewRef(Py_None);
}
