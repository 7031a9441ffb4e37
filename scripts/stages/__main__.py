"""Builds once, and then runs the stages of the tests side by side."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from shlex import quote

import isolation
from runner import SPARE, Stage, run_all

ROOT = Path(__file__).resolve().parents[2]
CARGO = "--release --locked --workspace"
PYTEST = "pytest --quiet -p no:cacheprovider"
MAVEN = 'mvn --batch-mode --offline --file clients/java -Dmaven.repo.local="$PWD/target/tools/maven"'
CONFORMANCE, JAVA_TESTS = "testing/acceptance/conformance", "testing/acceptance/test_java_client.py"
STORIES = "pytest --quiet testing/reproductions --seconds 3000"
SHIPPING = "testing/acceptance/shipping"
APART = f"--ignore {CONFORMANCE} --ignore {JAVA_TESTS} --ignore {SHIPPING}"
PYTHON_TESTS = " ".join(
    f"testing/acceptance/{name}.py"
    for name in ("test_python_client", "test_asyncio", "test_resends", "conformance/test_python_tls")
)
# The oldest grpcio lets no forked child have a client.
PYTHONS = {"oldest": "-k 'not forked_child'", "newest": "testing/acceptance/test_forks.py"}

# Rust's test programs that want more than two cores.
CORES = {"commands": 12, "damage": 4}
# These tests of the commands flood their nodes, or need them to have time to spare. So each runs alone, on cores of its own.
UNCROWDED = [
    "callers::",
    "autopilot::a_slow_machine_",
    "autopilot::busy_ranges_",
    "backups::parking::",
]
UNCROWDED_CORES = 6
# The simulator's test programs that run a second time, with `strict-restarts` off.
LENIENT = {"schedules", "scenarios", "exhaustive", "pace"}

CHECKS = [
    Stage("acceptance", 6, f"{PYTEST} testing/acceptance {APART}"),
    Stage("shipping", 3, f"{PYTEST} {SHIPPING}"),
    Stage("clients", 4, f"{PYTEST} {CONFORMANCE}"),
    *(
        Stage(f"python-{end}", 4, f"target/tools/python-{end}/bin/{PYTEST} {PYTHON_TESTS} {more}")
        for end, more in PYTHONS.items()
    ),
    Stage("go-client", 2, "go -C clients/go test -race -count=1 ."),
    Stage("java-client", 2, f"{MAVEN} surefire:test '-Dtest=!ClusterTest' && {PYTEST} {JAVA_TESTS}"),
    Stage("lint", SPARE, "scripts/lint"),
    Stage("doc-tests", SPARE, f"cargo test {CARGO} --doc"),
]
FAULTS = [
    Stage("stories", 20, f"{STORIES} -m gate -k 'not test_fixed_bug'"),
    Stage("mutants", SPARE, "target/release/tessera-mutants --quick --seeds 0"),
    Stage("harness-scenarios", 6, "target/release/tessera-harness scenario"),
    Stage("harness", 6, "target/release/tessera-harness run --time 2m"),
    Stage("conformance", 6, ".ci/conformance"),
]


def rust_tests() -> Iterator[Stage]:
    """Builds everything, and gives a stage for each test program."""
    build = f"cargo build {CARGO} --all-targets --message-format=json-render-diagnostics"
    for line in subprocess.run(build.split(), stdout=subprocess.PIPE, check=True).stdout.splitlines():
        made = json.loads(line)
        if made.get("executable") and made["profile"]["test"] and made["target"]["test"]:
            crate, target = Path(made["manifest_path"]).parent, made["target"]
            suite = target["name"] if target["kind"] == ["test"] else target["kind"][0]
            name, cores = f"{crate.name}-{suite}", SPARE if crate.name == "sim" else CORES.get(suite, 2)
            command = f"cd {quote(str(crate))} && {quote(made['executable'])}"
            if suite == "commands":
                yield Stage(
                    f"{name}-uncrowded", UNCROWDED_CORES, f"{command} --test-threads 1 {' '.join(UNCROWDED)}"
                )
                command += "".join(f" --skip {tests}" for tests in UNCROWDED)
            yield Stage(name, cores, command)
            if crate.name == "sim" and suite in LENIENT:
                yield Stage(f"{name}-lenient", cores, f"export SIM_LENIENT=1 && {command}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 scripts/stages", description=__doc__)
    parser.add_argument("names", nargs="*", help="only the stages whose names contain one of these")
    parser.add_argument("--faults", action="store_true", help="also break real clusters, as CI does")
    options = parser.parse_args()

    os.chdir(ROOT)
    os.environ["PATH"] = f"{ROOT}/target/tools/bin:{os.environ['PATH']}:/usr/local/go/bin"
    stages = [*(FAULTS if options.faults else []), *CHECKS, *rust_tests()]
    chosen = [stage for stage in stages if any(name in stage.name for name in options.names or [""])]
    if not chosen:
        parser.error(f"the stages are {', '.join(stage.name for stage in stages)}")
    # The longest begin first. Apart from that of the clients, they have the most cores.
    chosen.sort(key=lambda stage: (stage.name not in ("stories", "clients"), -stage.cores))
    with tempfile.TemporaryDirectory(prefix="stage-") as mount_point:
        try:
            prefix = isolation.prefix(mount_point)
        except isolation.NoRoom as error:
            sys.exit(str(error))
        sys.exit(0 if run_all(chosen, prefix, ROOT / "target/stages") else 1)


main()
