"""A PostgreSQL server on loopback, and clients/python/examples/mirror.py as separate processes. It needs `initdb` on PATH, and psycopg."""

import os
import shutil
import subprocess as sp

from site_of_the_manual import DIR, REPO, must, not_staged, run, spawn, until

try:
    import psycopg
except ImportError:
    not_staged("psycopg is not installed")
MIRROR = f"{REPO}/clients/python/examples/mirror.py"
AS_NOBODY = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]


def start_postgres():
    initdb = shutil.which("initdb") or not_staged("initdb is not on PATH")
    # PostgreSQL needs an ordinary user, who may be unable to reach its programs where they are.
    programs = os.path.dirname(os.path.realpath(initdb))
    root = programs.split("/usr/")[0]
    if root:
        shutil.copytree(
            f"{root}/usr",
            "postgres-root/usr",
            symlinks=True,
            ignore=shutil.ignore_patterns("bitcode", "locale", "man", "doc"),
        )
        programs = f"{DIR}/postgres-root{programs[len(root) :]}"
    os.mkdir("postgres")
    shutil.chown("postgres", "nobody")
    sp.run(
        [
            *AS_NOBODY,
            f"{programs}/initdb",
            "data",
            "--username=test",
            "--auth=trust",
            "--no-sync",
            "--no-locale",
            "--encoding=UTF8",
        ],
        cwd="postgres",
        check=True,
        stdout=sp.DEVNULL,
    )
    spawn(
        [
            *AS_NOBODY,
            f"{programs}/postgres",
            "-D",
            "data",
            "-h",
            "127.0.0.1",
            "--unix-socket-directories=",
            "--fsync=off",
            "--jit=off",
        ],
        "postgres",
        cwd="postgres",
    )
    os.environ.update(PGHOST="127.0.0.1", PGUSER="test", PGDATABASE="postgres")
    if not until(lambda: "ready to accept" in open("postgres.log").read(), 30):
        not_staged(open("postgres.log").read())


def sql(text):
    with psycopg.connect(autocommit=True) as database:
        cursor = database.execute(text)
        return cursor.fetchall() if cursor.description else None


def load_mirror(url, at, parts=1):
    open("rows.jsonl", "w").write(
        "".join(
            line + "\n"
            for line in must("export", "--from", url, "--at", at, "--prefix", "acct/").splitlines()
        )
    )
    return run(MIRROR, "load", "rows.jsonl", "--at", at, "--parts", parts, program="python3")


def follow(servers=("feed1",), part=0):
    variables = {
        "TESSERA_FEED": ",".join(f"{name}.internal:7400" for name in servers),
        "TESSERA_CERTS": f"{DIR}/certs/mirror",
    }
    return spawn(
        ["python3", MIRROR, "follow", "--prefix", "acct/", "--part", part],
        "mirror",
        env=os.environ | variables,
    )


def resolved():
    return sql("SELECT min(resolved) FROM tessera_parts")[0][0]


def mirrored():
    return {
        bytes(key): (bytes(value), bytes(version))
        for key, value, version in sql("SELECT * FROM tessera_rows")
    }
