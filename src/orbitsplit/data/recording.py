"""One file or segment that is to be imported."""

from dataclasses import dataclass
from pathlib import Path

MAX_RECORDING_COUNT = 5_000_000

TEXT_SUFFIXES = (".txt", ".tsv", ".csv", ".aup3", ".json", ".xml")
SPLIT_NAMES = {
    **dict.fromkeys(("train", "training"), "train"),
    **dict.fromkeys(("validation", "valid", "val", "dev", "development"), "validation"),
    **dict.fromkeys(("test", "testing", "eval", "evaluation", "holdout", "heldout"), "test"),
}


@dataclass(frozen=True)
class Recording:
    """`name` is the path relative to the source. `species` is empty if it is unknown.

    `segment_s` is a start and an end; None is the whole file. `warning` names an assumption.
    """

    path: Path
    name: str
    species: str
    sensor: int | None = None
    segment_s: tuple[float, float] | None = None
    split: str | None = None
    skip_reason: str = ""
    is_unannotated_time: bool = False
    species_depth: int | None = None  # of the directory in `name` that gave the species
    warning: str = ""
    sensor_name: str = ""  # as the source spells it

    @property
    def is_labelled_by_directory(self) -> bool:
        return self.species_depth is not None

    @property
    def label(self) -> str:
        if self.is_unannotated_time:
            return f"{self.name}, unannotated time"
        if self.segment_s is None:
            return self.name
        return f"{self.name} from {self.segment_s[0]:g} to {self.segment_s[1]:g} s"
