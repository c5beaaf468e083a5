"""The files and methods that docs/reference/architecture.md names exist."""

import ast
import re


def test_page_names_only_existing_code(repository_directory):
    page = (repository_directory / "docs/reference/architecture.md").read_text()
    paths = list((repository_directory / "src/orbitsplit").rglob("*.py"))
    methods = {
        f"{definition.name}.{member.name}"
        for path in paths
        for definition in ast.parse(path.read_text()).body
        if isinstance(definition, ast.ClassDef)
        for member in definition.body
        if isinstance(member, ast.FunctionDef)
    }
    named_methods = set(re.findall(r"`([A-Z]\w+\.\w+)`", page))
    named_files = set(re.findall(r"`([\w/]+\.py)`", page))
    assert named_methods and named_files
    assert named_methods - methods == set()
    assert {name for name in named_files if not any(path.match(name) for path in paths)} == set()
