"""Valid plug-ins that use every method, the global generators, and state that has no effect."""

import random
import zlib

import numpy as np
import torch

CALLS = []


def draw_noise():
    CALLS.append(None)
    noise = random.random() + np.random.random() + float(torch.rand(()))
    return 1e-3 * noise


class Algorithm:
    """The relay state counts the relay's acknowledged contributions, and the extras show it."""

    call_count = 0

    def __init__(self, noise_factor=1.0, history=()):
        self.noise_factor, self.history = noise_factor, history or []

    def draw_factor(self):
        Algorithm.call_count += 1
        self.history.append(None)
        return 1 + self.noise_factor * draw_noise()

    def create_broadcast(self, parameters):
        return {"total": np.zeros(1)} | {name: 0 * value for name, value in parameters.items()}

    def create_relay_state(self, parameters):
        return {"count": np.zeros(())}

    def augment_batch(self, clips, targets, context):
        return clips.mul_(self.draw_factor()), targets.mul_(0.9).add_(0.1 / targets.shape[1])

    def compute_loss(self, logits, targets, context):
        return torch.nn.functional.cross_entropy(logits.mul_(self.draw_factor()), targets)

    def correct_gradient(self, name, gradient, parameter, context):
        parameter[...] = context.base_parameters[name][...] = 0
        shift = context.broadcast["total"][0] + context.relay_state["count"]
        return gradient * self.draw_factor() + context.broadcast[name] + 1e-4 * shift

    def correct_change(self, change, context):
        return {name: value * self.draw_factor() for name, value in change.items()}

    def compute_extras(self, change, context):
        return {"count": context.relay_state["count"]}

    def update_relay_state(self, change, sent_change, context):
        return {"count": context.relay_state["count"] + 1}

    def update_broadcast(self, broadcast, mean_extras, summary):
        CALLS.append(None)
        broadcast["total"] += mean_extras["count"] / summary.version
        return broadcast


class HalfCodec:
    """Float16 with stochastic noise."""

    def count_bytes(self, shape):
        return 2 * int(np.prod(shape))

    def encode_tensor(self, tensor):
        tensor *= 1 + draw_noise()
        return tensor.astype(np.float16).tobytes()

    def decode_tensor(self, data, shape):
        return np.frombuffer(data, np.float16).reshape(shape)


class CompressingCodec(HalfCodec):
    """Its size depends on the values."""

    def count_bytes(self, shape):
        return super().count_bytes(shape) + 32

    def encode_tensor(self, tensor):
        return zlib.compress(super().encode_tensor(tensor * (np.abs(tensor) > 1e-3)))

    def decode_tensor(self, data, shape):
        return super().decode_tensor(zlib.decompress(data), shape)


class Strategy:
    def create_state(self, parameters):
        return {"noise": np.random.random(1)}

    def update_parameters(self, parameters, mean_change, state, summary):
        factor = 1 + draw_noise() + state["noise"][0]
        return {name: parameters[name] + factor * mean_change[name] for name in parameters}, state
