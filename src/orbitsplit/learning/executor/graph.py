"""Collects the instructions of a forward pass, and derives those of its backward pass."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from orbitsplit.learning.executor.calls import (
    IDENTITY,
    Activation,
    Formula,
    Instruction,
    Term,
    create_copy,
    create_map,
    create_sum,
)
from orbitsplit.learning.executor.views import (
    Buffer,
    Region,
    Shape,
    View,
    create_similar_view,
    create_view,
    merge_axes,
    view_buffer,
)


def needs_gradient(term: object) -> bool:
    return isinstance(term, View) and term.needs_gradient


class Graph:
    """The gradient of a buffer has that buffer's layout, so a view needs no backward operation."""

    def __init__(self, clip_count: int) -> None:
        self.clip_count = clip_count
        self.instructions: list[Instruction] = []
        # For some values, a function that computes an activation of that value in the same pass.
        self.fusions: dict[View, Callable[[Activation], View]] = {}
        self._tape: list[Callable[[], None]] = []
        self._copies: dict[tuple[View, Shape], View] = {}
        # A gradient is the sum of its accumulator and of terms that are other values' buffers.
        self._accumulators: dict[Buffer, Buffer] = {}
        self._shared_terms: defaultdict[Buffer, list[Buffer]] = defaultdict(list)

    def emit_map(
        self,
        target: View,
        *terms: Term,
        formula: Formula = Formula.ACTIVATE,
        activation: Activation = IDENTITY,
    ) -> View:
        self.instructions.append(create_map(formula, activation, [target, *terms], self.clip_count))
        return target

    def emit_fill(self, target: View, value: float = 0) -> View:
        return self.emit_map(target, 0.0, 0.0, value)

    def emit_copy(self, target: View, source: View) -> View:
        self.instructions.append(create_copy(target, source, self.clip_count))
        return target

    def emit_sum(self, target: View, left: View, right: Term) -> None:
        self.instructions.append(create_sum(target, left, right, self.clip_count))

    def record_operation(
        self, output: View, sources: Iterable[object], differentiate: Callable[[View], None]
    ) -> View:
        """Return `output`. If it gets a gradient, `differentiate` passes that to the `sources`."""

        def run_backward() -> None:
            if gradient := self.take_gradient(output):
                differentiate(gradient)

        if not any(map(needs_gradient, sources)):
            return output
        self.record_backward(run_backward)
        return output._replace(needs_gradient=True)

    def record_backward(self, run_backward: Callable[[], None]) -> None:
        self._tape.append(run_backward)

    def emit_backward_pass(self) -> None:
        while self._tape:
            self._tape.pop()()

    def arrange_view(self, view: View, order: Sequence[int]) -> View:
        """Return `view`, or a copy, as a whole buffer with the axes in `order`."""
        if view.has_order(order):
            return view
        if (key := (view, tuple(order))) not in self._copies:
            copy = self.emit_copy(create_view(view.shape, view.buffer.is_batched, order), view)
            self._copies[key] = self.record_operation(
                copy, [view], lambda gradient: self.add_gradient(view, gradient)
            )
        return self._copies[key]

    def reshape_view(self, view: View, shape: Shape) -> View:
        order = range(len(view.shape))
        result = view.try_reshape(shape) or self.arrange_view(view, order).try_reshape(shape)
        assert result is not None
        return result

    def get_accumulator(self, view: View) -> View:
        """Return the memory to which instructions add terms of the gradient of `view`."""
        if view.buffer not in self._accumulators:
            accumulator = self._create_accumulator(view.buffer)
            if not accumulator.region:  # The caller supplies zeros.
                self.emit_fill(_view_values(accumulator))
        return view._replace(buffer=self._accumulators[view.buffer], needs_gradient=False)

    def add_gradient(self, view: Term | None, term: View, factor: Term = 1.0) -> None:
        """Add `term` x `factor`, which have the shape of `view`, to its gradient if it needs one."""
        if not (isinstance(view, View) and view.needs_gradient):
            return
        axes = merge_axes([view, term], term.list_axes())
        is_aligned = all(first == second for _, (first, second) in axes)
        is_aligned &= view.buffer.is_batched == term.buffer.is_batched
        is_transposed = bool(axes) and max(axes[-1][1]) > 1
        if view.is_broadcast():
            self.emit_sum(self.get_accumulator(view), term, factor)
        elif factor == 1 and is_aligned and view.covers_buffer() and term.covers_buffer():
            self._shared_terms[view.buffer].append(term.buffer)
        elif view.covers_buffer() and view.buffer not in self._accumulators:
            target = view._replace(buffer=self._create_accumulator(view.buffer))
            self.emit_copy(target, term) if factor == 1 else self.emit_map(target, term, factor, 0)
        else:
            if factor == 1 and is_transposed:
                term = self.emit_copy(create_similar_view(view), term)
            target = self.get_accumulator(view)
            self.emit_map(target, term, factor, target)

    def take_gradient(self, view: View) -> View | None:
        """Return the finished gradient of `view`, or None if the output does not depend on it."""
        buffer = view.buffer
        terms = self._shared_terms.pop(buffer, [])
        if buffer in self._accumulators:
            terms.insert(0, self._accumulators[buffer])
        elif len(terms) > 1 or (terms and buffer.region):
            first, second = _view_values(terms[0]), terms[1:] and _view_values(terms[1])
            terms[:2] = [self._create_accumulator(buffer)]
            self.emit_map(_view_values(terms[0]), first, 1.0, second or 0.0)
        for term in terms[1:]:
            self.emit_map(total := _view_values(terms[0]), _view_values(term), 1.0, total)
        return view._replace(buffer=terms[0], needs_gradient=False) if terms else None

    def _create_accumulator(self, buffer: Buffer) -> Buffer:
        region = buffer.region and Region("gradient", buffer.region.name)
        self._accumulators[buffer] = Buffer(buffer.value_count, buffer.is_batched, region)
        return self._accumulators[buffer]


def _view_values(buffer: Buffer) -> View:
    return view_buffer(buffer, (buffer.value_count,))
