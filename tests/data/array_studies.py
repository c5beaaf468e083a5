"""Studies whose clips are a directory of arrays, or files that a PyTorch data set reads."""

import numpy as np
from tests.experiment.studies import write_study

from orbitsplit.data.synthetic import generate_calls
from orbitsplit.scenario.sections.data import SyntheticCalls

_CALLS = generate_calls(
    SyntheticCalls(
        class_count=4, image_shape=(12, 12), train_clips_per_class=80, test_clips_per_class=10
    )
)
ARRAYS = {
    name: np.interp(array, (array.min(), array.max()), (0, 255)).astype(np.uint8)
    if "images" in name
    else array
    for name, array in _CALLS.items()
    if name != "class_names"
}
# As float32, its clips exceed `MAX_CONVERTED_BYTE_COUNT`.
LARGE_ARRAYS = ARRAYS | {
    name: np.concatenate([ARRAYS[name]] * 1500) for name in ("train_images", "train_labels")
}
FACTORY_SETTINGS = 'data.factory = "clips.py:create"\ndata.root_path = "recordings"\n'
FACTORY = """
import numpy as np
import torch

class Clips(torch.utils.data.Dataset):
    def __init__(self, root, split):
        self.stream = open(root / f"{{split}}.bin", "rb")  # Forks would share its offset.
        self.labels = np.load(root / split / "labels.npy")

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        self.stream.seek(144 * index)
        clip = torch.tensor(list(self.stream.read(144)), dtype=torch.uint8).view(1, 12, 12)
        label = int(self.labels[index])
        return {item}

def create(root, gain: int = 1):
    train, test = Clips(root, "train"), Clips(root, "test")
    return {result}
"""


def write_arrays(directory, arrays=ARRAYS):
    directory.mkdir(parents=True, exist_ok=True)
    for name, array in arrays.items():
        np.save(directory / f"{name}.npy", array)
    return directory


def write_factory_study(directory, item="clip, label", result='{"train": train, "test": test}'):
    files = {"clips.py": FACTORY.format(item=item, result=result)}
    study = write_study(directory, FACTORY_SETTINGS, files)
    for split in ("train", "test"):
        write_arrays(study / "recordings" / split, {"labels": ARRAYS[f"{split}_labels"]})
        (study / f"recordings/{split}.bin").write_bytes(ARRAYS[f"{split}_images"].tobytes())
    return study
