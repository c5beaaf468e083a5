/* The passes of a whole chain of blocks and linear layers, with plain SGD. Part of module.c. */

typedef struct {
    bool is_conv;
    ConvCall conv;
    LinearCall linear;
    Index weight_offset, weight_count, bias_offset, bias_count; /* In the chain's vector. */
    Index input_count, output_count;                            /* Of one sample. */
    /* One pointer per sample, to contiguous samples. A gradient overwrites its output, unless the
     * layer's backward pass reads that. */
    Value **outputs, **gradients;
} Layer;

typedef struct {
    Layer *layers;
    Index layer_count, value_count, sample_count;
    uint8_t *repeat_distances; /* See ConvCall. */
    Value *weights;
    float learning_rate;
} Chain;

/* Consecutive regions of one allocation. With a start of 0, it only adds up their sizes. */
typedef struct {
    uintptr_t next;
    bool is_allocated;
} Allocator;

static void *take_region(Allocator *allocator, Index byte_count) {
    const uintptr_t start = align_to_cache_line(allocator->next);
    allocator->next = start + byte_count;
    return allocator->is_allocated ? (void *)start : NULL;
}

static void point_to_samples(Value **pointers, Index sample_count, Value *start, Index length) {
    for (Index sample = 0; sample < sample_count; sample++)
        pointers[sample] = start + sample * length;
}

static Value **take_samples(Allocator *allocator, Index sample_count, Index length) {
    Value **pointers = take_region(allocator, sample_count * sizeof(Value *));
    Value *start = take_region(allocator, 4 * sample_count * length);
    if (pointers)
        point_to_samples(pointers, sample_count, start, length);
    return pointers;
}

static bool is_output_read_by_backward(const Layer *layer) {
    return !layer->is_conv && layer->linear.has_relu;
}

static Layer *get_last_layer(const Chain *chain) { return chain->layers + chain->layer_count - 1; }

/* Assign every layer's memory. With is_output_external, the caller points the last layer's
 * gradients to its own memory before each pass. */
static void take_layer_memory(Allocator *allocator, Chain *chain, bool is_output_external) {
    const Index sample_count = chain->sample_count;
    chain->repeat_distances = take_region(allocator, sample_count);
    for (Layer *layer = chain->layers; layer <= get_last_layer(chain); layer++) {
        const bool is_external = is_output_external && layer == get_last_layer(chain);
        layer->gradients =
            take_samples(allocator, sample_count, is_external ? 0 : layer->output_count);
        layer->outputs = is_output_read_by_backward(layer)
                             ? take_samples(allocator, sample_count, layer->output_count)
                             : layer->gradients;
        layer->conv.repeat_distances = chain->repeat_distances;
        if (layer->is_conv)
            layer->conv.mask = take_region(allocator, sample_count * layer->output_count);
    }
}

/* A sensor with few clips draws some twice in a batch, and their passes are computed once. */
enum { MAX_REPEAT_DISTANCE = 16, PROBE_COUNT = 4 };

/* Return a hash of a few values, which differs for nearly all unequal samples. */
static uint64_t hash_sample(const Value *sample, Index value_count) {
    const Index line_length = CACHE_LINE_BYTES / 4;
    uint64_t hash = 0;
    for (Index probe = 0; probe < PROBE_COUNT && value_count >= line_length; probe++) {
        const Index line = (2 * probe + 1) * (value_count / line_length) / (2 * PROBE_COUNT + 1);
        for (Index index = 0; index < line_length / 2; index++)
            hash += ((const Word *)(sample + line * line_length))[index];
    }
    return hash;
}

/* A clip is identified by its address, and an activation by its values. */
static void find_repeats(const Chain *chain, const Value *const *inputs, bool compares_values) {
    const Index value_count = chain->layers->input_count;
    uint64_t keys[MAX_REPEAT_DISTANCE];
    for (Index sample = 0; sample < chain->sample_count; sample++) {
        const uint64_t key =
            compares_values ? hash_sample(inputs[sample], value_count) : (uintptr_t)inputs[sample];
        Index distance = sample < MAX_REPEAT_DISTANCE ? sample : MAX_REPEAT_DISTANCE;
        for (; distance > 0; distance--)
            if (keys[(sample - distance) % MAX_REPEAT_DISTANCE] == key &&
                (!compares_values ||
                 !memcmp(inputs[sample], inputs[sample - distance], 4 * value_count)))
                break;
        chain->repeat_distances[sample] = distance;
        keys[sample % MAX_REPEAT_DISTANCE] = key;
    }
}

/* Leave the output in the memory of the last layer's gradients. */
static bool forward_chain(const Chain *chain, const Value *const *inputs, bool compares_values) {
    find_repeats(chain, inputs, compares_values && chain->layers->is_conv);
    for (Layer *layer = chain->layers; layer <= get_last_layer(chain); layer++) {
#define BIND_FORWARD(call)                                                                         \
    (call.sample_count = chain->sample_count, call.inputs = inputs,                                \
     call.output = layer->outputs[0], call.weight = chain->weights + layer->weight_offset,         \
     call.bias = chain->weights + layer->bias_offset, &call)
        if (!(layer->is_conv ? selected_table->forward_conv(BIND_FORWARD(layer->conv))
                             : selected_table->forward_linear(BIND_FORWARD(layer->linear))))
            return false;
        inputs = (const Value *const *)layer->outputs;
    }
    const Layer *last = get_last_layer(chain);
    if (last->outputs != last->gradients)
        memcpy(last->gradients[0], last->outputs[0], 4 * chain->sample_count * last->output_count);
    return true;
}

/* Follow forward_chain. Fill parameter_gradient or, if that is NULL, step on the gradient times
 * scale. input_gradients may be NULL. */
static bool backward_chain(const Chain *chain, Value *const *input_gradients,
                           Value *parameter_gradient, float scale) {
    Index max_count = 0;
    for (const Layer *layer = chain->layers; layer <= get_last_layer(chain); layer++)
        if (layer->weight_count + layer->bias_count > max_count)
            max_count = layer->weight_count + layer->bias_count;
    void *allocation = malloc((parameter_gradient ? 0 : 4 * max_count) + CACHE_LINE_BYTES);
    Value *gradient = (Value *)align_to_cache_line((uintptr_t)allocation);
    bool has_succeeded = allocation;
    for (Index index = chain->layer_count - 1; has_succeeded && index >= 0; index--) {
        Layer *layer = chain->layers + index;
        Value *bias_gradient = gradient + layer->weight_count;
        if (parameter_gradient) {
            gradient = parameter_gradient + layer->weight_offset;
            bias_gradient = parameter_gradient + layer->bias_offset;
        }
#define BIND_BACKWARD(call)                                                                        \
    (call.output_gradients = (const Value *const *)layer->gradients,                               \
     call.input_gradients = index ? layer[-1].gradients : input_gradients,                         \
     call.weight_gradient = gradient, call.bias_gradient = bias_gradient, &call)
        has_succeeded = layer->is_conv
                            ? selected_table->backward_conv(BIND_BACKWARD(layer->conv))
                            : selected_table->backward_linear(BIND_BACKWARD(layer->linear));
        if (parameter_gradient)
            continue;
        selected_table->apply_sgd(chain->weights + layer->weight_offset, gradient,
                                  layer->weight_count, scale, chain->learning_rate);
        selected_table->apply_sgd(chain->weights + layer->bias_offset, bias_gradient,
                                  layer->bias_count, scale, chain->learning_rate);
    }
    free(allocation);
    return has_succeeded;
}

/* A converter for PyArg_ParseTuple: (layers, value count, learning rate), where a layer is
 * (is_conv, shape, weight offset, bias offset). The caller frees chain->layers. */
static int parse_chain(PyObject *description, void *address) {
    Chain *chain = address;
    PyObject *layers;
    if (!PyArg_Parse(description, "(O!nf)", &PyTuple_Type, &layers, &chain->value_count,
                     &chain->learning_rate))
        return 0;
    chain->layer_count = PyTuple_Size(layers);
    if (!(chain->layers = PyMem_Calloc(chain->layer_count, sizeof(Layer))))
        return PyErr_NoMemory(), 0;
    bool is_valid = chain->layer_count > 0;
    for (Index index = 0; is_valid && index < chain->layer_count; index++) {
        Layer *layer = chain->layers + index;
        PyObject *shape;
        int is_conv;
        if (!PyArg_Parse(PyTuple_GetItem(layers, index), "(pOnn)", &is_conv, &shape,
                         &layer->weight_offset, &layer->bias_offset) ||
            !(is_conv ? parse_conv_shape(shape, &layer->conv)
                      : parse_linear_shape(shape, &layer->linear)))
            return 0;
        const ConvCall *conv = &layer->conv;
        const LinearCall *linear = &layer->linear;
        layer->is_conv = is_conv;
        layer->input_count = is_conv ? count_input_bytes(conv) / 4 : linear->input_features;
        layer->output_count = is_conv ? count_output_values(conv) : linear->output_features;
        layer->bias_count = is_conv ? conv->output_channels : linear->output_features;
        layer->weight_count =
            is_conv ? count_filter_bytes(conv) / 4 : layer->input_count * layer->output_count;
        is_valid = (index == 0 || layer->input_count == layer[-1].output_count) &&
                   layer->weight_offset >= 0 && layer->bias_offset >= 0 &&
                   layer->weight_offset <= chain->value_count - layer->weight_count &&
                   layer->bias_offset <= chain->value_count - layer->bias_count;
    }
    if (!is_valid)
        PyErr_Format(PyExc_ValueError, "inconsistent chain: %R", description);
    return is_valid;
}
