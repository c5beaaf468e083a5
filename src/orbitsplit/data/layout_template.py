"""Parses `import-audio --layout`, which states what each directory level means."""

import re
from unicodedata import normalize

from orbitsplit.errors import InputError

_FIELD = re.compile(r"\{([^{}]*)\}")
_USED_FIELDS = ("species", "split", "sensor")

Parts = tuple[str, ...]  # the directory names of a path below the source


class LayoutTemplate:
    """A template such as `{site}/{species}`. Text outside braces must occur in the name."""

    def __init__(self, text: str) -> None:
        self.text = text
        self.field_depths: dict[str, int] = {}
        levels = normalize("NFC", text).replace("\\", "/").removeprefix("./").strip("/").split("/")
        self._patterns = [self._compile_level(level, depth) for depth, level in enumerate(levels)]
        self.level_count = len(levels)

    def match_fields(self, parts: Parts) -> dict[str, str] | None:
        """Return the values of the used fields, or None if `parts` is outside the layout."""
        if len(parts) < self.level_count:
            return None
        fields: dict[str, str] = {}
        for pattern, name in zip(self._patterns, parts, strict=False):
            if not (match := pattern.fullmatch(normalize("NFC", name))):
                return None
            fields |= match.groupdict()
        return fields

    def _compile_level(self, level: str, depth: int) -> re.Pattern[str]:
        literal_text = _FIELD.sub("", level)
        if not level or "{" in literal_text or "}" in literal_text or "}{" in level:
            raise InputError(
                f"layout = {self.text!r}: the level {level!r} is invalid; expected directory "
                "levels with names in braces, as in '{site}/{species}'"
            )
        pattern = ""
        for index, piece in enumerate(_FIELD.split(level)):
            field = piece.strip().casefold()
            if index % 2 == 0:
                pattern += re.escape(piece)
            elif field not in _USED_FIELDS:
                pattern += ".+?"
            elif field in self.field_depths:
                raise InputError(f"layout = {self.text!r}: the field {{{field}}} is repeated")
            else:
                self.field_depths[field] = depth
                pattern += f"(?P<{field}>.+?)"
        return re.compile(pattern, re.IGNORECASE | re.DOTALL)
