"""A cluster of small nodes on loopback, in a temporary folder, and a way to give one of them a wrong row."""

import atexit
import glob
import json
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from forging import forge_seals

PORT, DIR, nodes, flags, spawned = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp(), {}, {}, []
CONTROL = os.environ.get("CONTROL") == "1"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def clean_up():
    for process in spawned:
        process.kill()
        process.wait()
    shutil.rmtree(DIR, ignore_errors=True)


def end(code, verdict):
    print(verdict)
    sys.exit(code)


def addr(n, offset=0):
    return f"127.0.0.1:{PORT + 3 * n + offset}"


def log(n):
    return open(f"{DIR}/n{n}.log", errors="replace").read()


def serve(n, *more):
    words = [
        "tessera",
        "serve",
        "--small",
        "--name",
        f"n{n}",
        "--data-dir",
        f"{DIR}/n{n}",
        "--listen",
        addr(n),
        "--join",
        ",".join(addr(seed, 1) for seed in (1, 2, 3)),
        *flags.setdefault(n, more),
    ]
    nodes[n] = sp.Popen(words, stdout=open(f"{DIR}/n{n}.log", "a"), stderr=sp.STDOUT)
    spawned.append(nodes[n])


def stop(n, how=signal.SIGTERM):
    nodes[n].send_signal(how)
    nodes.pop(n).wait(60)


def tessera(*words, via=None, timeout=60, input=None):
    words = ["tessera", *map(str, words), "--addr", ",".join(map(addr, via or list(nodes)))]
    try:
        done = sp.run(words, capture_output=True, text=True, timeout=timeout, input=input)
    except sp.TimeoutExpired:
        return None, "no answer"
    return done.returncode, done.stdout if "--json" in words and done.stdout else done.stdout + done.stderr


def must(*words, **options):
    code, text = tessera(*words, **options)
    if code != 0:
        end(2, f"could not run `tessera {' '.join(map(str, words))[:200]}`: {text[-600:]}")
    return text


def until(test, seconds):
    limit = time.time() + seconds
    while not test():
        if time.time() > limit:
            return False
        time.sleep(0.1)
    return True


def is_ready(n):
    try:
        return urllib.request.urlopen(f"http://{addr(n, 2)}/readyz", timeout=2).status == 200
    except OSError:
        return False


def status(*more):
    return json.loads(must("status", "--json", *more))


def damaged(range_id):
    """The nodes that differ from a majority. Asking changes nothing."""
    flaws = json.loads(tessera("check", "--range", range_id, "--json")[1].splitlines()[0]).get("flaws", [])
    return sorted(int(flaw["node"][1:]) for flaw in flaws if flaw["finding"] == "damaged")


def plant(n, key, right, wrong):
    """Restarts the node with another value under the key, and valid checksums, as after a bit flip before it was stored."""
    from xxhash import xxh3_64_intdigest as hash_of

    def word(number):
        return (number & 0xFFFFFFFF).to_bytes(4, "little")

    stop(n)
    planted = False
    for path in glob.glob(f"{DIR}/n{n}/current/store/rows-v*/*.sst"):
        table = bytearray(open(path, "rb").read())
        if (at := table.find(right)) < 0:
            continue

        def of_block(limit, table=table):
            return word(hash_of(bytes(table[:limit])) + int.from_bytes(table[-44:-40], "little"))

        def of_row(start, table=table):
            return word(hash_of(bytes(table[start : at + len(right)]), seed=hash_of(key)))

        block_end = next(
            (limit for limit in range(at, len(table)) if of_block(limit) == table[limit + 1 : limit + 5]),
            None,
        )
        row = next(
            (start for start in range(at - 30, at) if of_row(start) == table[at + len(right) :][:4]), None
        )
        if block_end is None or row is None:
            continue
        table[at : at + len(right)] = wrong
        table[at + len(right) : at + len(right) + 4] = of_row(row)
        table[block_end + 1 : block_end + 5] = of_block(block_end)
        open(path, "r+b").write(table)
        forge_seals(Path(path))
        planted = True
    serve(n)
    if not planted or not until(lambda: is_ready(n), 30):
        end(2, "could not plant the wrong row")
