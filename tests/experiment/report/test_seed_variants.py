"""Variants that differ only in their seeds are replicates."""

from pathlib import Path

from orbitsplit.experiment.analysis.report.sweep_jobs import JobResult, group_jobs


def test_variants_that_set_only_seeds_are_pooled():
    jobs = [
        JobResult(
            name, Path(name), {"variant": name}, "finished", inputs={"seed": seed, "model.cut": cut}
        )
        for name, seed, cut in [("a", "1", "1"), ("b", "2", "1"), ("deep", "3", "2")]
    ]
    seeds = {group.label: [job.seeds[0] for job in group.jobs] for group in group_jobs(jobs)}
    assert seeds == {"a + b": [1, 2], "deep": [None]}
