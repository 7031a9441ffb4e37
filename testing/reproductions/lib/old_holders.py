"""n1 to n3 have payments that the bucket lacks, since it is away, and n4 to n6 have joined to take their place."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from backed_up import FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client

URL = "s3://backups/ledger"


def stage(**options):
    os.makedirs(f"{FOLDER}/s3/backups")
    bucket = Bucket(f"{FOLDER}/s3", 1e9)
    fleet = Fleet(3, flags=["--small"], archives=URL, **options)
    must(fleet.run("init", "--ranges", 1))
    must(fleet.run("settings", "--autopilot", "paused"))
    must(fleet.run("backup", "start", "--to", URL))
    bucket.is_away = True
    with Client(fleet.addr.split(",")) as client:
        for number in range(30):
            client.put(f"acct/{number:02}", "paid")
            time.sleep(0.1)
    for number in (4, 5, 6):
        fleet.ports[f"n{number}"] = 7391 + 10 * number
        fleet.start(f"n{number}")
        if not fleet.is_ready(f"n{number}"):
            end(2, "a new node did not join")
    fleet.addr = "127.0.0.1:7431,127.0.0.1:7441,127.0.0.1:7451"
    time.sleep(2)
    return fleet, bucket


def drain(fleet, *names):
    with ThreadPoolExecutor() as pool:
        for drained in pool.map(lambda name: fleet.run("node", "drain", name), names):
            must(drained)


def give_up(fleet, command, name, may_refuse=True):
    """Runs `node remove` or `node disown`. A refusal for unshipped writes ends the story well."""
    done = fleet.run("node", command, name)
    print(f"node {command} {name}: {done.returncode}, {(done.stderr + done.stdout).strip()}")
    if may_refuse and done.returncode and "unshipped" in done.stderr:
        end(0, "the command was refused")
    must(done)


def judge(fleet):
    fleet.now()
    verified = run("backup", "verify", "--from", URL)
    print(verified.stdout.strip())
    if "lacks the writes" in verified.stdout:
        end(1, "nothing was forced or refused, and the archive has a gap")
    must(verified)
    end(0, "no write was left unshipped")
