/* Detects the CPU's instruction sets and selects a kernel table. Part of module.c. */

static const KernelTable *supported_tables[3];
static int supported_count;
static const KernelTable *selected_table;

static PyObject *list_instruction_sets(PyObject *module, PyObject *unused) {
    PyObject *names = PyList_New(supported_count);
    for (int index = 0; names && index < supported_count; index++) {
        PyObject *name = PyUnicode_FromString(supported_tables[index]->name);
        if (!name || PyList_SetItem(names, index, name))
            Py_CLEAR(names);
    }
    return names;
}

static PyObject *get_instruction_set(PyObject *module, PyObject *unused) {
    return PyUnicode_FromString(selected_table->name);
}

static PyObject *set_instruction_set(PyObject *module, PyObject *arguments) {
    const char *name;
    if (!PyArg_ParseTuple(arguments, "s", &name))
        return NULL;
    for (int index = 0; index < supported_count; index++)
        if (strcmp(name, supported_tables[index]->name) == 0) {
            selected_table = supported_tables[index];
            return Py_NewRef(Py_None);
        }
    return PyErr_Format(PyExc_ValueError, "instruction set '%s' is not supported on this CPU",
                        name);
}

static void detect_instruction_sets(void) {
    supported_count = 0;
#ifdef __x86_64__
    bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") &&
                    __builtin_cpu_supports("bmi") && __builtin_cpu_supports("bmi2");
    if (has_avx2 && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl"))
        supported_tables[supported_count++] = &avx512_kernels;
    if (has_avx2)
        supported_tables[supported_count++] = &avx2_kernels;
#endif
    supported_tables[supported_count++] = &portable_kernels;
    selected_table = supported_tables[0];
}
