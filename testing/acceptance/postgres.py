"""A PostgreSQL server of a test's own, on loopback. `scripts/install-test-tools` unpacks it."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import PATIENCE, ROOT, eventually

# PostgreSQL needs an ordinary user.
USER = None if os.geteuid() else "nobody"


@contextlib.contextmanager
def postgres(port: int) -> Iterator[dict[str, str]]:
    """Gives the variables that lead to it."""
    with TemporaryDirectory(prefix="tessera-postgres.") as folder:
        # That user may be unable to reach the checkout.
        unused = shutil.ignore_patterns("bitcode", "locale", "man", "doc")
        shutil.copytree(ROOT / "target/tools/postgres/usr", Path(folder, "usr"), symlinks=True, ignore=unused)
        if USER:
            shutil.chown(folder, USER)
        programs, status = (
            max(Path(folder).glob("usr/lib/postgresql/*/bin")),
            Path(folder, "data/postmaster.pid"),
        )
        options = "data --username=test --auth=trust --no-sync --no-locale --encoding=UTF8"
        subprocess.run([programs / "initdb", *options.split()], cwd=folder, user=USER, check=True)
        options = f"-D data -h 127.0.0.1 -p {port} --unix-socket-directories= --fsync=off --jit=off"
        server = subprocess.Popen([programs / "postgres", *options.split()], cwd=folder, user=USER)
        try:
            eventually(
                lambda: server.poll() is not None or (status.exists() and "\nready" in status.read_text())
            )
            yield {"PGHOST": "127.0.0.1", "PGPORT": str(port), "PGUSER": "test", "PGDATABASE": "postgres"}
        finally:
            server.send_signal(signal.SIGINT)
            server.wait(PATIENCE)
