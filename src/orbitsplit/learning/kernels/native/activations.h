/* Activation functions and their derivatives, to about 2e-7. Each propagates NaN. */

/* In the order of Function in executor/calls.py. */
#define FOR_EACH_ACTIVATION(macro, argument)                                                       \
    macro(argument, IDENTITY) macro(argument, CLAMP) macro(argument, LEAKY_RELU)                   \
    macro(argument, SIGMOID) macro(argument, TANH) macro(argument, SILU) macro(argument, GELU)     \
    macro(argument, GELU_TANH) macro(argument, ELU) macro(argument, MISH)                          \
    macro(argument, HARDSIGMOID) macro(argument, HARDSWISH) macro(argument, INVERSE_ROOT)          \
    macro(argument, ROOT) macro(argument, SIGMOID_RESULT) macro(argument, TANH_RESULT)
#define NAME_ACTIVATION(unused, name) name,
enum { FOR_EACH_ACTIVATION(NAME_ACTIVATION, ) ACTIVATION_COUNT };

typedef struct {
    Vector value, slope;
} Activated;

INLINE Vector clamp_lanes(Vector x, float low, float high) {
    x = get_maximum(broadcast(low), x);
    return blend(is_greater(x, broadcast(high)), broadcast(high), x);
}

INLINE Vector keep_inside(Vector x, float low, float high, Vector values) {
    return blend(is_at_most(x, broadcast(low)), ZERO, blend(is_at_most(broadcast(high), x), ZERO, values));
}

/* The argument is limited to [-limit, limit], so that no product with the result is subnormal. */
INLINE Vector compute_limited_exponential(Vector x, float limit) {
    x = clamp_lanes(x, -limit, limit);
    /* Adding 1.5 * 2^23 rounds to an integer, which is then the low bits of the sum. */
    const Vector shifted = x * 1.44269504f + 0x1.8p23f, exponent = shifted - 0x1.8p23f;
    const Vector r = x - exponent * 0.693359375f + exponent * 2.12194440e-4f;
    const Vector series =
        1 + r * (1 + r * (0.49999994f + r * (0.16666521f + r * (0.04166839f + r * (0.00836871f + r * 0.00138146f)))));
    return series * (Vector)(((BitVector)shifted + 127) << 23);
}

INLINE Vector compute_sigmoid(Vector x) { return 1 / (1 + compute_limited_exponential(-x, 40)); }

INLINE Vector compute_tanh(Vector x) {
    const Vector square = x * x;
    return blend(is_greater(square, broadcast(0.01f)), 2 * compute_sigmoid(2 * x) - 1,
                 x * (1 + square * (square * (2.f / 15) - 1.f / 3)));
}

/* A caller that ignores the value or the slope does not pay for it. For a _RESULT, x is the value. */
INLINE Activated compute_activation(int activation, const float *constants, Vector x) {
    const Vector one = broadcast(1);
    switch (activation) {
    case CLAMP:
        return (Activated){clamp_lanes(x, constants[0], constants[1]), one}; /* between the bounds */
    case LEAKY_RELU: {
        const Vector slope = blend(is_greater(x, ZERO), one, broadcast(constants[0]));
        return (Activated){x * slope, slope};
    }
    case SIGMOID:
    case SIGMOID_RESULT: {
        const Vector y = activation == SIGMOID ? compute_sigmoid(x) : x;
        return (Activated){y, y * (1 - y)};
    }
    case TANH:
    case TANH_RESULT: {
        const Vector y = activation == TANH ? compute_tanh(x) : x;
        return (Activated){y, 1 - y * y};
    }
    case SILU: {
        const Vector gate = compute_sigmoid(x);
        return (Activated){x * gate, gate * (1 + x * (1 - gate))};
    }
    case GELU: { /* The tail is formula 26.2.17 of Abramowitz and Stegun. */
        const Vector density = 0.39894228f * compute_limited_exponential(-0.5f * x * x, 40);
        const Vector t = 1 / (1 + 0.2316419f * get_maximum(x, -x));
        const Vector tail =
            density * t * (0.31938153f + t * (-0.35656378f + t * (1.78147794f + t * (-1.82125598f + t * 1.33027443f))));
        const Vector gate = blend(is_greater(x, ZERO), 1 - tail, tail);
        return (Activated){x * gate, gate + x * density};
    }
    case GELU_TANH: {
        const Vector gate = compute_sigmoid(x * (1.59576912f + 0.07135482f * x * x));
        return (Activated){x * gate, gate * (1 + x * (1 - gate) * (1.59576912f + 0.21406445f * x * x))};
    }
    case ELU: {
        const Vector power = compute_limited_exponential(x, 40);
        const Vector below = blend(is_greater(x, broadcast(-0.05f)),
                                   x * (1 + x * (0.5f + x * (1.f / 6 + x * (1.f / 24)))), power - 1);
        const Predicate is_positive = is_greater(x, ZERO);
        return (Activated){blend(is_positive, x, constants[0] * below),
                           blend(is_positive, one, constants[0] * power)};
    }
    case MISH: {
        const Vector power = compute_limited_exponential(x, 20), sum = power * (power + 2);
        const Vector inverse = 1 / (sum + 2), gate = sum * inverse;
        return (Activated){x * gate, gate + 4 * x * (power * inverse) * ((power + 1) * inverse)};
    }
    case HARDSIGMOID:
    case HARDSWISH: {
        const Vector gate = clamp_lanes(x + 3, 0, 6) * (1.f / 6);
        const Vector slope = keep_inside(x, -3, 3, broadcast(1.f / 6));
        return activation == HARDSWISH ? (Activated){x * gate, gate + x * slope} : (Activated){gate, slope};
    }
    case ROOT:
    case INVERSE_ROOT: {
        Vector root;
        FOR_UNROLLED(lane, LANE_COUNT)
            root[lane] = __builtin_sqrtf(x[lane]);
        const Vector y = 1 / root;
        return activation == ROOT ? (Activated){root, 0.5f * y} : (Activated){y, -0.5f * y * y * y};
    }
    default:
        return (Activated){x, one};
    }
}

/* Where a function is constant, PyTorch selects 0 even if the output's gradient is not finite. */
INLINE Vector compute_activation_gradient(int activation, const float *constants, Vector x, Vector gradient) {
    const Vector product = compute_activation(activation, constants, x).slope * gradient;
    return activation == CLAMP         ? keep_inside(x, constants[0], constants[1], product)
           : activation == HARDSIGMOID ? keep_inside(x, -3, 3, product)
           : activation == HARDSWISH   ? blend(is_at_most(x, broadcast(-3)), ZERO, product)
                                       : product;
}
