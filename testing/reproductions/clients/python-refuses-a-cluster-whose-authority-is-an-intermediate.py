#!/usr/bin/env python3
"""A company dedicates an authority to one cluster, as docs/security.md asks. It is an intermediate of the company's root, and
the only certificate in each `ca.crt`, since "any root in `ca.crt` can make an admin". Nodes and commands work with it.

What must happen: the Python client works with the same folder as the command does, and as it did while gRPC did its TLS.

What happens: every call fails with "unable to get issuer certificate".

Cause: `Tunnel.__init__` (clients/python/src/tessera/_tunnel.py) does not set `ssl.VERIFY_X509_PARTIAL_CHAIN`, so OpenSSL trusts
only a chain that ends in a self-signed certificate.

CONTROL=1 has the authority sign itself.
"""

import shutil
import subprocess
from pathlib import Path

from tessera import Client, Error
from tls_cluster import CONTROL, addr, end, found, must

HOLDER = "basicConstraints=CA:FALSE", "extendedKeyUsage=serverAuth,clientAuth", "subjectAltName=IP:127.0.0.1"


def certify(name, unit, issuer, *extensions):
    Path("certs", name).mkdir(parents=True)
    request = f"""openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256
        -keyout certs/{name}/tls.key -out certs/{name}/tls.crt -subj /OU={unit}/CN={name}"""
    if issuer:
        request += f" -CA certs/{issuer}/tls.crt -CAkey certs/{issuer}/tls.key"
        shutil.copy(f"certs/{issuer}/tls.crt", f"certs/{name}/ca.crt")
    request += "".join(f" -addext {extension}" for extension in extensions)
    subprocess.run(request.split(), check=True, capture_output=True)


certify("company", "security", None)
certify("ledger", "security", None if CONTROL else "company", "basicConstraints=critical,CA:TRUE")
certify("alice", "admin", "ledger", *HOLDER)
for n in 1, 2, 3:
    certify(f"n{n}", "node", "ledger", *HOLDER)
found()
must("put", "acct/1", 100)
try:
    end(0, f"Python reads {Client(addr(1), certs='certs/alice').get('acct/1')}")
except Error as error:
    end(1, f"the command works, but Python fails: {error}")
