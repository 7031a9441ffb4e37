#!/usr/bin/env python3
"""Three nodes back up to a bucket over a link of 100 Mbit/s, which the writes fill by half. The archive is about a
second behind. The bucket then answers 503 for ten seconds, and is as fast as before afterwards. With half the link to
spare, the archive should have caught up ten seconds later. Instead the link stays full, and the lag grows for as long
as the load lasts: all three holders now upload the same writes, side by side. Once the logs reach their budget, the
archive gets a gap.

What must happen: writes made while the archive is away are shipped when it is back (promise 72), and the archive
keeps up by itself (73).

Cause: `Shipping::ships` (crates/protocol/src/backup/shipping.rs) has a holder step in once it has not heard of a
*finished* upload for a tick and half a second. An order for a backlog has up to 32 MiB and takes longer than that, so
every holder steps in, and begins at the same oldest time. Each upload then takes three times as long, so no holder is
ever heard in time again. The archive advances at a third of the link's speed. A fix: have a shipper say that it is at
work, and on which times, or have those that step in divide the backlog.

CONTROL=1 has the same outage, behind a link that can carry every write four times. CONTROL=calm leaves the outage out.
On crowded cores that can fail too, since any hiccup of a second starts the same.
"""

import json
import os
import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must
from bucket import Bucket
from tessera import Client

IS_CALM = os.environ.get("CONTROL") == "calm"
LINK, WRITTEN, VALUE = 25e6 if CONTROL and not IS_CALM else 12.5e6, 6e6, 50_000
OUTAGE, WRITERS = float(os.environ.get("OUTAGE", 10)), 12
bucket = Bucket(f"{FOLDER}/s3", LINK)
fleet = Fleet(3, flags=["--block-cache", "32MiB", "--write-buffer", "64MiB"], archives="s3://backups")
must(fleet.run("init", "--ranges", WRITERS))
must(fleet.run("backup", "start", "--to", "s3://backups/ledger"))
client, began, sent = Client(fleet.addr.split(",")), time.time(), []


def write(place):
    for number in range(10_000):
        time.sleep(max(0, began + (number * WRITERS + place) * VALUE / WRITTEN - time.time()))
        try:
            client.put(f"acct/{place * 10**8 // WRITERS + 1 + number % 5:08}", os.urandom(VALUE))
            sent.append(VALUE)
        except Exception:
            pass


def watch(seconds):
    before, lags = (sum(sent), bucket.up.bytes, time.time()), []
    while time.time() < before[2] + seconds:
        time.sleep(2)
        lags.append(json.loads(must(fleet.run("status", "--json", "--probe")))["archive"]["lag_ms"] / 1000)
    written, uploaded = [
        (now - then) / (time.time() - before[2]) / 1e6
        for now, then in zip((sum(sent), bucket.up.bytes), before, strict=False)
    ]
    print(
        f"{time.time() - began:4.0f} s: {written:.1f} MB/s written, {uploaded:4.1f} MB/s uploaded, {lags[-1]:.1f} s behind",
        flush=True,
    )
    return min(lags)


for place in range(WRITERS):
    threading.Thread(target=write, args=[place], daemon=True).start()
watch(10)
if watch(10) > 3:
    end(2, "the archive was behind before the outage")
bucket.is_away = not IS_CALM
time.sleep(OUTAGE)
bucket.is_away = False
lags = [watch(15) for _ in range(6)]
if lags[-1] > OUTAGE + 3:
    end(1, f"90 s after an outage of {OUTAGE:.0f} s, the archive is {lags[-1]:.0f} s behind")
end(0, "the archive keeps up")
