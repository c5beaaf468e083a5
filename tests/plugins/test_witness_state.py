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
