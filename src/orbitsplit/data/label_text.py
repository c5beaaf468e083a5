"""Interprets a label's text: one species, a list of them, the absence of calls, or a blank."""

import re
from collections.abc import Collection
from dataclasses import replace

from orbitsplit.data.recording import Recording
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_name

_NO_CALL_NAMES = ("nocall", "nocalls", "nobird", "nobirds", "nodetection", "nodetections", "[]")
_NON_EVENT_DIRECTORIES = ("background", "noise", "other", "silence")  # as in BirdNET
_COUNTEREXAMPLE = re.compile(r"-[^\W\d_]")
_BLANK = re.compile(r"[\s?.;,|\-\u2013\u2014]*|NA|(?i:#?n/a|nan|null|<na>)")
_QUOTED_ITEM = re.compile(r"""'([^']*)'|"([^"]*)\"""")
_OUTSIDE_PARENTHESES = r"(?![^()]*\))"
_SEPARATOR = re.compile(rf"(?:[;|]|,(?!\s)){_OUTSIDE_PARENTHESES}")
# These also occur within names, as in "Owl, Tawny".
_POSSIBLE_SEPARATOR = re.compile(rf"(?:[,+&]|\sand\s){_OUTSIDE_PARENTHESES}")
_GROUPED_NUMBER = re.compile(r"[1-9]\d{0,2}(,\d{3})+")
_POSSIBLE_CODE = re.compile(r"[a-z]{6}|[a-z]{0,6}\d+|[A-Z]{4}")  # eBird's, an id or a banding code
# Only a word of this form, and no qualifier, becomes a species although it is no label alone.
_SPECIES_CODE = re.compile(
    r"(?!(?i:call|female|flight|juve|male|pair|song)\d?$)([a-z]{6}\d?|[xy]\d{5}|[A-Z]{4})"
)
_COMMON_NAME_PREFIX = "common"  # It has the form of an eBird code, but is none.
_MIN_CODE_FRACTION = 0.8  # An eBird code can also be a word, such as "veery".


def expand_labels(recordings: list[Recording], no_call_class: str | None) -> list[Recording]:
    """Return one recording for each species of a label.

    A label that denies a call becomes its file's unannotated time, as an empty table does.
    """
    examples = {row.species: row for row in recordings if row.species and not row.skip_reason}
    _check_grouped_numbers(examples)
    vocabulary = _Vocabulary(examples)
    species_lists = {label: vocabulary.split_label(row) for label, row in examples.items()}
    special_names = {*_NON_EVENT_DIRECTORIES, normalize_name(no_call_class or "")}
    plain_labels = {
        label
        for label, names in species_lists.items()
        if names == [label]
        and not _denies_call(label)
        and normalize_name(label) not in special_names
    }
    expanded, denials = [], {}
    for row in recordings:
        if row.skip_reason or row.species in plain_labels:
            expanded.append(row)
            continue
        names = species_lists[row.species]
        species = [name for name in names if not _denies_call(name)]
        key = normalize_name(row.species) if row.is_labelled_by_directory else None
        if not names:
            expanded.append(replace(row, species="", skip_reason=f"{row.species!r} is no species"))
        elif not species or (no_call_class and key in special_names):
            reason = f"{row.species!r} denies a call; --no-call-class would use it"
            denials[row.path, row.split] = replace(
                row,
                species=row.species if key in _NO_CALL_NAMES else "",
                segment_s=None,
                is_unannotated_time=True,
                skip_reason="" if key in _NO_CALL_NAMES else reason,
            )
        else:
            warning = row.warning
            if names == row.species.split() != [row.species] and not vocabulary.has_codes:
                warning = f"{row.species!r} is read as a list; if it is one name, join it with '_'"
            expanded += [replace(row, species=name, warning=warning) for name in species]
    return [*expanded, *denials.values()]


def _check_grouped_numbers(examples: dict[str, Recording]) -> None:
    """`4,765` is a list only beside other lists with commas, or if each number is a label alone."""
    numbers = list(filter(_GROUPED_NUMBER.fullmatch, examples))
    if len(numbers) < sum("," in label for label in examples):
        return
    for label in numbers:
        if not examples.keys() >= {*label.split(",")}:
            raise InputError(
                f"{examples[label].label}: the label {label!r} may be one id with a thousands "
                "separator, or several; remove the commas, or separate species with ';'"
            )


def _denies_call(name: str) -> bool:
    return normalize_name(name) in _NO_CALL_NAMES or bool(_COUNTEREXAMPLE.match(name))


def _is_code(word: str) -> bool:
    return bool(_POSSIBLE_CODE.fullmatch(word)) and word != _COMMON_NAME_PREFIX


def _split_explicit_list(label: str) -> list[str]:
    if label.startswith("[") and label.endswith("]") and label != "[]":
        items = list(map("".join, _QUOTED_ITEM.findall(label))) or re.split("[,;]", label[1:-1])
    else:
        items = _SEPARATOR.split(label)
    return [item.strip() for item in items if not _BLANK.fullmatch(item.strip())]


class _Vocabulary:
    """The names that occur alone in a data set, which show whether another label is a list."""

    def __init__(self, labels: Collection[str]) -> None:
        items = {i for label in labels for i in _split_explicit_list(label) if not _denies_call(i)}
        self._keys = set(map(normalize_name, items))
        words = {word for item in items for word in item.split()}
        code_count = sum(map(_is_code, words))
        self.has_codes = code_count >= _MIN_CODE_FRACTION * len(words) and any(
            word != item and word in items for item in items for word in item.split()
        )
        # Words such as "cuckoo shrike" have the form of codes too. A space separates species only
        # if one label consists of other labels, or of codes of which one can be no word.
        self._has_certain_codes = self.has_codes and any(
            all(map(self._is_known, item_words))
            or (
                all(map(_SPECIES_CODE.fullmatch, item_words))
                and any(word[-1].isdigit() for word in item_words)
            )
            for item_words in map(str.split, items)
            if len(item_words) > 1
        )

    def split_label(self, recording: Recording) -> list[str]:
        """Return the distinct names in `recording.species`."""
        names: dict[tuple[str, bool], str] = {}
        for item in _split_explicit_list(recording.species):
            if (parts := self._split_item(item, recording.is_labelled_by_directory)) is None:
                raise InputError(
                    f"{recording.label}: the label {item!r} may be one species or several; "
                    "separate species with ';', or write the name as "
                    f"{'_'.join(_POSSIBLE_SEPARATOR.sub(' ', item).split())!r}"
                )
            for part in parts:
                names.setdefault((normalize_name(part), _denies_call(part)), part)
        return list(names.values())

    def _split_item(self, item: str, is_directory: bool) -> list[str] | None:
        """Return None if `item` is ambiguous."""
        parts = [part.strip() for part in _POSSIBLE_SEPARATOR.split(item) if part.strip()]
        if len(parts) > 1 and any(map(self._is_known, parts)):
            return parts if all(map(self._is_known, parts)) else None
        words = item.split()
        may_be_codes = self._has_certain_codes or (self.has_codes and not is_directory)
        if (
            may_be_codes
            and len(words) > 1
            and words[0] != _COMMON_NAME_PREFIX
            and item in (item.lower(), item.upper())
            and any(_is_code(word) or self._is_known(word) for word in words)
        ):
            are_species = (self._is_known(w) or _SPECIES_CODE.fullmatch(w) for w in words)
            return words if self._has_certain_codes and all(are_species) else None
        if len(set(map(normalize_name, words))) > 1 and all(map(self._is_known, words)):
            return words if item.islower() else None
        return [item]

    def _is_known(self, name: str) -> bool:
        return normalize_name(name) in self._keys
