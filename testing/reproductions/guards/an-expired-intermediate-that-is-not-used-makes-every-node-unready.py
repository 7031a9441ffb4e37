#!/usr/bin/env python3
"""A company's authority renews the nodes' certificates. Each new `tls.crt` has the node's certificate, and after it the
company's bundle of intermediate authorities, which still has last year's expired one. `openssl verify` accepts these
files, and so do the nodes and their clients: payments commit. But every node's /readyz says that its certificate has
expired, so a balancer or Kubernetes takes all of them out of service.

Promise 47: /readyz is 200 while the node takes requests and has caught up. Also 53.

Cause: `Authorities::trusted_until` (crates/access/src/credentials.rs) takes the least expiry of all certificates in the
file, and not of the path that was verified. `why_not_ready` (crates/server/src/health.rs) goes by that.

With CONTROL=1 the bundle has only the present intermediate. It needs `openssl`.
"""

import subprocess
import time
from pathlib import Path

from tls_cluster import CONTROL, end, found, page, tessera

AUTHORITY = "basicConstraints=critical,CA:true\nkeyUsage=keyCertSign"
HOLDER = "extendedKeyUsage=clientAuth,serverAuth\nsubjectAltName=IP:127.0.0.1"


def openssl(words):
    subprocess.run(["openssl", *words.split()], check=True, capture_output=True)


def issue(name, subject, issuer, extensions, days=365):
    Path("extensions").write_text(extensions)
    openssl(
        f"req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key -subj {subject} -out csr"
    )
    signer = f"-CA {issuer}.crt -CAkey {issuer}.key" if issuer else f"-signkey {name}.key"
    openssl(f"x509 -req -in csr {signer} -days {days} -extfile extensions -out {name}.crt")


def give(name, role, bundle):
    issue(name, f"/CN={name}/OU={role}", "present", HOLDER)
    (folder := Path(f"certs/{name}")).mkdir(parents=True, exist_ok=True)
    (folder / "ca.crt").write_text(Path("root.crt").read_text())
    (folder / "tls.key").write_text(Path(f"{name}.key").read_text())
    (folder / "tls.crt").write_text("".join(Path(f"{it}.crt").read_text() for it in [name, *bundle]))
    openssl(f"verify -CAfile root.crt -untrusted {folder}/tls.crt {name}.crt")


issue("root", "/CN=root", None, AUTHORITY)
issue("present", "/CN=present", "root", AUTHORITY)
issue("former", "/CN=former", "root", AUTHORITY, days=-1)
give("alice", "admin", ["present"])
for n in 1, 2, 3:
    give(f"n{n}", "node", ["present"])
Path("certs/ca.crt").write_text(Path("root.crt").read_text())
found()
for n in 1, 2, 3:
    give(f"n{n}", "node", ["present"] if CONTROL else ["present", "former"])
time.sleep(5)
pages, (code, text) = [page(None, n, "/readyz") for n in (1, 2, 3)], tessera("put", "acct/1", 100)
end(
    int(code != 0 or any(it != 200 for it, _ in pages)),
    f"/readyz: {set(pages)}; a put ends with {code}: {text}",
)
