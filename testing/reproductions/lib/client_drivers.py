"""The commands of the conformance suite's drivers, one for each client."""

import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def drivers(folder):
    """Builds Go's driver in that folder."""
    go, java = Path(folder, "driver").resolve(), ROOT / "clients/java/target"
    build = ["go", "build", "-buildvcs=false", "-o", go, "./internal/driver"]
    subprocess.run(build, cwd=ROOT / "clients/go", check=True)
    return {
        "go": [go],
        "java": ["java", "-cp", f"{java}/lib/*:{java}/test-classes", "tessera.Driver"],
        "rust": [ROOT / "target/release/examples/driver"],
        "python": [sys.executable, ROOT / "testing/acceptance/conformance/python_driver.py"],
    }
