"""The Python client as its users get it: from a source archive, away from the repository."""

import sys
import tarfile
from pathlib import Path

from cluster import ROOT, run


def test_a_wheel_is_built_from_the_source_archive_alone(tmp_path: Path) -> None:
    def build(kind: str, source: Path) -> Path:
        run(sys.executable, "-m", "build", "--no-isolation", f"--{kind}", "--outdir", tmp_path / kind, source)
        [built] = (tmp_path / kind).iterdir()
        return built

    with tarfile.open(build("sdist", ROOT / "clients/python")) as archive:
        archive.extractall(tmp_path / "source")
    wheel = build("wheel", next((tmp_path / "source").iterdir()))
    program = (
        "import tessera; print(tessera.__file__, tessera.Transaction().if_before(7).guards[0].before_unix_ms)"
    )
    assert wheel.name.startswith("tessera_kv-")
    assert (
        run(sys.executable, "-c", program, env={"PYTHONPATH": str(wheel)})
        == f"{wheel}/tessera/__init__.py 7\n"
    )
