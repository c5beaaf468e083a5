"""Models that are no `nn.Sequential`. Each factory takes the input shape and the class count."""

import collections
import random
from types import SimpleNamespace

import torch
from torch import nn
from torch.nn import functional

Output = collections.namedtuple("Output", ["features", "logits"])


class Block(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.conv, self.norm = nn.Conv2d(width, width, 3, padding=1), nn.BatchNorm2d(width)
        self.drop, self.act = nn.Identity(), nn.ReLU(inplace=True)

    def forward(self, x):
        shortcut = x
        x = self.norm(self.conv(self.drop(x)))
        x += shortcut
        return self.act(x)


class ResNet(nn.Module):
    def __init__(self, input_shape, class_count):
        super().__init__()
        self.fc = nn.Linear(4, class_count)  # It is registered first, but called last.
        self.stem, self.pool = nn.Conv2d(input_shape[0], 4, 3), nn.MaxPool2d(2)
        self.layer1, self.layer2 = nn.Sequential(Block(4), Block(4)), Block(4)

    def forward(self, x):
        x = self.pool(functional.relu(self.stem(x), inplace=True))
        x = self.pool(self.layer2(self.layer1(x)))
        return self.fc(x.view(len(x), 4, -1).mean(2))


class TokenLayer(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.attention = nn.MultiheadAttention(width, 2, batch_first=True)
        self.norm = nn.LayerNorm(width)

    def forward(self, tokens, *, mask):
        update, weights = self.attention(tokens, tokens, tokens, attn_mask=mask)
        return self.norm(tokens + update), weights


class Transformer(nn.Module):
    def __init__(self, input_shape, class_count):
        super().__init__()
        self.patches = nn.Conv2d(input_shape[0], 6, 4, 4)
        self.token, self.scale = nn.Parameter(torch.randn(1, 1, 6)), nn.Parameter(torch.ones(()))
        self.register_buffer("level", torch.zeros(()))
        self.layers = nn.ModuleList([TokenLayer(6), TokenLayer(6)])
        self.head = nn.Linear(6, class_count)

    def forward(self, x):
        clip_count = x.shape[0]
        if self.training:
            self.level = 0.9 * self.level + 0.1 * x.detach().mean()
        tokens = self.patches((x - self.level).to(self.patches.weight.dtype))
        tokens = torch.cat([self.token.expand(clip_count, -1, -1), tokens.flatten(2).mT], 1)
        mask = torch.ones(tokens.shape[1], tokens.shape[1]).tril(-2).bool()
        for layer in self.layers:
            tokens, _ = layer(tokens, mask=mask)
        features = tokens[:, 0].reshape(clip_count, -1)
        return Output(features, self.scale * self.head(features))


def create_hooked(input_shape, class_count):
    model = nn.Sequential(
        *list(ResNet(input_shape, class_count).children())[1:],
        nn.Flatten(),
        nn.Linear(80, class_count),
    )
    model.register_forward_pre_hook(lambda _, inputs: inputs[0].tanh())
    model.register_forward_hook(lambda _, __, output: 2 * output)
    return model


class Scripted(nn.Module):
    """Its `forward` is the expression `code`."""

    def __init__(self, input_shape, class_count, code):
        super().__init__()
        self.first, self.second = nn.Conv2d(input_shape[0], 3, 3), nn.Conv2d(3, 3, 1)
        self.head, self.gain = nn.Linear(3, class_count), nn.Parameter(torch.ones(()))
        self.function = eval(f"lambda self, x: {code}")

    def classify(self, x):
        return self.head(x.mean((2, 3)))

    def forward(self, x):
        return self.function(self, x)


class Flagged(Scripted):
    """Only a loud clip sets the Python variable that is read after `first`."""

    def forward(self, x):
        assert torch.isfinite(x).all()
        is_loud = bool(x.max() > 100)
        x = self.first(x)
        return self.classify(x / 100 if is_loud else x)


class AttributeFlagged(Scripted):
    def forward(self, x):
        self.head.is_loud = bool(x.max() > 100)
        return self.classify(self.first(x)) / (1 + self.head.is_loud)


class Settings(dict):
    __getattr__ = dict.__getitem__  # An absent attribute raises KeyError.


class Selecting(Scripted):
    """`code` uses `choice`, which is the second of `options` only for a loud clip."""

    def __init__(self, input_shape, class_count, code, options):
        super().__init__(input_shape, class_count, "0")
        self.other_head, self.other_gain = nn.Linear(3, class_count), nn.Parameter(-torch.ones(()))
        source = (
            "def forward(self, x):\n"
            "    level = float(x.max())\n"
            f"    choice = [{options}][level > 100]\n"
            f"    return {code}"
        )
        exec(source, globals() | {"SimpleNamespace": SimpleNamespace}, names := {})
        self.function = names["forward"]


_GLUE = [
    lambda _, x: functional.gelu(x),
    lambda _, x: x * torch.sigmoid(x.mean((2, 3), keepdim=True)),
    lambda _, x: x.view(x.size(0), 2, -1, *x.shape[2:]).transpose(1, 2).reshape(x.shape),
    lambda _, x: functional.avg_pool2d(x, 3, 1, 1),
    lambda gain, x: x * gain.exp(),
    lambda gain, x: functional.conv2d(x, gain.view(4, 1, 1, 1) + 1, groups=4),
    lambda _, x: torch.cat(x.contiguous().chunk(2, 1)[::-1], 1),
]
_LEAVES = [
    lambda: nn.Conv2d(4, 4, 3, padding=1),
    lambda: nn.Conv2d(4, 4, 1, groups=2, bias=False),
    lambda: nn.BatchNorm2d(4),
    lambda: nn.GroupNorm(2, 4),
    nn.Tanh,
    nn.Identity,
]


class RandomStage(nn.Module):
    def __init__(self, generator, depth):
        super().__init__()
        count = generator.randint(1, 3)
        self.parts = nn.ModuleList(
            RandomStage(generator, depth - 1)
            if depth and generator.random() < 0.6
            else generator.choice(_LEAVES)()
            for _ in range(count)
        )
        self.gains = nn.ParameterList(torch.randn(4, 1, 1) / 4 for _ in range(count))
        self.glue = [generator.choice(_GLUE) for _ in range(count)]
        self.is_residual = generator.random() < 0.3

    def forward(self, x):
        y = x
        for part, gain, glue in zip(self.parts, self.gains, self.glue, strict=True):
            y = glue(gain, part(y)).contiguous()
        return x + y if self.is_residual else y


class RandomModel(nn.Module):
    def __init__(self, input_shape, class_count, seed):
        super().__init__()
        generator = random.Random(seed)
        self.stem, self.head = nn.Conv2d(input_shape[0], 4, 3, 2), nn.Linear(4, class_count)
        self.body = nn.ModuleDict({name: RandomStage(generator, 2) for name in "ab"})
        self.wrap = generator.choice([lambda y: y, lambda y: {"logits": y}, lambda y: (y, None)])

    def forward(self, x):
        x = self.stem(x)
        for stage in self.body.values():
            x = stage(x)
        return self.wrap(self.head(x.mean((2, 3))))


class Slotted:
    __slots__ = ("gains",)

    def __init__(self, gains):
        self.gains = gains


CONTEXT = SimpleNamespace()


class Storing(Scripted):
    """It runs `statement` before `first`, and multiplies the logits by `code` after it."""

    def __init__(self, input_shape, class_count, statement, code):
        super().__init__(input_shape, class_count, "0")
        self.gains, self.outputs, self.scale = [1], [], torch.ones(())
        self.leak = nn.LeakyReLU()
        source = (
            "def forward(self, x):\n"
            "    gain = 1 + bool(x.max() > 100)\n"
            f"    {statement}\n"
            f"    return self.classify(self.first(x)) * {code}"
        )
        exec(source, globals(), names := {})
        self.function = names["forward"]

    def get_gain(self):
        return self.stored[0]


class Gate(nn.Module):
    def __init__(self):
        super().__init__()
        self.gains = [1]

    def get_gain(self):
        return self.gains[0]

    def forward(self, x):
        self.gains = [1 + bool(x.max() > 100)]
        return x.tanh() * self.gains[0]


class Gated(Scripted):
    """The relay omits `gate` and calls `back_gate`. It multiplies the logits by `code`."""

    def __init__(self, input_shape, class_count, code):
        code = f"self.classify(self.back_gate(self.first(self.gate(x)))) * {code}"
        super().__init__(input_shape, class_count, code)
        self.gate, self.back_gate = Gate(), Gate()
        self.first = nn.utils.spectral_norm(self.first)


class Reading(Scripted):
    """It divides by `gain`, which the expression `is_rare` chooses before `first`."""

    def __init__(self, input_shape, class_count, is_rare):
        super().__init__(input_shape, class_count, "0")
        source = (
            "def forward(self, x):\n"
            f"    gain = 2 if {is_rare} else 1\n"
            "    return self.classify(self.first(x * gain)) / gain"
        )
        exec(source, globals(), names := {})
        self.function = names["forward"]


class Appending(nn.Conv2d):
    def forward(self, x, outputs):
        outputs.append(y := super().forward(x))
        return y


class Collecting(Scripted):
    """It returns the layers' outputs beside the logits, and adds `code` to those."""

    def __init__(self, input_shape, class_count, code, has_hook):
        super().__init__(input_shape, class_count, "0")
        self.layers = nn.ModuleList(Appending(3, 3, 1) for _ in range(3))
        self.has_hook, self.function = has_hook, eval(f"lambda x, outputs: {code}")

    def forward(self, x):
        assert torch.isfinite(x).all()
        outputs = []
        handle = self.first.register_forward_hook(lambda *each: outputs.append(each[2]))
        try:
            x = self.first(x)
            for layer in self.layers:
                x = layer(x, [] if self.has_hook else outputs)
        finally:
            handle.remove()
        return {"logits": self.classify(x) + self.function(x, outputs), "outputs": tuple(outputs)}


class PartlyScripted(Scripted):
    def __init__(self, input_shape, class_count):
        code = "self.classify(self.second(self.first(x.roll(random.randint(0, 0), -1))))"
        super().__init__(input_shape, class_count, code)
        self.first = torch.jit.script(self.first)


class Inspected(nn.Tanh):
    def forward(self, x):
        self.weight = x.detach().softmax(1)
        return super().forward(x)


class Inspecting(Scripted):
    """Nothing reads `inspected.weight`, but `forward` loads another layer's `weight`."""

    def __init__(self, input_shape, class_count):
        code = "self.classify(self.first(self.inspected(x.roll(random.randint(0, 0), -1))))"
        super().__init__(input_shape, class_count, f"{code} + self.head.weight.mean()")
        self.inspected = Inspected()
