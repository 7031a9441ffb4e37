"""Editors on Windows begin a file with a byte-order mark, and joining such files leaves marks in the middle."""

import shutil
from codecs import BOM_UTF8
from contextlib import closing
from pathlib import Path

import pytest

from cluster import RELEASE, Cluster, eventually, run
from drivers import NAMES, Driver, clients


def marked(file: Path) -> bytes:
    return BOM_UTF8 + file.read_bytes().replace(b"\n", b"\r\n") + b"\r\n"


def mark(*files: Path) -> None:
    for file in files:
        file.write_bytes(marked(file))


@pytest.fixture
def certs(secured: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    secured.tessera("put marking 1000000")
    folder = Path(shutil.copytree(str(secured.admin), tmp_path / "certs"))
    monkeypatch.setenv("TESSERA_CERTS", str(folder))
    return folder


@pytest.fixture
def stranger(secured: Cluster, tmp_path: Path) -> Path:
    """The folder of a holder under another authority."""
    other = tmp_path / "other"
    secured.tessera(f"cert ca --dir {other}")
    secured.tessera(f"cert admin alice --dir {other}")
    return other / "alice"


def connect(cluster: Cluster, name: str) -> closing[Driver]:
    return closing(Driver([*clients()[name], cluster.nodes["n1"]["addr"], "2000"]))


def is_served(driver: Driver) -> bool:
    return driver.ask("pay", "marking", "marked", "marks", "-") == ["committed"]


@pytest.mark.parametrize("name", NAMES)
def test_every_file_may_have_marks(secured: Cluster, certs: Path, stranger: Path, name: str) -> None:
    mark(certs / "tls.crt", certs / "tls.key")
    (certs / "ca.crt").write_bytes(marked(stranger / "ca.crt") + marked(certs / "ca.crt"))
    with connect(secured, name) as driver:
        eventually(lambda: is_served(driver))


@pytest.mark.parametrize("name", NAMES)
def test_a_file_with_a_mark_drops_the_old_authority(
    secured: Cluster, certs: Path, stranger: Path, name: str
) -> None:
    mark(stranger / "ca.crt")
    with connect(secured, name) as driver:
        eventually(lambda: is_served(driver))
        shutil.copytree(stranger, certs, dirs_exist_ok=True)
        eventually(lambda: not is_served(driver))


def test_an_authority_with_marks_issues_certificates(secured: Cluster, stranger: Path) -> None:
    authority = stranger.parent
    mark(authority / "ca.crt", authority / "ca.key")
    secured.tessera(f"cert admin bob --dir {authority}")
    run("openssl", "verify", "-CAfile", stranger / "ca.crt", authority / "bob/tls.crt")


def test_settings_and_steps_may_have_marks(secured: Cluster, tmp_path: Path) -> None:
    settings = tmp_path / "tessera.toml"
    settings.write_text("\ufeffjson = true\r\n")
    steps = "\ufeffput marks/a 1\r\n\ufeffput marks/b 2\r\n"
    answer = run(RELEASE / "tessera", "--config", settings, "txn", env=secured.env, stdin=steps)
    assert answer.startswith("{")
    assert [secured.tessera(f"get marks/{key}").strip() for key in "ab"] == ["1", "2"]
