"""Each relay's nearest relays, found through a k-d partition instead of all pairs."""

import numpy as np
from numpy.typing import NDArray

from orbitsplit.fleet.geodesy import MEAN_RADIUS_KM, compute_zenith

NO_RELAY = -1
_LEAF_SIZE = 32


def find_nearest_relays(
    latitude_deg: NDArray[np.float64],
    longitude_deg: NDArray[np.float64],
    neighbor_count: int,
    max_distance_km: float,
) -> NDArray[np.int64]:
    """Return a row per relay of the `neighbor_count` nearest others (or all), nearest first.

    A relay beyond `max_distance_km` along the ground is replaced by `NO_RELAY`.

    Ties go to the next indices in cyclic order, so that sensors do not accumulate at the lowest
    indices among relays with identical coordinates.
    """
    relay_count = len(latitude_deg)
    neighbor_count = min(neighbor_count, relay_count - 1)
    neighbors = np.empty((relay_count, neighbor_count), dtype=np.int64)
    if neighbor_count == 0:
        return neighbors
    points = np.ascontiguousarray(compute_zenith(latitude_deg, longitude_deg).T)
    leaves = _split_points(points, np.arange(relay_count), max(_LEAF_SIZE, 2 * neighbor_count + 2))
    lows = np.array([points[leaf].min(axis=0) for leaf in leaves])
    highs = np.array([points[leaf].max(axis=0) for leaf in leaves])
    for leaf, low, high in zip(leaves, lows, highs, strict=True):
        # The neighbours within the leaf bound the distance to the true neighbours.
        distances = _compute_distances(points, leaf, leaf)
        bound = np.sort(distances, axis=1)[:, neighbor_count - 1].max() + 1e-12
        is_near = ((lows <= high + bound) & (highs >= low - bound)).all(axis=1)
        candidates = np.concatenate([leaves[index] for index in np.flatnonzero(is_near)])
        distances = _compute_distances(points, leaf, candidates)
        order = np.lexsort(((candidates - leaf[:, None]) % relay_count, distances))
        neighbors[leaf] = candidates[order[:, :neighbor_count]]
    chords = np.linalg.norm(points[:, None] - points[neighbors], axis=2)
    distances_km = 2 * MEAN_RADIUS_KM * np.arcsin(np.minimum(chords / 2, 1))
    neighbors[distances_km > max_distance_km] = NO_RELAY
    return neighbors


def _split_points(
    points: NDArray[np.float64], indices: NDArray[np.int64], leaf_size: int
) -> list[NDArray[np.int64]]:
    if len(indices) <= leaf_size:
        return [indices]
    axis = np.ptp(points[indices], axis=0).argmax()
    halves = np.array_split(indices[np.argsort(points[indices, axis], kind="stable")], 2)
    return [leaf for half in halves for leaf in _split_points(points, half, leaf_size)]


def _compute_distances(
    points: NDArray[np.float64], rows: NDArray[np.int64], columns: NDArray[np.int64]
) -> NDArray[np.float64]:
    """Return chord lengths, with infinity between a point and itself."""
    distances: NDArray[np.float64] = np.linalg.norm(points[rows, None] - points[columns], axis=2)
    distances[rows[:, None] == columns] = np.inf
    return distances
