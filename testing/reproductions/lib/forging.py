"""A story's wrong row lies under a matching seal, so that only another replica can show it wrong. With UNFORGED=1 it does not."""

import os
from pathlib import Path


def forge_seals(table: Path) -> None:
    """The node must be stopped. At its next start it seals the rows that it then has."""
    if os.environ.get("UNFORGED") != "1":
        (table.parents[1] / "drained/seals").unlink(missing_ok=True)
