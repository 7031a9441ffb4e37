#!/usr/bin/env python3
"""Checks that each folder of the protocol imports only those that are listed before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[1] / "crates/protocol/src"
LAYERS = [
    "evaluate",
    "context",
    "flow",
    "order",
    "verify",
    "replica",
    "coordinator",
    "cluster",
    "member",
    "applicant",
    "node",
]


def heads(tree: str) -> Iterator[str]:
    """The first name of each path in `a::b` or in `{a::b, c::{d, e}}`."""
    depth, is_first = 0, True
    for token in re.findall(r"\w+|[{},]", tree):
        depth += (token == "{") - (token == "}")
        if token[0] not in "{}," and is_first:
            yield token
        is_first = depth == 1 and token in "{,"


def code(file: Path) -> str:
    return re.sub(r"//.*", "", file.read_text())


def exported() -> dict[str, str]:
    """The layer of each name that `lib.rs` exports."""
    uses = re.findall(r"pub use (\w+)::([^;]*);", code(SOURCE / "lib.rs"))
    return {name: layer for layer, names in uses for name in re.findall(r"(\w+)(?:[,}]|$)", names)}


def faults() -> Iterator[str]:
    homes = exported() | {layer: layer for layer in LAYERS}
    for file in sorted(SOURCE.rglob("*.rs")):
        path = file.relative_to(SOURCE)
        layer = path.parts[0].removesuffix(".rs")
        if layer == "lib":
            continue
        if layer not in LAYERS:
            yield f"{path} belongs in one of the folders {', '.join(LAYERS)}"
            continue
        above = LAYERS[LAYERS.index(layer) + 1 :]
        root = r"(?:\bcrate|^use super)" if len(path.parts) == 1 else r"\bcrate"
        for tree in re.findall(root + r"::(\{[^;]*|\w+)", code(file), re.MULTILINE):
            for name in heads(tree):
                if homes.get(name) in above:
                    yield f"{path} imports {name}, but {layer} must not know {homes[name]}"


sys.exit("\n".join(faults()) or None)
