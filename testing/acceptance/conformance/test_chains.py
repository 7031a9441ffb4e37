"""A company's authority may hand out a chain in any order. Every client takes what the command takes."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from cluster import Cluster, eventually, run
from drivers import NAMES, Driver, clients

AUTHORITY = "basicConstraints=critical,CA:true", "keyUsage=keyCertSign"
CLIENT = "basicConstraints=CA:false", "extendedKeyUsage=clientAuth"


def issue(holder: Path, issuer: Path | None, subject: str, *extensions: str) -> None:
    command = "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 -config /dev/null"
    signer = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    added = [f"-addext={extension}" for extension in extensions]
    files = "-keyout", f"{holder}.key", "-out", f"{holder}.crt"
    run(*command.split(), "-subj", subject, *signer, *added, *files)


@pytest.mark.parametrize("name", NAMES)
def test_the_holders_certificate_may_come_last(
    secured: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    root, upper, lower, own = chain = [tmp_path / it for it in ("root", "upper", "lower", "own")]
    issue(root, None, "/CN=root", *AUTHORITY)
    issue(upper, root, "/CN=upper", *AUTHORITY)
    issue(lower, upper, "/CN=lower", *AUTHORITY)
    issue(own, lower, "/CN=app/OU=admin", *CLIENT)
    (certs := tmp_path / "app").mkdir()
    shutil.copy(f"{own}.key", certs / "tls.key")
    (certs / "tls.crt").write_text("".join(Path(f"{it}.crt").read_text() for it in chain))
    trusted = (secured.folder / "certs/ca.crt").read_text() + Path(f"{root}.crt").read_text()
    for folder in certs, *(secured.folder / "certs" / node for node in secured.nodes):
        (folder / "ca.crt").write_text(trusted)
    logs = [Path(node["log"]) for node in secured.nodes.values()]
    eventually(lambda: all("reloaded the certificates" in log.read_text() for log in logs))

    secured.tessera(f"put payer 1 --certs {certs}")
    monkeypatch.setenv("TESSERA_CERTS", str(certs))
    with closing(Driver([*clients()[name], secured.addresses, "60000"])) as driver:
        assert driver.ask("pay", "payer", "payee", "count", "-") == ["committed"]
