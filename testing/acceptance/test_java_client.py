"""The Java client on a real cluster, and as its users get it: from a git URL or as jars, away from the repository."""

import contextlib
import json
import re
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from cluster import PATIENCE, ROOT, Cluster, run, started
from maven import PROJECT, REPOSITORY, java, mvn
from readmes import block, publish
from tessera import Client

README = (PROJECT / "README.md").read_text()
KEYS = {"ec": "ec -pkeyopt ec_paramgen_curve:P-384", "rsa": "rsa:2048", "ed25519": "ed25519"}


def certify(certs: Path, holder: str, key: str) -> Path:
    """As a company's authority would, for a holder that also serves but is no node."""
    (folder := certs / holder).mkdir()
    shutil.copy(certs / "ca.crt", folder)
    request = f"""req -x509 -CA {certs}/ca.crt -CAkey {certs}/ca.key -noenc -newkey {key}
        -keyout {folder}/tls.key -out {folder}/tls.crt -subj /OU=read-only/CN={holder}
        -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth,serverAuth
        -addext subjectAltName=URI:tessera:prefix:acct/,IP:127.0.0.1"""
    run("openssl", *request.split())
    if key != "ed25519":
        (folder / "tls.key").write_text(run("openssl", "pkey", "-traditional", "-in", folder / "tls.key"))
    return folder


@contextlib.contextmanager
def other_server(certs: Path) -> Iterator[str]:
    server = grpc.server(ThreadPoolExecutor(1))
    pair = (certs / "tls.key").read_bytes(), (certs / "tls.crt").read_bytes()
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([pair]))
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(None)


def test_its_own_tests_pass_on_a_real_cluster() -> None:
    with started("--nodes 4 --ranges 12 --tls") as cluster:
        cluster.certify("read-write wallet --prefix acct/")
        holders = {holder: certify(cluster.folder / "certs", holder, key) for holder, key in KEYS.items()}
        with Client(cluster.addresses, certs=cluster.admin, timeout=PATIENCE) as client:
            ranges = zip(client._cluster.routing.starts, client._cluster.routing.replicas, strict=True)
        with other_server(holders["rsa"]) as other:
            expected = {
                "COORDINATORS": ";".join(" ".join((start.hex(), *nodes)) for start, nodes in ranges),
                "TESSERA_CLUSTER": json.loads(cluster.tessera("status --json"))["cluster"],
                "OTHER_SERVER": other,
            }
            output = mvn("surefire:test", "-Dtest=ClusterTest", env=cluster.env | expected)
        assert re.search(r"Tests run: [1-9]\d*, Failures: 0, Errors: 0, Skipped: 0\n", output)


def test_the_readme_and_the_wallet_run_from_a_git_url(
    three: Cluster, secured: Cluster, tmp_path: Path
) -> None:
    origin, application, repository = tmp_path / "origin", tmp_path / "application", tmp_path / "maven"
    publish(origin, "clients/java", "proto", env={})
    shutil.copytree(REPOSITORY, repository)
    clone, install = block("sh", README).replace("/path/to/tessera", str(origin)).splitlines()
    run("git", "-C", tmp_path, *clone.split()[1:])
    mvn(*install.split()[1:], repository=repository, folder=tmp_path)
    (tmp_path / "tessera/clients/java/target/lib").rename(tmp_path / "lib")
    wallet = (tmp_path / "tessera/clients/java/examples/Wallet.java").rename(tmp_path / "Wallet.java")
    shutil.rmtree(tmp_path / "tessera")

    # Only the releases of Maven's plugins that the client uses are at hand.
    plugins = re.findall(
        r"<artifactId>maven-\w+-plugin</artifactId>\s*<version>.*", (PROJECT / "pom.xml").read_text()
    )
    (sources := application / "src/main/java").mkdir(parents=True)
    (sources / "Pay.java").write_text(block("java", README).replace("127.0.0.1:7401", three.addresses))
    (application / "pom.xml").write_text(f"""<project><modelVersion>4.0.0</modelVersion>
        <groupId>shop</groupId><artifactId>shop</artifactId><version>1</version>
        <properties><maven.compiler.release>17</maven.compiler.release></properties>
        <dependencies>{block("xml", README)}</dependencies>
        <build><plugins><plugin>{"</plugin><plugin>".join(plugins)}</plugin></plugins></build></project>""")
    shutil.copytree(PROJECT / ".mvn", application / ".mvn")
    mvn("compile", "dependency:copy-dependencies", repository=repository, folder=application)

    built = application / "target"
    assert run(*java(built / "classes", built / "dependency/*"), "Pay") == "COMMITTED 70 30\n"
    certs = {"TESSERA_CERTS": str(secured.certify("read-write wallet --prefix acct/"))}
    promised = block("output", (ROOT / "docs/guide.md").read_text())
    assert run(*java(tmp_path / "lib/*"), wallet, env=secured.env | certs) == promised
