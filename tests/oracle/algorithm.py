"""SCAFFOLD whose relay state follows the sent change, which a payload's record has exactly.

The oracle could not otherwise see that state, and with Adam its rounding errors grow in each round.
"""


class Algorithm:
    def create_broadcast(self, parameters):
        return {name: 0 * value for name, value in parameters.items()}

    create_relay_state = create_broadcast

    def correct_gradient(self, name, gradient, parameter, context):
        return gradient + (context.broadcast[name] - context.relay_state[name])

    def compute_extras(self, change, context):
        lengths = {name: context.step_counts[name] * context.learning_rate for name in change}
        return {name: -context.broadcast[name] - change[name] / lengths[name] for name in change}

    def update_relay_state(self, change, sent_change, context):
        extras = self.compute_extras(sent_change, context)
        return {name: value + extras[name] for name, value in context.relay_state.items()}

    def update_broadcast(self, broadcast, mean_extras, summary):
        fraction = summary.contribution_count / summary.relay_count
        return {name: value + fraction * mean_extras[name] for name, value in broadcast.items()}


class FixMatch:
    """Its strong view is a mirror image and its guesses are soft, so it has no draw and no threshold."""

    uses_unlabelled_clips = True

    def __init__(self, is_multilabel: bool):
        self.is_multilabel = is_multilabel

    def augment_batch(self, clips, targets, context):
        return (clips, clips.flip(3)), targets

    def compute_loss(self, logits, targets, context):
        (weak, strong), is_labelled = logits, context.is_labelled[:, None]
        guesses = context.outputs[0].detach()
        guesses = guesses.sigmoid() if self.is_multilabel else (2 * guesses).softmax(1)
        logits, targets = weak.where(is_labelled, strong), targets.where(is_labelled, guesses)
        if self.is_multilabel:
            return (logits.exp().log1p() - logits * targets).sum(1).mean()
        return -(logits.log_softmax(1) * targets).sum(1).mean()


class AlgorithmAndFixMatch(FixMatch, Algorithm):
    pass
