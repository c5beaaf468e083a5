"""Files that a native library or a subprocess reads, or that the user's code keeps open."""

import sqlite3

import numpy as np
import pytest
import soundfile
import torch
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    format_model,
    format_strategy,
    get_digest,
    list_artifacts,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import InputError

HEADER = "import os, sqlite3, subprocess\nPATH = Path(__file__).with_name('gain.wav')\n"
QUERY = "execute('select gain from gains').fetchone()[0]"


def write_text(path, gain):
    path.write_text(str(gain))


def write_audio(path, gain):
    soundfile.write(path, [gain / 4] * 4, 8000)


def write_database(path, gain):
    with sqlite3.connect(path) as database:
        database.executescript(
            f"drop table if exists gains; create table gains(gain); insert into gains values ({gain})"
        )


def write_hdf5(path, gain):
    with pytest.importorskip("h5py").File(path, "w") as file:
        file["gain"] = gain


def write_floats(path, gain):
    np.float32([gain]).tofile(path)


def write_tensor(path, gain):
    torch.save(torch.tensor(gain), path)


# The function that writes the file, and the expression that reads it
READERS = {
    "soundfile": (write_audio, "4 * __import__('soundfile').read(PATH)[0][0]"),
    "av": (
        write_audio,
        "next(__import__('av').open(str(PATH)).decode()).to_ndarray()[0, 0] / 8192",
    ),
    "h5py": (write_hdf5, "__import__('h5py').File(PATH)['gain'][()]"),
    "sqlite_uri": (write_database, f"sqlite3.connect(f'file:{{PATH}}?mode=ro', uri=True).{QUERY}"),
    "attached_database": (
        write_database,
        f"sqlite3.connect(':memory:').execute('attach ? as other', ['gain' + '.wav']).{QUERY}",
    ),
    "from_file": (write_floats, "__import__('torch').from_file(str(PATH), size=1)"),
    "mapped_tensor": (write_tensor, "__import__('torch').load(PATH, mmap=True)"),
    "subprocess": (write_text, "subprocess.check_output(['cat', PATH.name], cwd=PATH.parent)"),
    "shell": (write_text, "os.popen(f'cat <{PATH}').read()"),
}


def format_edit(directory):
    """The shell's write stands for the user's. It happens once, after version 1."""
    command = (
        f"cd {directory}; rm pending 2>&- && printf 2222 | dd of=gain.wav conv=notrunc status=none"
    )
    return (
        f"(os.path.exists('{directory}/run/versions/000001.json') and os.system('{command}') and 0)"
    )


@pytest.mark.parametrize("kind", READERS)
def test_file_that_is_read_natively_in_a_later_round_is_an_input(tmp_path, kind):
    write_file, expression = READERS[kind]
    source = format_strategy(HEADER, gain=f"(1 if summary.version < 2 else float({expression}))")
    write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source})
    write_file(tmp_path / "gain.wav", 1)
    assert run_study(tmp_path).summary["status"] == "finished"
    write_file(tmp_path / "gain.wav", 2)
    with pytest.raises(InputError, match=r"gain\.wav"):
        run_study(tmp_path, resume=True, overrides={"stop.max_versions": 3})


@pytest.mark.parametrize(
    ("write_file", "handle", "factor"),
    [
        (write_database, "sqlite3.connect(PATH)", f"HANDLE.{QUERY}"),
        (write_tensor, "torch.load(PATH, mmap=True)", "1"),
        (write_audio, "__import__('soundfile').SoundFile(PATH)", "1"),
        (write_floats, "np.memmap(PATH, np.float32, 'r+')", "float(HANDLE[0])"),
        (write_text, "os.open(PATH, os.O_RDONLY)", "float(os.pread(HANDLE, 1, 0))"),
        (write_text, "None", "(1 if self.training or not is_late() else float(PATH.read_text()))"),
    ],
    ids=["sqlite", "mapped_tensor", "soundfile", "mapped_array", "descriptor", "reopened"],
)
def test_edit_of_a_file_that_a_layer_still_reads_does_not_reach_the_job(
    tmp_path, write_file, handle, factor
):
    header = f"{HEADER}HANDLE = {handle}\n"
    header += f"is_late = lambda: os.path.exists('{tmp_path}/run/versions/000000.json')\n"
    source = format_model(header, gain="1", factor=f"({factor} + {format_edit(tmp_path)})")
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": source})
    write_file(tmp_path / "gain.wav", 1)
    options = {"overrides": {"stop.max_versions": 4}}
    expected = get_digest(run_study(tmp_path, "reference", **options))
    write_files(tmp_path, {"pending": ""})
    assert get_digest(run_study(tmp_path, **options)) == expected
    assert (tmp_path / "gain.wav").read_bytes().startswith(b"2222")


@pytest.mark.parametrize(
    ("write_file", "statement"),
    [
        (write_text, "os.system(f'echo 1 >> {PATH}')"),
        (write_database, "sqlite3.connect(PATH).executescript('insert into gains values (1)')"),
        (write_audio, "__import__('soundfile').write(PATH, [summary.version / 9], 8000)"),
    ],
    ids=["shell", "sqlite", "soundfile"],
)
def test_log_that_is_written_natively_in_later_rounds_is_an_artifact(
    tmp_path, write_file, statement
):
    source = format_strategy(HEADER, gain=f"(1 if summary.version < 2 else [{statement}, 1][1])")
    write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source})
    write_file(tmp_path / "gain.wav", 1)
    content = (tmp_path / "gain.wav").read_bytes()
    run = run_study(tmp_path, overrides={"stop.max_versions": 4})
    assert run.summary["status"] == "finished"
    (artifact,) = list_artifacts(run, "gain.wav")
    assert artifact.read_bytes() != content == (tmp_path / "gain.wav").read_bytes()


def test_each_process_has_its_own_offset_in_an_open_file(tmp_path):
    """A child's read would otherwise move the offset between another's seek and read."""
    header = """
        import os
        DESCRIPTOR, PID = os.open(Path(__file__).with_name("gain.txt"), os.O_RDONLY), os.getpid()

        def read_gain():
            if os.getpid() == PID:
                return 1 + os.lseek(DESCRIPTOR, 0, os.SEEK_CUR)
            os.lseek(DESCRIPTOR, os.getpid(), os.SEEK_SET)
            if os.fork() == 0:
                os.lseek(DESCRIPTOR, 0, os.SEEK_SET)
                os._exit(0)
            os.wait()
            assert os.lseek(DESCRIPTOR, 0, os.SEEK_CUR) == os.getpid()
            return 1
        """
    files = {
        "model.py": format_model(header, "1", "(1 if self.training else read_gain())"),
        "gain.txt": "1",
    }
    assert run_study(write_study(tmp_path, MODEL_SETTINGS, files)).summary["status"] == "finished"
