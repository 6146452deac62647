#!/usr/bin/env python3
"""Checks that docs/known-issues.md and the tests' expected failures match, in both directions.

An entry is a third-level heading, which is its id, and four labelled lines. Its last line either links to
expected failures, each by its name, or begins "None, because". `--list` prints every expected failure as such
a link.
"""

import argparse
import ast
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_LABELS = ["Trigger", "Effect", "Workaround", "Test"]
_NO_TEST = "None, because "
_GTEST = re.compile(r"^TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)\) \{\n(.*?)^\}", re.MULTILINE | re.DOTALL)
_MISSED_GOALS = re.compile(r'expect_goals\(.*,\s*\{(".*")\}\);', re.DOTALL)
_NODE_TEST = re.compile(
    r'^( *)(?:await )?(?:t\.test|test|check)\(\s*(["`])(.*?)\2|\bknownIssue\(', re.MULTILINE
)


class Failure(NamedTuple):
    """An expected failure."""

    file: str  # From the repository's root.
    name: str

    def __str__(self) -> str:
        return f"[`{self.name}`](../{self.file})"


def _in_gtest(source: str) -> Iterator[str]:
    """A test is one if it is named so, or expects a failure. So is each goal that a story of edges misses."""
    for suite, test, body in _GTEST.findall(source):
        name = f"{suite}.{test}"
        if re.search("known_?issue", name, re.IGNORECASE) or re.search("EXPECT_(NON)?FATAL_FAILURE", body):
            yield name
        for goals in _MISSED_GOALS.findall(body):
            yield from (f"{name}: {goal}" for goal in re.findall('"(.*?)"', goals))


def _in_unittest(source: str) -> Iterator[str]:
    """A test is one if it or its class is named so, or if it expects a failure."""
    for case in ast.parse(source).body:
        if not isinstance(case, ast.ClassDef):
            continue
        for test in case.body:
            if isinstance(test, ast.FunctionDef) and test.name.startswith("test_"):
                is_named = case.name == "KnownIssue" or test.name.startswith("test_known_issue")
                if is_named or re.search(r"self\.known_issue\(|expectedFailure", ast.unparse(test)):
                    yield f"{case.name}.{test.name}"


def _in_node(source: str) -> Iterator[str]:
    """A test is one if it calls knownIssue(). Titles are repeated, so its name has its parent's too."""
    titles: dict[int, str] = {}  # The tests that are open, by their indentation.
    for found in _NODE_TEST.finditer(source):
        indent, _, title = found.groups()
        if title is None:
            yield " > ".join(list(titles.values())[-2:])
        else:
            titles = {depth: each for depth, each in titles.items() if depth < len(indent)}
            titles[len(indent)] = title


def expected_failures(root: Path) -> set[Failure]:
    readers = {"*.cpp": _in_gtest, "test_*.py": _in_unittest, "*.test.js": _in_node}
    return {
        Failure(str(file.relative_to(root)), name)
        for pattern, read in readers.items()
        for file in (root / "tests").rglob(pattern)
        for name in read(file.read_text())
    }


def check(page: str, failures: set[Failure]) -> tuple[list[str], str]:
    """Gives the faults, and a summary."""
    entries = re.findall(r"^### (.*)\n((?:(?!#).*\n)*)", page, re.MULTILINE)
    ids = Counter(entry for entry, _ in entries)
    faults = [f"{entry}: the id is used {count} times" for entry, count in ids.items() if count > 1]
    listed: set[Failure] = set()
    untested = 0
    for entry, text in entries:
        lines = re.findall(r"^- \*\*(\w+):\*\* (.+)", text, re.MULTILINE)
        if [label for label, _ in lines] != _LABELS:
            faults.append(f"{entry}: its lines must be {', '.join(_LABELS)}")
            continue
        tests = lines[-1][1]
        named = {Failure(file, name) for name, file in re.findall(r"\[`(.+?)`\]\(\.\./(tests/.+?)\)", tests)}
        if tests.startswith(_NO_TEST) == bool(named):
            faults.append(f'{entry}: either name its tests, or begin that line with "{_NO_TEST}"')
        faults += [f"{entry}: there is no expected failure {each}" for each in sorted(named - failures)]
        listed |= named
        untested += not named
    faults += [f"no entry names the expected failure {each}" for each in sorted(failures - listed)]
    return faults, f"{len(entries)} known issues, {untested} with no test; {len(failures)} expected failures"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--list", action="store_true", help="print every expected failure")
    root = Path(__file__).resolve().parent.parent
    failures = expected_failures(root)
    if parser.parse_args().list:
        print(*sorted(failures), sep="\n")
        return 0
    faults, summary = check((root / "docs/known-issues.md").read_text(), failures)
    print(*faults, summary, sep="\n")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
