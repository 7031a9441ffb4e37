"""What the tests need to install a client as its README says."""

import re
import shutil
from pathlib import Path

from cluster import ROOT, run


def block(language: str, page: str) -> str:
    return str(re.findall(rf"^```{language}\n(.*?)^```", page, re.MULTILINE | re.DOTALL)[0])


def publish(repository: Path, *folders: str, env: dict[str, str]) -> None:
    """Makes a git repository of these folders as they now are."""
    for folder in folders:
        shutil.copytree(
            ROOT / folder, repository / folder, ignore=shutil.ignore_patterns("target"), dirs_exist_ok=True
        )
    for line in (
        "init --initial-branch main",
        "add .",
        "-c user.name=a -c user.email=a@example.com commit -m a",
    ):
        run("git", "-C", repository, *line.split(), env=env)
