"""The live page of a sweep whose jobs run on workers."""

from tests.cluster.loopback import WAIT_TIMEOUT_S, wait_for_version, wait_until

from orbitsplit.experiment.analysis.watch.pages import build_live_page


def test_page_has_the_target_and_new_versions_also_in_an_extension(
    cluster, scenario_path, version_gate, tmp_path
):
    (path := tmp_path / "sweep.toml").write_text(
        f'base = "{scenario_path}"\ngrid.seed = [1]\nmodel.local = ["3"]\n'
        'stop.target_metric = "local_accuracy"\nstop.target_value = 0.99\n'
    )
    directory = tmp_path / "sweep"

    def count_points(job_name):
        blocks = build_live_page(directory, job_name).blocks
        return len(blocks[0].curves[0].hours) if blocks and blocks[0].curves else 0

    for version, limit in ((1, 2), (4, 6)):
        version_gate.allow_versions(version)
        arguments = ("--output", directory, "--processes=1", f"--set=stop.max_versions={limit}")
        launcher = cluster.start_command("sweep", path, *arguments, span_machines="auto")
        wait_for_version(directory / "jobs/seed-1", version)
        for job_name in (None, "seed-1"):
            wait_until(lambda name=job_name, count=version: count_points(name) >= count)
            page = build_live_page(directory, job_name)
            assert page.blocks[0].title == "Local accuracy against simulated time"
            assert page.blocks[0].target == 0.99
            assert "shared version" in page.notices[0]
        version_gate.allow_versions()
        assert launcher.wait(WAIT_TIMEOUT_S) == 3
