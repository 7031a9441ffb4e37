"""The manual's shell functions, with an `ssh` that keeps what it is sent."""

import re
import subprocess
import tomllib
from pathlib import Path

import pytest

from cluster import ROOT

STAND_INS = """
tessera() { :; }; scp() { :; }; tar() { :; }
ssh() { case $2 in *tessera.toml*) cat ;; esac; }
"""


@pytest.mark.parametrize("zone", ["b", "eu-west/1a"])
def test_install_node_writes_the_name_and_the_zone(zone: str, tmp_path: Path) -> None:
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/operations.md").read_text(), re.DOTALL)
    [functions] = [block for block in blocks if "install_node()" in block]
    (tmp_path / "deploy").symlink_to(ROOT / "deploy")
    script = f"{STAND_INS}{functions}install_node db2 {zone}"
    config = tomllib.loads(subprocess.check_output(["bash", "-c", script], cwd=tmp_path, text=True))
    assert (config["name"], config["zone"]) == ("db2", zone)
