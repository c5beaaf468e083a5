"""The skew of a generated partition: the weight with which each sensor draws from each pool.

A pool is a set of interchangeable training clips: one class, or under `iid` all classes that the
same relays may hold. A clip with several labels is in the pool of one of them, and an
unlabelled clip in any.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.datasets import Dataset, count_class_clips
from orbitsplit.data.unlabelled import find_labelled_clips
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.data import Data

DEFAULT_SPECIES_PER_RELAY = 6
MAX_MATRIX_SIZE = 100_000_000

# Exceeds the range of Gumbel noise plus logarithmic Zipf weights.
_PRIORITY_SCORE = 1000.0

Integers = NDArray[np.int64]
Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]


@dataclass(frozen=True, eq=False)
class Shares:
    """Sensor `s` draws from pool `pools[s, j]` with weight `weights[s, j]`, which may be 0."""

    pools: Integers
    weights: Floats
    clip_pools: Integers
    pool_names: list[str]


def draw_shares(
    generator: np.random.Generator,
    scenario: Scenario,
    dataset: Dataset,
    relays: Relays,
    sensors: Sensors,
) -> Shares:
    """Apply `data.partition`, `data.zipf_exponent` and the regions' `exclusive_species`."""
    settings = scenario.data
    class_weights = np.arange(1.0, dataset.class_count + 1) ** -settings.zipf_exponent
    names = [f"class {label} ({name!r})" for label, name in enumerate(dataset.class_names)]
    clip_pools = _assign_clip_classes(scenario, dataset, relays)
    class_sizes = count_class_clips(clip_pools, dataset.class_count)[: dataset.class_count]
    is_allowed, is_exclusive = _find_region_classes(scenario, relays, class_sizes)
    sensor_regions = relays.region_index[sensors.home_relay]
    if settings.partition == "species":
        _check_matrix_size(relays.count, "relays", dataset.class_count)
        scores = np.where(is_allowed, np.log(class_weights), -np.inf)[relays.region_index]
        species = _draw_relay_species(generator, settings, scores, is_exclusive, relays)
        pools, weights = _draw_sensor_species(generator, settings, species, scores, sensors)
        return Shares(pools, weights, clip_pools, names)
    if settings.partition == "dirichlet":
        _check_matrix_size(sensors.count, "sensors", dataset.class_count)
        concentrations = settings.dirichlet_alpha * class_weights / class_weights.mean()
        if settings.dirichlet_level == "relay":
            weights = _draw_gammas(generator, concentrations, relays.count)[sensors.home_relay]
        else:
            weights = _draw_gammas(generator, concentrations, sensors.count)
        weights *= is_allowed[sensor_regions]
    else:
        pool_weights = class_weights * class_sizes.astype(np.float64)
        if settings.zipf_exponent == 0:
            is_allowed, class_pools = np.unique(is_allowed, axis=1, return_inverse=True)
            clip_pools = np.append(class_pools, is_allowed.shape[1])[clip_pools]
            pool_weights = np.bincount(class_pools, class_sizes).astype(np.float64)
            names = [
                f"classes {np.flatnonzero(class_pools == pool).tolist()}"
                for pool in range(len(pool_weights))
            ]
        _check_matrix_size(sensors.count, "sensors", len(pool_weights))
        weights = (is_allowed * pool_weights)[sensor_regions]
    pools = np.broadcast_to(np.arange(weights.shape[1]), weights.shape)
    return Shares(pools, weights, clip_pools, names)


def _assign_clip_classes(scenario: Scenario, dataset: Dataset, relays: Relays) -> Integers:
    """Return the class by which each clip is partitioned.

    Unlabelled clips are divided in proportion to the others, so they change no class's share of
    the labelled clips that a sensor draws.
    """
    is_labelled = find_labelled_clips(dataset.train_labels)
    classes = dataset.train_labels[is_labelled]
    if dataset.is_multilabel and classes.any():
        label_counts = count_class_clips(classes, dataset.class_count)
        is_allowed, _ = _find_region_classes(scenario, relays, label_counts)
        classes = _choose_clip_classes(classes > 0, label_counts, is_allowed)
    elif dataset.is_multilabel or not len(classes):
        return np.arange(len(is_labelled)) % dataset.class_count
    result, other_count = np.empty(len(is_labelled), np.int64), len(is_labelled) - len(classes)
    result[is_labelled] = classes
    if other_count:
        result[~is_labelled] = np.sort(classes)[
            np.arange(other_count) * len(classes) // other_count
        ]
    return result


def _choose_clip_classes(flags: Flags, label_counts: Integers, is_allowed: Flags) -> Integers:
    """Return the class by which each clip is partitioned: its most exclusive, then its rarest.

    Clips without a species are dealt to the classes in turn. A clip whose class would take another
    of its labels out of that label's regions gets the class count: a pool that no sensor holds.
    """
    order = np.lexsort((label_counts, is_allowed.sum(axis=0)))
    classes: Integers = order[flags[:, order].argmax(axis=1)]
    has_label = flags.any(axis=1)
    classes[~has_label] = np.resize(np.unique(classes[has_label]), np.count_nonzero(~has_label))
    clips, labels = flags.nonzero()
    for region_is_allowed in np.unique(is_allowed, axis=0):
        is_held = np.append(region_is_allowed, False)[classes[clips]]
        classes[clips[is_held & ~region_is_allowed[labels]]] = len(label_counts)
    return classes


def _check_matrix_size(node_count: int, tier: str, class_count: int) -> None:
    if node_count * class_count > MAX_MATRIX_SIZE:
        raise InputError(
            f"data.partition: {node_count} {tier} times {class_count} classes exceed the limit of "
            f"{MAX_MATRIX_SIZE}; use data.partition_path"
        )


def _find_region_classes(
    scenario: Scenario, relays: Relays, class_sizes: Integers
) -> tuple[Flags, Flags]:
    """Return, by region and class, whether the region may hold it and whether it is exclusive."""
    class_count = len(class_sizes)
    is_exclusive = np.zeros((len(relays.region_names), class_count), dtype=bool)
    for region in scenario.fleet.regions:
        if not region.exclusive_species:
            continue
        key = f"exclusive_species = {list(region.exclusive_species)} of region {region.name!r}"
        if region.name not in relays.region_names:
            raise InputError(f"fleet.regions: {key} has no effect, because it has no relays")
        for label in region.exclusive_species:
            if label >= class_count or class_sizes[label] == 0:
                raise InputError(
                    f"fleet.regions: {key} names class {label}, which has no training clips; "
                    f"the classes are 0 to {class_count - 1}"
                )
            is_exclusive[relays.region_names.index(region.name), label] = True
    is_allowed = is_exclusive | (~is_exclusive.any(axis=0) & (class_sizes > 0))
    for name, region_is_allowed in zip(relays.region_names, is_allowed, strict=True):
        if not region_is_allowed.any():
            raise InputError(f"fleet.regions: exclusive_species leave no class for region {name!r}")
    return is_allowed, is_exclusive


def _draw_relay_species(
    generator: np.random.Generator,
    settings: Data,
    log_weights: Floats,
    is_exclusive: Flags,
    relays: Relays,
) -> Integers:
    """Sample each relay's classes without replacement (the Gumbel top-k method).

    A relay takes its region's exclusive classes first. Every other class is assigned to one relay
    beforehand, as far as there are relays, so that a small fleet omits no class by chance.
    """
    class_count = log_weights.shape[1]
    species_count = settings.species_per_relay or min(DEFAULT_SPECIES_PER_RELAY, class_count)
    if species_count > class_count:
        raise InputError(
            f"data.species_per_relay = {species_count} exceeds the {class_count} classes of the "
            "data set"
        )
    scores = log_weights + generator.gumbel(size=log_weights.shape)
    scores += 2 * _PRIORITY_SCORE * is_exclusive[relays.region_index]
    free_counts = species_count - is_exclusive.sum(axis=1)[relays.region_index]
    relay_order = generator.permutation(np.flatnonzero(relays.sensor_count))
    _, free_ranks = np.nonzero(np.arange(species_count)[:, None] < free_counts[relay_order])
    is_common = np.isfinite(log_weights).all(axis=0) & ~is_exclusive.any(axis=0)
    classes = generator.permutation(np.flatnonzero(is_common))[: len(free_ranks)]
    scores[relay_order[free_ranks[: len(classes)]], classes] += _PRIORITY_SCORE
    return np.argsort(-scores, axis=1, kind="stable")[:, :species_count]


def _draw_sensor_species(
    generator: np.random.Generator,
    settings: Data,
    relay_species: Integers,
    log_weights: Floats,
    sensors: Sensors,
) -> tuple[Integers, Floats]:
    """Sample each sensor's classes from its relay's. A relay's j-th sensor has its j-th class."""
    column_count = relay_species.shape[1]
    _check_matrix_size(sensors.count, "sensors", column_count)
    scores = np.take_along_axis(log_weights, relay_species, axis=1)[sensors.home_relay]
    available_counts = np.isfinite(scores).sum(axis=1)
    low, high = settings.get_species_range()
    if low > available_counts.min():
        raise InputError(
            f"data.species_per_sensor = {low} or more exceeds the {available_counts.min()} classes "
            f"of relay-{sensors.home_relay[available_counts.argmin()]}; check "
            "data.species_per_relay and exclusive_species"
        )
    scores += generator.gumbel(size=scores.shape)
    ranks = np.arange(sensors.count) - np.searchsorted(sensors.home_relay, sensors.home_relay)
    scores += _PRIORITY_SCORE * (ranks[:, None] == np.arange(column_count))
    columns = np.argsort(-scores, axis=1, kind="stable")[:, :high]
    species_counts = generator.integers(low, np.minimum(high, available_counts), endpoint=True)
    is_held = np.arange(columns.shape[1]) < species_counts[:, None]
    return relay_species[sensors.home_relay[:, None], columns], is_held.astype(np.float64)


def _draw_gammas(generator: np.random.Generator, concentrations: Floats, row_count: int) -> Floats:
    """Return positive gamma variates; each row or column, normalised, is a Dirichlet draw.

    Gamma(a) = Gamma(a + 1) * U^(1/a) is evaluated in logarithms and rescaled into the range of
    float64, because small concentrations would otherwise give rows of zeros.
    """
    shape = (row_count, len(concentrations))
    logarithms = np.log(generator.standard_gamma(concentrations + 1, shape))
    logarithms -= generator.standard_exponential(shape) / concentrations
    logarithms -= np.minimum(logarithms.max(axis=1, keepdims=True) + 300, 0)
    gammas: Floats = np.exp(np.maximum(logarithms, -600))
    return gammas
