/* Runs a program of learning/executor: a sequence of loops over tiles. Part of module.c.
 *
 * The code is trusted. Only the sizes of the regions that it addresses are checked. */

/* The operand of tile number t is at offset + t * step in its region. */
typedef struct {
    Index region, offset, step;
} Address;

/* Its prefetch ranges follow it, and then its calls. */
typedef struct {
    Index tile_count, range_count, line_rate, call_count;
} LoopHeader;

/* If is_indirect, address is that of a pointer to the range. */
typedef struct {
    Address address;
    Index value_count, is_indirect;
} PrefetchRange;

/* The addresses of its operands follow it, and then its parameters. */
typedef struct {
    Index kernel, operand_count, parameter_count;
} CallHeader;

/* A region of clips is a table with one pointer for each clip of a batch. */
typedef struct {
    Index value_count, clip_count, is_written;
} RegionHeader;

static inline Value *resolve_address(Value *const *regions, const Address *address, Index tile) {
    return regions[address->region] + address->offset + tile * address->step;
}

/* Return the end of the loop's code. */
static const void *run_loop(const LoopHeader *loop, Value *const *regions) {
    const PrefetchRange *ranges = (const PrefetchRange *)(loop + 1);
    const CallHeader *call = NULL;
    PrefetchQueue queue = {.line_rate = loop->line_rate};
    for (Index tile = 0; tile < loop->tile_count; tile++) {
        queue.range_count = tile + 1 < loop->tile_count ? loop->range_count : 0;
        for (Index index = 0; index < queue.range_count; index++) {
            const void *start = resolve_address(regions, &ranges[index].address, tile + 1);
            if (ranges[index].is_indirect)
                start = *(const void *const *)start;
            queue.ranges[index].next = start;
            queue.ranges[index].end = (const char *)start + 4 * ranges[index].value_count;
        }
        call = (const CallHeader *)(ranges + loop->range_count);
        for (Index remaining_count = loop->call_count; remaining_count; remaining_count--) {
            const Address *addresses = (const Address *)(call + 1);
            const Index *parameters = (const Index *)(addresses + call->operand_count);
            Value *operands[MAX_OPERAND_COUNT] = {0};
            for (Index index = 0; index < call->operand_count; index++)
                if (addresses[index].region >= 0)
                    operands[index] = resolve_address(regions, addresses + index, tile);
            selected_table->program_kernels[call->kernel](operands, parameters, &queue);
            call = (const CallHeader *)(parameters + call->parameter_count);
        }
    }
    return call;
}

static Value *acquire_region(Acquisition **list, PyObject *object, const RegionHeader *header) {
    const int flags = header->is_written ? PyBUF_WRITABLE : 0;
    Index clip_count = header->clip_count;
    if (clip_count)
        return (Value *)acquire_samples(list, object, "batch", 4 * header->value_count / clip_count,
                                        &clip_count, flags);
    return acquire_array(list, object, "tensor", 4 * header->value_count, flags);
}

/* The code is a RegionHeader for each item of objects, and then the loops. */
static PyObject *run_program(PyObject *module, PyObject *arguments) {
    const char *code;
    Index byte_count;
    PyObject *objects;
    if (!PyArg_ParseTuple(arguments, "y#O!", &code, &byte_count, &PyList_Type, &objects))
        return NULL;
    const Index region_count = PyList_Size(objects);
    const RegionHeader *headers = (const RegionHeader *)code;
    Value **regions = PyMem_Calloc(region_count, sizeof(Value *));
    Acquisition *list = NULL;
    for (Index index = 0; regions && index < region_count; index++)
        regions[index] = acquire_region(&list, PyList_GetItem(objects, index), headers + index);
    const bool is_ready = regions && !PyErr_Occurred();
    if (is_ready) {
        PyThreadState *thread = PyEval_SaveThread();
        for (const void *next = headers + region_count; next != code + byte_count;)
            next = run_loop(next, regions);
        PyEval_RestoreThread(thread);
    }
    PyMem_Free(regions);
    return finish_call(list, is_ready);
}
