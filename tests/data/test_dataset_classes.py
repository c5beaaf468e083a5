"""The `classes` of a factory's data sets are compared through the data sets that wrap them."""

import enum

import numpy as np
import pytest
import torch
from tests.experiment.studies import write_study
from torch.utils.data import ConcatDataset, Subset, random_split

from orbitsplit.errors import InputError
from orbitsplit.learning.plugins.datasets import _parse_result, load_job_dataset
from orbitsplit.scenario import load_scenario
from orbitsplit.tables.reader_rules import ReaderRules, use_reader_rules


class Clips:
    def __init__(self, classes):
        self.classes = list(classes)

    def __len__(self):
        return 12

    def __getitem__(self, index):
        return [0.0], index % len(self.classes)


class Transformed:
    def __init__(self, source, label_offset=0, item_count=None):
        self.source, self.label_offset = source, label_offset
        self.item_count = item_count or len(source)

    def __len__(self):
        return self.item_count

    def __getitem__(self, index):
        return [1.0], self.source[index][1] + self.label_offset


WRAPPERS = [
    lambda clips: random_split(clips, [8, 4])[0],
    lambda clips: ConcatDataset([Clips("abcd"), clips]),
    lambda clips: Subset(ConcatDataset([Subset(clips, [0, 1]), Clips("abcd")]), [0, 5]),
    lambda clips: Transformed(Subset(clips, [0, 1, 2])),
]


@pytest.mark.parametrize("wrap", [*WRAPPERS, lambda clips: Transformed(clips, item_count=5)])
def test_other_classes_within_a_wrapper_are_refused(wrap):
    with pytest.raises(InputError, match=r"`classes` differ between .*train\."):
        _parse_result({"train": wrap(Clips("bcd")), "test": Clips("abcd")})


@pytest.mark.parametrize("wrap", WRAPPERS)
def test_wrapped_classes_name_the_labels_except_in_a_stored_job(wrap):
    result = {"train": wrap(Clips("abcd")), "test": wrap(Clips("abcd"))}
    assert _parse_result(result)[1] == list("abcd")
    with use_reader_rules(ReaderRules(learning_format=5)):
        assert _parse_result(result)[1] is None


def test_wrapper_may_renumber_the_labels():
    result = {"train": Transformed(Clips("bcd"), 1), "test": Clips("abcd")}
    assert _parse_result(result)[1] == list("abcd")
    result |= {"train": Transformed(Clips("bcd"), 1, 5), "class_names": "ABCD"}
    assert _parse_result(result)[1] == list("ABCD")


class Settings(dict):
    def __init__(self, **values):
        super().__init__(values)
        vars(self).update(values)


class Table:
    """Its columns are attributes, as a data frame's are."""

    def __init__(self):
        self.classes = np.arange(12)

    def __len__(self):
        return 12

    def __getitem__(self, name):
        return vars(self)[name]


@pytest.mark.parametrize("attribute", [Settings(classes=4), Table()])
def test_other_attribute_with_classes_is_no_data_set(attribute):
    train = Transformed(Clips("abcd"))
    train.attribute = attribute
    assert _parse_result({"train": train, "test": Clips("abcd")})[1] == list("abcd")


FACTORY = """
import numpy as np
from torch.utils.data import ConcatDataset, Subset

class Clips:
    def __init__(self, classes, labels):
        self.classes, self.labels = classes, list(labels) * 20

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        return np.full((12, 12), index, np.float32), self.labels[index]

def create():
    return dict.fromkeys(["train", "test"], {dataset})
"""


@pytest.mark.parametrize(
    ("dataset", "class_count", "is_named"),
    [
        ("Subset(Clips('abcd', range(4)), range(40))", 4, True),
        ("Subset(Clips('abcd', range(4)), [i for i in range(80) if i % 4 < 3])", 3, False),
        ("Subset(Clips('abcd', [0, 0, 1, 1]), range(40))", 2, False),
        ("Subset(Clips(4, range(4)), range(40))", 4, False),
        ("ConcatDataset([Clips('abc', range(3)), Clips('de', [3, 4])])", 5, False),
    ],
)
def test_wrapped_classes_apply_only_if_they_fit_the_labels(
    tmp_path, dataset, class_count, is_named
):
    files = {"clips.py": FACTORY.format(dataset=dataset)}
    write_study(tmp_path, 'data.factory = "clips.py:create"\n', files)
    names = load_job_dataset(load_scenario(tmp_path / "scenario.toml"), None).class_names
    assert (len(names), names[0] == "a") == (class_count, is_named)


def parse_names(names, is_attribute):
    clips = Clips("abc")
    if is_attribute:
        clips.classes = names
    return _parse_result(
        {"train": clips, "test": clips, "class_names": None if is_attribute else names}
    )[1]


@pytest.mark.parametrize("is_attribute", [False, True])
@pytest.mark.parametrize(
    "names",
    [
        {"crow": 2, "wren": 0, "owl": np.int64(1)},
        {2: "crow", 0: "wren", 1: "owl"},
        {"crow": torch.tensor(2), "wren": torch.tensor(0), "owl": torch.tensor(1)},
        {"crow": 2.0, "wren": 0.0, "owl": np.float32(1)},  # from a table's column
        {2.0: "crow", 0.0: "wren", 1.0: "owl"},
        {"2": "crow", "0": "wren", "1": "owl"},  # from JSON
        {"wren": 1, "owl": 2, "crow": 3},
        {"wren": "Troglodytes", "owl": "Strix", "crow": "Corvus"},
        dict.fromkeys(["wren", "owl", "crow"]).keys(),
        np.array(["wren", "owl", "crow"], "S"),
    ],
)
def test_names_follow_their_indices_except_in_a_stored_job(names, is_attribute):
    assert parse_names(names, is_attribute) == ["wren", "owl", "crow"]
    with use_reader_rules(ReaderRules(learning_format=5)):
        assert parse_names(names, is_attribute) == list(map(str, names))


@pytest.mark.parametrize("is_attribute", [False, True])
@pytest.mark.parametrize("names", [{"wren", "owl", "crow"}, {"wren": 3, "owl": 1, "crow": 2}])
def test_names_without_a_known_order_are_refused(names, is_attribute):
    with pytest.raises(InputError, match="in the order of the labels"):
        parse_names(names, is_attribute)


def test_mappings_of_the_splits_are_compared_by_their_indices():
    train, test = Clips("ab"), Clips("ab")
    train.classes, test.classes = {"a": 0, "b": 1}, {"a": 1, "b": 0}
    with pytest.raises(InputError, match="`classes` differ"):
        _parse_result({"train": train, "test": test})
    train.classes, test.classes = {"a", "b"}, {"b", "a"}
    assert _parse_result({"train": train, "test": test, "class_names": "ba"})[1] == ["b", "a"]


@pytest.mark.parametrize("wrap", [lambda clips: clips, WRAPPERS[0]])
@pytest.mark.parametrize(
    ("key", "mapping"),
    [
        ("class_to_idx", {"a": 1, "b": 0}),
        ("label2id", {"b": 0, "a": 1}),
        ("id2label", {1: "a", 0: "b"}),
    ],
)
def test_mapping_that_contradicts_the_classes_is_refused(wrap, key, mapping):
    setattr(clips := Clips("ab"), key, mapping)
    result = {"train": wrap(clips), "test": wrap(clips)}
    with pytest.raises(InputError, match=f"classes and .*{key} give the labels different names"):
        _parse_result(result)
    assert _parse_result(result | {"class_names": mapping})[1] == ["b", "a"]
    for names in (["b", "a"], ["owl", "wren"]):
        clips.classes = names
        assert _parse_result(result)[1] == names


class Series:
    """It iterates over its values and is indexed by its keys, as pandas' is."""

    def __init__(self, values, index, index_name=None):
        self.values, self.index = values, type("Index", (list,), {"name": index_name})(index)

    def __iter__(self):
        return iter(self.values)

    def keys(self):
        return self.index

    def items(self):
        return zip(self.index, self.values, strict=True)


@pytest.mark.parametrize(
    "names",
    [Series("abc", [0, 1, 2]), Series("abc", [7, 0, 40]), Series("cab", [2, 0, 1], "label"),
     Series([2, 0, 1], "cab"), enum.Enum("Species", {"c": 2, "a": 0, "b": 1})],
)  # fmt: skip
def test_names_follow_their_labels(names):
    result = {"train": Clips("xyz"), "test": Clips("xyz"), "class_names": names}
    assert _parse_result(result)[1] == list("abc")


def test_series_whose_index_may_be_labels_or_rows_is_refused():
    result = {"train": Clips("xyz"), "test": Clips("xyz"), "class_names": Series("cab", [2, 0, 1])}
    with pytest.raises(InputError, match="order of labels is unknown"):
        _parse_result(result)
