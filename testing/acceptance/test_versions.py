"""One release has one number, or pip and Maven take a new client for the one that is installed."""

import re
import tomllib

import pytest

from cluster import RELEASE, ROOT, run

VERSION = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
PLACES = {
    "clients/python/pyproject.toml": r'^version = "(.*)"',
    "clients/java/pom.xml": r"^  <version>(.*)</version>",
    "clients/java/README.md": r"<version>(.*)</version>",
    "deploy/helm/Chart.yaml": r"^(?:version|appVersion): (.*)",
}


@pytest.mark.parametrize("file", PLACES)
def test_a_package_has_the_workspaces_version(file: str) -> None:
    assert set(re.findall(PLACES[file], (ROOT / file).read_text(), re.MULTILINE)) == {VERSION}


def test_the_program_and_every_crate_have_it() -> None:
    assert run(RELEASE / "tessera", "--version").split()[1] == VERSION
    crates = tomllib.loads((ROOT / "Cargo.lock").read_text())["package"]
    assert {crate["version"] for crate in crates if "source" not in crate} == {VERSION}


def test_the_manual_names_the_files_of_this_release() -> None:
    manual = "".join(page.read_text() for page in [ROOT / "README.md", *ROOT.glob("docs/*.md")])
    assert set(re.findall(r"tessera(?:-image-|:|_)(\d+\.\d+\.\d+)", manual)) <= {VERSION}
