"""Overrides in other containers than `dict` and `list`, as configuration libraries pass them."""

from collections import ChainMap, UserDict, UserList
from types import MappingProxyType, SimpleNamespace

import pytest

from orbitsplit import InputError, load_scenario, load_sweep


def create_overrides(mapping_type, sequence_type):
    impairments = sequence_type([mapping_type({"tier": "relay", "latency_s": 2})])
    return mapping_type(
        {
            "fleet": mapping_type({"sensors_per_relay": 5}),
            "data": mapping_type({"synthetic": mapping_type({"noise_level": 0.5})}),
            "model.conv_channels": sequence_type([2, 4]),
            "links.impairments": impairments,
        }
    )


@pytest.mark.parametrize("mapping_type", [UserDict, MappingProxyType, ChainMap])
@pytest.mark.parametrize("sequence_type", [list, UserList])
def test_any_mapping_keeps_the_other_keys_of_its_table(
    repository_directory, tmp_path, mapping_type, sequence_type
):
    path = repository_directory / "tests/scenarios/tiny.toml"
    expected = load_scenario(path, create_overrides(dict, list))
    assert (len(expected.fleet.regions), expected.data.synthetic.class_count) == (2, 4)
    overrides = create_overrides(mapping_type, sequence_type)
    assert load_scenario(path, overrides) == expected
    (tmp_path / "sweep.toml").write_text(f"base = '{path}'\ngrid.seed = [1]\n")
    assert load_sweep(tmp_path / "sweep.toml", overrides).jobs[0].scenario == expected


def test_object_with_attributes_is_no_table():
    with pytest.raises(InputError, match="fleet"):
        load_scenario(None, {"fleet": SimpleNamespace(sensors_per_relay=5)})
