#!/usr/bin/env python3
"""An export reads 8.5 MB from a bucket, over a link of 1.6 Mbit/s. That should take 45 s. But it asks for 8 MiB at once, in
requests that may take 30 s each. They share the link, so all of them time out together, before the first row, and there is
nothing to resume from. A node of a restore fails likewise. Uploads were given time by their size, so such a link now makes a
backup that cannot be read back over it.

What must happen: a slow network costs only time (promise 13), and an export gives the rows of the cut (promise 70).

Cause: `PatientClient::call` (crates/archive/src/bucket/patience.rs) goes by the size of the request alone, so a read keeps the
library's 30 s, body included. `Pace::PART` (crates/archive/src/read/section.rs) has four reads of 2 MiB under way.
A fix: limit a read's time without progress.

CONTROL=1 lifts the library's limit, with a variable that the manual does not name.
"""

import os

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client

URL, ROWS = "s3://backups/ledger", 85
bucket = Bucket(f"{FOLDER}/s3", 1e9)
fleet = Fleet(3, flags=["--block-cache", "32MiB"], archives=URL)
must(fleet.run("init", "--ranges", 1))
with Client(fleet.addr.split(",")) as client:
    for number in range(ROWS):
        client.put(f"invoice/{number}", os.urandom(100_000))
must(fleet.run("backup", "start", "--to", URL))
must(fleet.run("backup", "stop"))

bucket.down.rate = 2e5
if CONTROL:
    os.environ["AWS_TIMEOUT"] = "600s"
exported = run("export", "--from", URL, timeout=120)
print(exported.stderr.splitlines()[-1])
rows = exported.stdout.count('{"key"')
end(int(rows < ROWS), f"the export ends with {exported.returncode}, after {rows} of {ROWS} rows")
