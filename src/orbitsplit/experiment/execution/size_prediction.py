"""A lower bound of a job's size from its scenario alone, before anything large is allocated."""

import contextlib
import os

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import JobSize
from orbitsplit.scenario import Scenario


def get_dataset_key(scenario: Scenario) -> str:
    """Jobs with one key inherit the same images. Each job loads those of a `data.factory` itself."""
    data = scenario.data
    return "" if data.factory else os.path.realpath(data.path) if data.path else str(data.synthetic)


def predict_job_size(scenario: Scenario) -> JobSize:
    """Whatever is invalid, or comes from a table or a factory, counts as empty."""
    # They import NumPy, which must not delay the start of the fork server.
    from orbitsplit.data.datasets import predict_images
    from orbitsplit.learning.models.architecture import list_children

    fleet, data, model = scenario.fleet, scenario.data, scenario.model
    regions = () if fleet.relays_path or fleet.is_onboard() else fleet.regions
    sensor_count = sum(
        region.relay_count * (region.sensors_per_relay or fleet.sensors_per_relay)
        for region in regions
    )
    has_drawn_clips = data.replacement and not (data.partition_path or data.arrivals_path)
    clip_count = data.clips_per_sensor if isinstance(data.clips_per_sensor, int) else 0
    dataset_byte_count = loading_byte_count = weight_count = 0
    with contextlib.suppress(InputError):
        input_shape, dataset_byte_count, loading_byte_count = predict_images(data)
        if input_shape and not (model.factory or model.frozen or model.local):
            children = list_children(model, input_shape, class_count=2)
            weight_count = sum(sum(child.list_tensor_sizes().values()) for child in children)
    return JobSize(
        satellite_count=0,
        relay_count=sum(region.relay_count for region in regions),
        version_byte_count=4 * weight_count,
        default_process_count=1,
        uses_pytorch=model.factory is not None,
        is_central=scenario.training.scheme == "central",
        dataset_key=get_dataset_key(scenario),
        dataset_byte_count=dataset_byte_count,
        loading_byte_count=loading_byte_count,
        sensor_count=sensor_count,
        partition_byte_count=4 * sensor_count * clip_count * has_drawn_clips,
    )
