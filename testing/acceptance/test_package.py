"""The Python and Rust clients as their users get them: from a source archive or a git URL, away from the repository."""

import os
import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

from cluster import ROOT, Cluster, run
from readmes import block, publish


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


def test_the_python_readme_runs_from_a_git_url(three: Cluster, tmp_path: Path) -> None:
    readme, origin = (ROOT / "clients/python/README.md").read_text(), tmp_path / "origin"
    publish(origin, "clients/python", "proto", env={})
    install = block("sh", readme).replace("/path/to/tessera", str(origin))
    offline = "--no-index --no-deps --no-build-isolation"
    run(sys.executable, "-m", *install.split(), *offline.split(), "--target", tmp_path / "packages")
    program = block("python", readme).replace("127.0.0.1:7401", three.nodes["n1"]["addr"])
    program += "import tessera; print(tessera.__file__)"
    printed = run(sys.executable, "-c", program, env={"PYTHONPATH": str(tmp_path / "packages")})
    assert printed == f"paid\n{tmp_path}/packages/tessera/__init__.py\n"


def test_the_guides_rust_program_runs_from_a_git_url(three: Cluster, tmp_path: Path) -> None:
    guide, origin, home = (ROOT / "docs/guide.md").read_text(), tmp_path / "origin", tmp_path / "cargo"
    for folder in (application := tmp_path / "application"), home:
        folder.mkdir()
    for name in "registry", "config.toml":
        (home / name).symlink_to(Path(os.environ.get("CARGO_HOME", Path.home() / ".cargo")) / name)
    own = {"CARGO_HOME": str(home), "CARGO_TARGET_DIR": "target", "CARGO_PROFILE_DEV_DEBUG": "false"}

    def cargo(line: str, offline: bool = True) -> str:
        env = os.environ | own | {"CARGO_NET_OFFLINE": str(offline).lower()}
        return subprocess.check_output(["cargo", *line.split()], cwd=application, env=env, text=True)

    cargo(f"new --lib --vcs none {origin}/testing/empty")
    shutil.copy(ROOT / "Cargo.toml", origin)
    publish(origin, "crates", "proto", env={})
    cargo("init --vcs none")
    # Offline, Cargo clones not even a local URL. For a crate without dependencies it clones, and asks no registry.
    cargo(f"add empty --git file://{origin}", offline=False)
    shutil.copy(ROOT / "Cargo.lock", application)
    for line in re.findall("^cargo (add .*)", guide, re.MULTILINE):
        cargo(line.replace("/path/to/tessera", str(origin)))
    program = block("rust", guide).replace("127.0.0.1:7401", three.nodes["n1"]["addr"])
    (application / "src/main.rs").write_text(program)
    assert cargo("run --quiet") == "Committed 70 30\n"
    shutil.rmtree(application / "target")
