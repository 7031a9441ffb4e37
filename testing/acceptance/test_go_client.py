"""The Go client on a real cluster, and as its users get it: from a git URL, away from the repository."""

import json
import shutil
from pathlib import Path

from cluster import PATIENCE, ROOT, Cluster, run, started
from golang import MODULE, go
from readmes import block, publish
from tessera import Client

README = (MODULE / "README.md").read_text()


def test_its_own_tests_pass_on_a_real_cluster() -> None:
    with started("--nodes 4 --ranges 12 --tls") as cluster:
        cluster.certify("read-write wallet --prefix acct/")
        with Client(cluster.addresses, certs=cluster.admin, timeout=PATIENCE) as client:
            expected = {
                "COORDINATORS": " ".join(map(" ".join, client._cluster.routing.replicas)),
                "TESSERA_CLUSTER": json.loads(cluster.tessera("status --json"))["cluster"],
            }
        output = go(
            "test", "-tags=cluster", "-run=^TestCluster", "-count=1", "-v", env=cluster.env | expected
        )
        assert "--- PASS: TestCluster" in output


def test_the_readme_and_the_wallet_run_from_a_git_url(
    three: Cluster, secured: Cluster, tmp_path: Path
) -> None:
    repository, application = tmp_path / "tessera", tmp_path / "source"
    env = {
        "GIT_CONFIG_GLOBAL": str(tmp_path / "gitconfig"),
        "GOENV": str(tmp_path / "goenv"),
        "GOMODCACHE": str(tmp_path / "modules"),
        "GOPROXY": f"file://{go('env', 'GOMODCACHE').strip()}/cache/download",
        "GOSUMDB": "off",
    }
    (tmp_path / "gitconfig").write_text('[protocol]\nallow = never\n[protocol "file"]\nallow = always\n')
    publish(repository, "clients/go", env=env)

    shutil.copytree(MODULE / "examples", application)
    (application / "main.go").write_text(block("go", README).replace("127.0.0.1:7401", three.addresses))
    go("mod", "init", "application", folder=application, env=env)
    for line in block("sh", README).replace("/path/to/tessera", str(repository)).splitlines():
        program, *words = line.split()
        if program == "go":
            go(*words, folder=application, env=env)
        else:
            run(program, *words, env=env)
    go("build", "-o", tmp_path, "./...", folder=application, env=env)

    assert run(tmp_path / "application") == "COMMITTED 70 30\n"
    certs = {"TESSERA_CERTS": str(secured.certify("read-write wallet --prefix acct/"))}
    promised = block("output", (ROOT / "docs/guide.md").read_text())
    assert run(tmp_path / "wallet", env=secured.env | certs) == promised
