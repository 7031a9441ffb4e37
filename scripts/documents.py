#!/usr/bin/env python3
"""Checks the documents' links and the journal's indexes. With `--write`, it first writes those indexes anew."""

import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = [ROOT / "journal" / name for name in ("decisions", "measurements", "bugs")]
PAGES = ["*.md", "docs/**/*.md", "journal/**/*.md", "clients/*/README.md", "testing/*/README.md"]
# An index lists notes in this order. A note's status is the first of these with which its `Status:` line begins.
STATUSES = ["open", "fixed in part", "current", "failed", "a record", "replaced", "fixed"]


def title_and_status(note: Path) -> tuple[str, str]:
    head = re.match(rf"# (.+)\n\nStatus: ({'|'.join(STATUSES)})", note.read_text())
    if not head:
        sys.exit(
            f"{note.relative_to(ROOT)}: a note begins with its title and `Status:` with one of {STATUSES}"
        )
    return head[1], head[2]


def index(folder: Path) -> str:
    notes = [
        (*title_and_status(note), note.name) for note in sorted(folder.glob("*.md")) if note.stem != "README"
    ]
    text = f"# {folder.name.capitalize()}\n\n`scripts/documents.py --write` generates this list.\n"
    for wanted in STATUSES:
        if lines := [f"- [{title}]({name})\n" for title, status, name in notes if status == wanted]:
            text += f"\n## {wanted.capitalize()}\n\n{''.join(lines)}"
    return text


@cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    """Those to missing files or headings. A note of the journal may name what has gone since, unless that is a note."""
    is_note = page.parent in FOLDERS
    prose = re.sub(r"```.*?```|`.*?`", "", page.read_text(), flags=re.DOTALL)
    for link in re.findall(r"\]\(([\w./#-]+)\)", prose):
        path, _, anchor = link.partition("#")
        target = (page.parent / path).resolve() if path else page
        if is_note and target.parent not in FOLDERS:
            continue
        if not target.exists() or (anchor and not is_note and anchor not in anchors(target)):
            yield link


def faults() -> Iterator[str]:
    for folder in FOLDERS:
        if (folder / "README.md").read_text() != index(folder):
            yield f"journal/{folder.name}/README.md is out of date: run scripts/documents.py --write"
    for page in (page for pattern in PAGES for page in sorted(ROOT.glob(pattern))):
        yield from (f"{page.relative_to(ROOT)}: {link} leads nowhere" for link in broken_links(page))


if __name__ == "__main__":
    if sys.argv[1:] == ["--write"]:
        for folder in FOLDERS:
            (folder / "README.md").write_text(index(folder))
    sys.exit("\n".join(faults()) or None)
