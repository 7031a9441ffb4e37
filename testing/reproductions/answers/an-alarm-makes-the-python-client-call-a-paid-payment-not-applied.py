#!/usr/bin/env python3
"""An application bounds its work with a SIGALRM handler that raises TimeoutError. The script rings that alarm at
each line of the Python client in turn, including just after a request has been handed to gRPC and just after
its answer has come.

What must happen: the client never raises NotApplied for a payment that commits, since trying again would pay
twice.

The control, run first, raises an exception that the client does not catch.
"""

import os, shutil, signal, subprocess, sys, tempfile, time

from tessera import Client, NotApplied, Scan, Transaction, Unknown

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()


class OutOfTime(Exception):
    pass


def trial(exception):
    """The nth payment's alarm rings at the nth line that the client runs for it."""

    def ring(frame, event, _):
        nonlocal lines
        if not frame.f_code.co_filename.endswith(("tessera/_call.py", "tessera/_link.py")):
            return None
        lines -= event == "line"
        if event == "line" and lines == 0:
            signal.raise_signal(signal.SIGALRM)
        return ring

    def out_of_time(*_):
        raise exception("the request has used up its time")

    signal.signal(signal.SIGALRM, out_of_time)
    prefix, not_applied = f"{exception.__name__}/", []
    for payment in range(1, 121):
        key, lines = f"{prefix}{payment}", payment
        sys.settrace(ring)
        try:
            client.transact(Transaction().add(key, 100))
        except NotApplied:
            not_applied.append(key.encode())
        except (Unknown, exception):
            pass
        sys.settrace(None)
    time.sleep(2)
    paid = {entry.key for entry in client.scan(Scan.prefix(prefix))}.intersection(not_applied)
    print(f"{exception.__name__}: of 120 payments, {len(not_applied)} ended as NotApplied, and {len(paid)} of those were paid")
    return len(paid)


dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", "--dir", f"{FOLDER}/dev", "--base-port", str(PORT)], stdout=-3, stderr=-3)
try:
    for _ in range(300):
        if os.path.exists(f"{FOLDER}/dev/cluster.json"):
            break
        time.sleep(0.2)
    else:
        sys.exit(2)
    client = Client([f"127.0.0.1:{PORT}"], slow=5)
    sys.exit(1 if trial(OutOfTime) + trial(TimeoutError) else 0)
finally:
    dev.terminate()
    dev.wait()
    shutil.rmtree(FOLDER)
