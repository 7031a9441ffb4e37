#!/usr/bin/env python3
"""An application dials a node under TLS by its full name with the final dot, which keeps the resolver from trying search domains.

What must happen: the Python client connects, as the command does, and as it did while gRPC did its TLS.

What happens: every call fails with "Hostname mismatch".

Cause: `Tunnel._secure` (clients/python/src/tessera/_tunnel.py) has OpenSSL look for the name with its dot in the certificate.

CONTROL=1 leaves the dot out.
"""

import os
import subprocess
import sys
from pathlib import Path

from tessera import Client, Error
from tls_cluster import CONTROL, addr, authority, cert, end, found

if not os.environ.get("INSIDE"):
    subprocess.run(["unshare", "-m", "true"], check=True)
    inside = subprocess.run(["unshare", "-m", sys.executable, __file__], env=os.environ | {"INSIDE": "1"})
    sys.exit(inside.returncode)
Path("hosts").write_text("127.0.0.1 localhost db1.internal db1.internal.\n")
subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"], check=True)

authority()
cert("node", "n1", "--host", "127.0.0.1", "--host", "db1.internal")
found()
address = addr(1).replace("127.0.0.1", "db1.internal" if CONTROL else "db1.internal.")
subprocess.run(["tessera", "put", "acct/1", "100", "--addr", address, "--certs", "certs/alice"], check=True)
try:
    end(0, f"Python reads {Client(address, certs='certs/alice').get('acct/1')}")
except Error as error:
    end(1, f"the command works, but Python fails: {error}")
