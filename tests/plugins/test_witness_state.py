"""Measuring a witness's state does not fail a valid plug-in."""

from tests.experiment.studies import STRATEGY_SETTINGS, format_strategy, run_study, write_study


def test_closure_with_an_unassigned_variable_is_accepted(tmp_path):
    header = """
        def create_schedule(decay=None):
            if decay:
                factor = 1 - decay
            return lambda version: factor**version if decay else 1

        get_gain = create_schedule()
        """
    source = format_strategy(header, gain="get_gain(summary.version)")
    write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source})
    run = run_study(tmp_path, overrides={"stop.max_versions": 5})
    assert run.summary["status"] == "finished"


def test_no_object_is_called_without_its_thread(run_tiny, write_plugin, tmp_path):
    """TensorBoard's `SummaryWriter` blocks for good in a process that lacks its thread."""
    source = f"""
        import threading

        class Plugin:
            def __init__(self):
                self.stopped = threading.Event()
                self.thread = threading.Thread(target=self.stopped.wait, daemon=True)
                self.thread.start()

            def __del__(self):
                self.stopped.set()

            def compute_loss(self, logits, targets, context):
                with open("{tmp_path}/states.txt", "a") as stream:
                    print(self.thread.is_alive(), file=stream)
                return logits.square().mean()
        """
    overrides = {"training.algorithm_factory": write_plugin(source), "stop.max_versions": 2}
    assert run_tiny("run", overrides, process_limit=4).summary["status"] == "finished"
    assert set((tmp_path / "states.txt").read_text().split()) == {"True"}
