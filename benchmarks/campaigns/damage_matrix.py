"""Damages each region of each kind of stored file in turn, then loses two other satellites.

A `finished` run is read, recovered and extended. An `interrupted` one is read, recovered and
resumed by a replay, and a `cold` one by a cold start. A `live` job runs on for over 3W after the
damage to a disk, and must then survive the loss of the other two holders.
Each command must give the undamaged run's result, or an error that names the damaged file.
It needs a C compiler, for the read errors.
"""

import collections
import contextlib
import itertools
import os
import random
import re
import shutil
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from forked_commands import Output, preload_simulator, run_forked_command
from harness import (
    PROGRAM,
    REPOSITORY_DIRECTORY,
    Campaign,
    Job,
    create_parser,
    open_campaign,
    print_result,
    request_cold_start,
)
from version_gate import VersionGate

from orbitsplit.experiment.execution.local_executor import build_server_environment
from orbitsplit.records.disk_format import BLOCK_BYTES, ROOT_COUNT, encode_disk
from orbitsplit.records.disk_reader import find_disk_file, open_disk_file
from orbitsplit.records.layout import DIVERGENCE_FILE

SCENARIO_PATH = REPOSITORY_DIRECTORY / "tests/experiment/format-1/scenario.toml"
STATES = ("finished", "interrupted", "cold", "live")
DAMAGES = ("flip", "truncate", "read_error")
OLDER_VERSION, INTERRUPTED_VERSION, FINAL_VERSION, EXTENDED_VERSION, LIVE_VERSION = 1, 4, 6, 8, 20
DAMAGED_DISK_NOTE = "1 disks are damaged"  # of P3
DIGIT_COUNT = 3  # flipped in each text file, which then still parses


class Case(NamedTuple):
    name: str
    region: str
    offset: int
    damage: str


def run_readers(directory: Path) -> dict[str, Output]:
    return {name: run_forked_command(name, directory) for name in ("history", "verify")}


def read_versions(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.glob("[0-9]*")}


def list_holders(directory: Path) -> list[Path]:
    """Return the satellites' disks, first those with version 1, and the largest first."""

    def get_rank(path: Path) -> tuple[bool, int]:
        with open_disk_file(path) as disk:
            values = disk.read_all()
        return "version/000001" not in values, -len(values)

    paths = map(find_disk_file, sorted(directory.glob("nodes/satellite-*")))
    return sorted(filter(None, paths), key=get_rank)


def find_regions(path: Path) -> dict[str, int]:
    content = path.read_bytes()
    if path.name == "node.store":
        with open_disk_file(path) as disk:
            root, extents = disk.state.root, disk.state.extents
        regions = {f"root-{block}": block * BLOCK_BYTES + 9 for block in range(ROOT_COUNT)}
        for key, extent in (extents | ({"index": root.index} if root.index else {})).items():
            regions[key] = extent.block * BLOCK_BYTES + extent.byte_count // 2
        return regions
    regions = {"start": 0, "middle": len(content) // 2, "end": len(content) - 2}
    if content.isascii():
        offsets = [match.start() for match in re.finditer(rb"\d", content)]
        sample = random.Random(path.name).sample(offsets, min(DIGIT_COUNT, len(offsets)))
        regions |= {f"digit-{offset}": offset for offset in sample}
    return regions


def list_cases(directory: Path) -> Iterator[Case]:
    """Names that differ only in their numbers are one kind, of which the last file is damaged."""
    kinds = {
        re.sub(r"[0-9a-f]{32,}|\d+", "N", str(path.relative_to(directory))): path
        for path in sorted(directory.rglob("*"))
        if path.is_file() and path.stat().st_size > 1 and not path.match(DIVERGENCE_FILE)
    }
    for path in (kinds | {"nodes/satellite-N/node.store": list_holders(directory)[0]}).values():
        name = str(path.relative_to(directory))
        for (region, offset), damage in itertools.product(find_regions(path).items(), DAMAGES):
            # Other files are read whole, so that the offset of a read error does not matter.
            is_read_in_parts = path.suffix in (".log", ".store")
            if damage == "read_error" and region != "middle" and not is_read_in_parts:
                continue
            if damage == "flip" or not region.startswith("digit"):
                yield Case(name, region, offset, damage)
        yield Case(name, "file", 0, "older_copy")


@contextlib.contextmanager
def damage_file(directory: Path, case: Case, older_directory: Path) -> Iterator[None]:
    """A file that `older_directory` lacks is deleted. A read error lasts until the exit."""
    path, sector_path = directory / case.name, Path(os.environ["BAD_SECTOR_PATH"])
    # The open descriptor also prevents the reuse of the inode.
    with path.open("r+b", 0) as stream, sector_path.open("r+b", 0) as sector:
        if case.damage == "flip":
            value = os.pread(stream.fileno(), 1, case.offset)[0]
            os.pwrite(stream.fileno(), bytes([value ^ 1]), case.offset)
        elif case.damage == "truncate":
            stream.truncate(case.offset)
        elif case.damage == "read_error":
            sector.write(struct.pack("Qq", path.stat().st_ino, case.offset))
        elif (older_directory / case.name).exists():
            stream.truncate(stream.write((older_directory / case.name).read_bytes()))
        else:
            path.unlink()
        try:
            yield
        finally:
            os.pwrite(sector.fileno(), bytes(16), 0)


def classify_error(output: Output, case: Case) -> str:
    text, path = output.stdout + output.stderr, Path(case.name)
    names = [path.name]
    if path.name == "node.store":
        names = [path.parent.name, DAMAGED_DISK_NOTE, "is intact on 2 live"]
    if path.parent.name in ("versions", "audit") and path.stem.isdigit():
        names.append(f"ersion {int(path.stem)}")
    is_named = "Traceback" not in text and any(name in text for name in names)
    return "named_error" if is_named else "FAILED: the error does not name the file"


def classify_reader(output: Output, expected: Output, case: Case, is_finished: bool) -> str:
    if output.exit_status:
        return classify_error(output, case)
    if output.stdout == expected.stdout:
        return "right"
    # An interrupted job's logs end at the first damage beyond their synced length.
    is_prefix = set(output.stdout.splitlines()) < set(expected.stdout.splitlines())
    if is_prefix and case.name.startswith("history/") and not is_finished:
        return "fewer_rows"
    is_named = " partial " in output.stdout or DAMAGED_DISK_NOTE in output.stdout
    is_named |= case.name == "summary.json" and "the job has not ended" in output.stdout
    return "named_omission" if is_named else "FAILED: another output"


def classify_recovery(directory: Path, expected: dict[str, bytes], may_lose: bool) -> str:
    shutil.rmtree(destination := directory.with_name("recovered"), ignore_errors=True)
    output = run_forked_command("recover", directory, "--output", destination)
    actual = read_versions(destination)
    if not (actual | read_versions(destination / "unconfirmed")).items() <= expected.items():
        return "FAILED: wrong bytes"
    if output.exit_status:
        is_true = may_lose and actual != expected and "Traceback" not in output.stderr
        return "named_error" if is_true else f"FAILED: {output.stderr[-300:]}"
    return "right" if len(actual) >= len(expected) else "FAILED: versions are missing"


class Matrix:
    def __init__(self, campaign: Campaign, state: str) -> None:
        self.campaign, self.state = campaign, state
        self.root = campaign.directory / state
        self.root.mkdir()
        self.directory, self.older, self.source = (
            self.root / name for name in ("run", "older", "source")
        )
        self.version_count = {"finished": EXTENDED_VERSION, "live": LIVE_VERSION}.get(
            state, FINAL_VERSION
        )
        self.continue_run()
        self.final_versions = read_versions(self.directory / "versions")
        self.final_metrics = (self.directory / "metrics.csv").read_bytes()
        with self.start_gated_job() as (job, gate):
            if state == "finished":
                gate.allow_versions()
                campaign.expect_success(job)
        self.directory.rename(self.source)
        if state == "cold":
            request_cold_start(self.source)
            with open_disk_file(path := list_holders(self.source)[0]) as disk:
                path.write_bytes(encode_disk(disk.read_all()))  # It then has an index.
        shutil.copytree(self.source, self.directory)
        self.outputs = run_readers(self.directory)
        run_forked_command("recover", self.directory, "--output", self.root / "stored")
        self.stored_versions = read_versions(self.root / "stored")

    @contextlib.contextmanager
    def start_gated_job(self) -> Iterator[tuple[Job, VersionGate]]:
        """Yield a job that is blocked after `INTERRUPTED_VERSION`, and has an `older` copy."""
        for directory in (self.directory, self.older):
            shutil.rmtree(directory, ignore_errors=True)
        gate = VersionGate(self.root / "gate")
        version_count = LIVE_VERSION if self.state == "live" else FINAL_VERSION
        settings = [f"stop.max_versions={version_count}", "runtime.checkpoint_interval_s=0.02"]
        command = self.campaign.format_command(self.directory, settings)
        job = Job(self.directory, command, self.campaign.timeout_s, gate.environment)
        try:
            for version in (OLDER_VERSION, INTERRUPTED_VERSION):
                gate.allow_versions(version)
                job.wait_until(lambda version=version: job.has_version(version))
                gate.blocked_path.unlink(missing_ok=True)
                job.wait_until(gate.blocked_path.exists)
                if version == OLDER_VERSION:
                    with contextlib.suppress(shutil.Error):  # The job deletes old checkpoints.
                        shutil.copytree(self.directory, self.older)
            yield job, gate
        finally:
            job.kill()

    def continue_run(self) -> Output:
        settings = [f"stop.max_versions={self.version_count}"]
        command = self.campaign.format_command(self.directory, settings, ["--resume"])
        return run_forked_command(*command[len(PROGRAM) :], timeout_s=self.campaign.timeout_s)

    def classify_continuation(self, output: Output, case: Case) -> str:
        if output.exit_status:
            return classify_error(output, case)
        try:
            versions = read_versions(self.directory / "versions")
            metrics = (self.directory / "metrics.csv").read_bytes()
        except OSError as error:
            return f"FAILED: {error}"
        if self.state != "cold":
            is_right = (versions, metrics) == (self.final_versions, self.final_metrics)
        else:
            is_right = versions.items() >= self.stored_versions.items()
            is_right &= len(versions) > 2 * self.version_count
        return "right" if is_right else "FAILED: other versions or metrics"

    def run_stored_case(self, case: Case) -> tuple[dict[str, str], dict[str, Output]]:
        shutil.rmtree(self.directory)
        shutil.copytree(self.source, self.directory)
        holders = list_holders(self.directory)
        is_holder = holders[0] == self.directory / case.name
        with damage_file(self.directory, case, self.older):
            outputs = run_readers(self.directory)
            outcomes = {
                name: classify_reader(output, self.outputs[name], case, self.state == "finished")
                for name, output in outputs.items()
            }
            for lost_count in (1, 2):
                holders[lost_count].rename(self.root / f"lost-{lost_count}")
                outcomes[f"recover_without_{lost_count}"] = classify_recovery(
                    self.directory, self.stored_versions, is_holder and lost_count == 2
                )
            if is_holder:  # The promise covers two satellites in all.
                (self.root / "lost-2").rename(holders[2])
            outputs["continue"] = self.continue_run()
            outcomes["continue"] = self.classify_continuation(outputs["continue"], case)
        return outcomes, outputs

    def run_live_case(self, case: Case) -> tuple[dict[str, str], dict[str, Output]]:
        with self.start_gated_job() as (job, gate), damage_file(self.directory, case, self.older):
            gate.allow_versions()
            output = Output(job.wait_for_exit(), job.read_log_tail(), "")
            if output.exit_status != 0:
                return {"run": "FAILED: the job did not finish"}, {"run": output}
            holders = list_holders(self.directory)
            for path in [path for path in holders if path != self.directory / case.name][:2]:
                path.unlink()
            versions = read_versions(self.directory / "versions")
            return {"recover_without_2": classify_recovery(self.directory, versions, False)}, {}

    def run_cases(self, pattern: str) -> None:
        counts: collections.Counter[str] = collections.Counter()
        for case in list_cases(self.source):
            is_live = self.state == "live"
            if not re.search(pattern, ":".join(map(str, case))):
                continue
            if is_live and not case.name.startswith("nodes/"):
                continue
            outcomes, outputs = (self.run_live_case if is_live else self.run_stored_case)(case)
            print_result(state=self.state, **case._asdict(), **outcomes)
            counts.update(["case_count", *(text.split(":")[0] for text in outcomes.values())])
            for command, text in outcomes.items():
                output = outputs.get(command, Output(None, "", ""))
                details = f"{output.exit_status}\n{output.stdout[-1500:]}{output.stderr[-1500:]}"
                message = f"{self.state} {case} {command}: {text}; exit status {details}"
                self.campaign.expect(not text.startswith("FAILED"), message)
        print_result(state=self.state, **counts)


def restart_with_bad_sector_library() -> None:
    with tempfile.TemporaryDirectory() as directory:
        library_path, sector_path = Path(directory, "bad_sector.so"), Path(directory, "sector")
        source_path = Path(__file__).with_name("bad_sector.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        sector_path.write_bytes(bytes(16))
        variables = {"LD_PRELOAD": str(library_path), "BAD_SECTOR_PATH": str(sector_path)}
        environment = build_server_environment("") | variables
        sys.exit(subprocess.call([sys.executable, *sys.argv], env=environment))


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_PATH)
    parser.set_defaults(processes=1, timeout_s=300)
    parser.add_argument("--states", nargs="+", choices=STATES, default=STATES)
    parser.add_argument("--cases", default="", help="a regex for NAME:REGION:OFFSET:DAMAGE")
    arguments = parser.parse_args()
    if "BAD_SECTOR_PATH" not in os.environ:
        restart_with_bad_sector_library()
    preload_simulator()
    with open_campaign(arguments) as campaign:
        for state in arguments.states:
            Matrix(campaign, state).run_cases(arguments.cases)


if __name__ == "__main__":
    main()
