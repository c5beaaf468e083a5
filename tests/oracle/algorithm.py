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
