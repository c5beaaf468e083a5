"""The `[data]` table."""

import datetime
from typing import Annotated, Literal

from msgspec import Meta

from orbitsplit.scenario.sections.base import Arguments, Section, convert_to_utc

MAX_CLASS_COUNT = 10_000
MAX_CLIPS_PER_SENSOR = 1_000_000
MAX_SYNTHETIC_VALUE_COUNT = 500_000_000

ImageSide = Annotated[int, Meta(ge=4, le=1024)]
SpeciesCount = Annotated[int, Meta(ge=1, le=MAX_CLASS_COUNT)]


class LogNormalCount(Section):
    """A count drawn from a log-normal distribution, rounded, and at least 1."""

    median: Annotated[
        float, Meta(ge=1, le=MAX_CLIPS_PER_SENSOR, description="Median of the count.")
    ] = 32.0
    sigma: Annotated[
        float, Meta(ge=0, le=5, description="Standard deviation of its natural logarithm.")
    ] = 1.0


class SyntheticCalls(Section):
    """The built-in spectrograms, used when `data.path` is absent."""

    class_count: Annotated[
        int, Meta(ge=2, le=MAX_CLASS_COUNT, description="Number of species.")
    ] = 30
    image_shape: Annotated[
        tuple[ImageSide, ImageSide], Meta(description="Frequency bands and time frames.")
    ] = (32, 32)
    train_clips_per_class: Annotated[
        int, Meta(ge=1, description="Training clips of each species.")
    ] = 400
    test_clips_per_class: Annotated[int, Meta(ge=1, description="Test clips of each species.")] = 60
    noise_level: Annotated[
        float,
        Meta(
            ge=0,
            le=100,
            description="Scales the background, and up to 1 the share of clips without their call.",
        ),
    ] = 1.0
    seed: Annotated[
        int,
        Meta(ge=0, description="Selects the data set, which the job's `seed` does not change."),
    ] = 0

    def __post_init__(self) -> None:
        clip_count = self.class_count * (self.train_clips_per_class + self.test_clips_per_class)
        if clip_count * self.image_shape[0] * self.image_shape[1] > MAX_SYNTHETIC_VALUE_COUNT:
            raise ValueError(
                f"class_count = {self.class_count}, train_clips_per_class = "
                f"{self.train_clips_per_class}, test_clips_per_class = {self.test_clips_per_class} "
                f"and image_shape = {list(self.image_shape)} exceed the limit of "
                f"{MAX_SYNTHETIC_VALUE_COUNT} values"
            )


class Season(Section):
    """A period in which sensors record some species. A species can have several."""

    start_utc: Annotated[
        datetime.datetime | None,
        Meta(description="A date or a time. Absent: `constellation.start_utc`."),
    ] = None
    end_utc: Annotated[
        datetime.datetime | None,
        Meta(description="Required. A date means its beginning, 00:00 UTC."),
    ] = None
    species: Annotated[
        tuple[int | str, ...], Meta(description="Class indices or names. Empty: all.")
    ] = ()
    regions: Annotated[
        tuple[str, ...], Meta(description="Those of the sensors' home relays. Empty: all.")
    ] = ()

    def __post_init__(self) -> None:
        if self.end_utc is None:
            raise ValueError("end_utc is required")
        if self.start_utc and convert_to_utc(self.start_utc) >= convert_to_utc(self.end_utc):
            raise ValueError(f"end_utc = {self.end_utc} must be after start_utc = {self.start_utc}")


class Data(Section):
    """The data set, and which training clips each sensor holds."""

    path: Annotated[
        str | None,
        Meta(
            description="`.npz` with `train_images`, `train_labels`, `test_images`, `test_labels` "
            "and optionally `class_names`, `validation_images` and `validation_labels`; or a directory "
            "of those as `.npy` files, which are memory-mapped. Without it or `factory`: built-in synthetic calls."
        ),
    ] = None
    factory: Annotated[
        str | None,
        Meta(
            description='`"file.py:function"` or `"module:function"`. It gets any `root_path`, and '
            "returns [map-style PyTorch data sets](data.md#a-pytorch-data-set) by split."
        ),
    ] = None
    root_path: Annotated[
        str | None, Meta(description="The directory whose files `factory` reads in place.")
    ] = None
    arguments: Arguments = None
    labelled_fraction: Annotated[
        float,
        Meta(
            ge=0,
            le=1,
            description="The probability that a training clip keeps its label, and is not "
            "[unlabelled](unlabelled-clips.md).",
        ),
    ] = 1.0
    partition_path: Annotated[
        str | None,
        Meta(description="CSV `sensor,clip_index`. It replaces the generated partition."),
    ] = None
    arrivals_path: Annotated[
        str | None,
        Meta(
            description="CSV `time_s,sensor,clip_index`: when a sensor [records a clip](seasons.md#clips). "
            "It replaces the generated partition, and adds to that of `partition_path`."
        ),
    ] = None
    seasons: Annotated[
        tuple[Season, ...] | None,
        Meta(
            description="Each clip of the partition arrives at a random time of its species' "
            "[season](seasons.md#clips). Absent: at time 0."
        ),
    ] = None
    max_held_clips: Annotated[
        Annotated[int, Meta(ge=1, le=MAX_CLIPS_PER_SENSOR)] | None,
        Meta(
            description="With `arrivals_path` or `seasons`, a sensor keeps only this many of its "
            "latest clips. Absent: all."
        ),
    ] = None
    partition: Annotated[
        Literal["species", "dirichlet", "iid"],
        Meta(
            description="`species`: each relay and each sensor has a few species. `dirichlet`: "
            "random class proportions. `iid`: every sensor draws from all training clips."
        ),
    ] = "species"
    species_per_relay: Annotated[
        SpeciesCount | None,
        Meta(description="For `species`. Absent: 6, or every class if there are fewer."),
    ] = None
    species_per_sensor: Annotated[
        # msgspec 0.23 crashes on a union of a constrained int and a fixed-length tuple.
        int | tuple[int, ...],
        Meta(
            description="For `species`: a count, or a uniform range, of the home relay's species. "
            "The range ends at the relay's count."
        ),
    ] = (2, 4)
    zipf_exponent: Annotated[
        float,
        Meta(
            ge=0,
            le=10,
            description='Class k is chosen with weight (k + 1) ^ -exponent; 0 is uniform. Not with `clips_per_sensor = "all"`.',
        ),
    ] = 0.0
    dirichlet_alpha: Annotated[
        float,
        Meta(
            ge=1e-3,
            le=1e6,
            description="For `dirichlet`: concentration per class; lower is more skewed.",
        ),
    ] = 0.5
    dirichlet_level: Annotated[
        Literal["relay", "sensor"],
        Meta(description="For `dirichlet`: the tier whose nodes each draw their own proportions."),
    ] = "relay"
    clips_per_sensor: Annotated[
        Annotated[int, Meta(ge=1, le=MAX_CLIPS_PER_SENSOR)] | LogNormalCount | Literal["all"],
        Meta(
            description='A count, `{ median = 24, sigma = 1.2 }` (log-normal), or `"all"`, which '
            "divides the whole training set among the sensors without replacement."
        ),
    ] = 32
    replacement: Annotated[
        bool, Meta(description="`false`: no training clip is held twice in the whole fleet.")
    ] = True
    standardize: Annotated[
        bool,
        Meta(
            description="Subtract the training values' mean and divide by their standard "
            "deviation, or those of `model.initial_origin`. `false`: the model gets the values as they are stored."
        ),
    ] = True
    synthetic: Annotated[
        SyntheticCalls, Meta(description="The built-in spectrograms, used when `path` is absent.")
    ] = SyntheticCalls()

    def __post_init__(self) -> None:
        if self.path and self.factory:
            raise ValueError("path and factory each give the data set; set only one")
        if self.arrivals_path and self.seasons:
            raise ValueError("arrivals_path and seasons each give the clips' times; set only one")
        count = self.species_per_sensor
        if not isinstance(count, int) and len(count) != 2:
            raise ValueError(f"species_per_sensor = {list(count)} must be a count or [low, high]")
        low, high = self.get_species_range()
        if not 1 <= low <= high <= MAX_CLASS_COUNT:
            raise ValueError(
                f"species_per_sensor = {count if isinstance(count, int) else list(count)} "
                f"must be between 1 and {MAX_CLASS_COUNT}, in ascending order"
            )
        is_used = self.partition == "species" and not (self.partition_path or self.arrivals_path)
        if is_used and self.species_per_relay is not None and low > self.species_per_relay:
            raise ValueError(
                f"species_per_sensor = {low} or more exceeds "
                f"species_per_relay = {self.species_per_relay}"
            )

    def has_arrivals(self) -> bool:
        return bool(self.arrivals_path or self.seasons)

    def get_source_path(self) -> str | None:
        """Return the file or directory that has the clips, which no snapshot copies."""
        return self.path or self.root_path

    def get_species_range(self) -> tuple[int, int]:
        """Return `species_per_sensor` as an inclusive range."""
        count = self.species_per_sensor
        return (count, count) if isinstance(count, int) else (count[0], count[1])
