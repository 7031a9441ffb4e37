"""What the stories about the clients share: a cluster of separate processes, a TCP proxy, PostgreSQL, and builders."""

import atexit
import contextlib
import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
import zlib
from pathlib import Path

from groups import in_group

CONTROL = os.environ.get("CONTROL") == "1"
FOLDER = Path(tempfile.mkdtemp(prefix="scene-"))
FOLDER.chmod(0o755)
_children, _parent = [], os.getpid()


@atexit.register
def _clean_up():
    if os.getpid() == _parent:
        for child in _children:
            child.kill()
            child.wait()
        shutil.rmtree(FOLDER, ignore_errors=True)


def end(code, verdict):
    _clean_up()
    print(["RIGHT:", "BUG:", "NOT STAGED:"][code], verdict, flush=True)
    os._exit(code)


sys.excepthook = lambda *error: (traceback.print_exception(*error), end(2, repr(error[1])))


def repo():
    return Path(os.environ.get("TESSERA_REPO") or end(2, "set TESSERA_REPO to a checkout")).resolve()


def spawn(*command, **options):
    _children.append(subprocess.Popen(list(map(str, command)), **options))
    return _children[-1]


def eventually(condition, seconds=60):
    until = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < until:
        time.sleep(0.1)
    return result


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Cluster:
    """Node I listens on 7400 + 10 I + 1, 2 and 3, and has the group 7000 + I, by which its packets can be dropped."""

    def __init__(self, nodes=3, advertise=None, init=(), serve=()):
        self.numbers, self.processes, self.advertise, self.serve = range(1, nodes + 1), {}, advertise, serve
        self.addresses = ",".join(map(self.address, self.numbers))
        for number in self.numbers:
            self.start(number)
        eventually(lambda: all(self.says(number, "livez") for number in self.numbers))
        self.tessera("init", *init)
        eventually(lambda: all(map(self.says, self.numbers))) or end(2, "the nodes did not get ready")

    def port(self, number):
        return 7401 + 10 * number

    def address(self, number):
        return f"127.0.0.1:{self.port(number)}"

    def start(self, number):
        port = self.port(number)
        self.processes[number] = spawn(
            *in_group(7000 + number),
            *f"tessera serve --small --name n{number} --zone z{(number - 1) % 3} --data-dir {FOLDER}/n{number}".split(),
            *f"--listen 127.0.0.1:{port} --peer-listen 127.0.0.1:{port + 1} --http-listen 127.0.0.1:{port + 2}".split(),
            *["--archives", f"file://{FOLDER}", *self.serve],
            *(["--client-advertise", self.advertise(number)] if self.advertise else []),
            stderr=open(FOLDER / f"n{number}.log", "a"),
            stdout=subprocess.DEVNULL,
        )

    def signal(self, number, which):
        self.processes[number].send_signal(which)
        if which in (signal.SIGKILL, signal.SIGTERM):
            self.processes[number].wait()

    def says(self, number, path="readyz"):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://127.0.0.1:{self.port(number) + 2}/{path}", timeout=1).status == 200
        except OSError:
            return False

    def cut_off(self, number):
        """From its peers. Clients still reach it."""
        peers, own = ",".join(str(self.port(other) + 1) for other in self.numbers), self.port(number) + 1
        rules = f"meta skgid {7000 + number} tcp dport {{ {peers} }} drop; tcp dport {own} drop; tcp sport {own} drop;"
        table = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rules}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def heal(self):
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)

    def run(self, *words, **options):
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "timeout": 120} | options
        environment = os.environ | {"TESSERA_ADDR": self.addresses}
        return subprocess.run(["tessera", *map(str, words)], env=environment, text=True, **options)

    def tessera(self, *words):
        ended = self.run(*words)
        return ended.stdout if ended.returncode == 0 else end(2, f"tessera {words}: {ended.stderr}")

    def archive(self):
        self.url = f"file://{FOLDER}/archive"
        self.tessera("backup", "start", "--to", self.url)

    def feed_server(self, port):
        server = spawn(
            "tessera",
            "feed",
            "serve",
            "--from",
            self.url,
            "--listen",
            f"127.0.0.1:{port}",
            stderr=subprocess.DEVNULL,
        )
        eventually(lambda: listens(port)) or end(2, "the feed server did not start")
        return server

    def now(self):
        return int(json.loads(self.tessera("backup", "now", "--json"))["at"])


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Proxy:
    """Passes TCP on. `choose` gives the port for each new connection."""

    def __init__(self, port, choose):
        self.address, self.choose, self.pairs = f"127.0.0.1:{port}", choose, {}
        self.delay, self.holds_requests, self.holds_answers = 0, False, False
        background(self._accept, socket.create_server(("127.0.0.1", port)))

    def targets(self):
        return list(self.pairs.values())

    def reset(self):
        for pair in list(self.pairs):
            self._close(pair)

    def _accept(self, listener):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", port := self.choose()))
            except OSError:
                near.close()
                continue
            self.pairs[near, far] = port
            for _source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(self._pass, near, far, (near, far), "holds_requests")
            background(self._pass, far, near, (near, far), "holds_answers")

    def _pass(self, source, sink, pair, holds):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(self.delay) if self.delay else None
                while getattr(self, holds) and pair in self.pairs:
                    time.sleep(0.01)
                sink.sendall(data)
        self._close(pair)

    def _close(self, pair):
        if self.pairs.pop(pair, None):
            for one in pair:
                with contextlib.suppress(OSError):
                    one.shutdown(socket.SHUT_RDWR)


def postgres(port=5433):
    """Starts a server, and sets the variables that lead to it."""
    places = [shutil.which("initdb"), *glob.glob("/usr/lib/postgresql/*/bin/initdb")]
    programs = (
        Path(next(filter(None, places), None) or end(2, "PostgreSQL is not installed")).resolve().parent
    )
    data = Path(tempfile.mkdtemp(dir="/dev/shm"))
    shutil.chown(data, "nobody")
    quiet = {"cwd": data, "user": "nobody", "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.run(
        [
            programs / "initdb",
            *["data", "--username=test", "--auth=trust", "--no-sync", "--no-locale", "-E", "UTF8"],
        ],
        check=True,
        **quiet,
    )
    spawn(
        programs / "postgres",
        *f"-D data -h 127.0.0.1 -p {port} --unix-socket-directories= --fsync=off".split(),
        **quiet,
    )
    status = data / "data/postmaster.pid"
    eventually(lambda: status.exists() and "\nready" in status.read_text()) or end(
        2, "PostgreSQL did not start"
    )
    os.environ.update(PGHOST="127.0.0.1", PGPORT=str(port), PGUSER="test", PGDATABASE="postgres")


def _build(command, folder, **variables):
    built = subprocess.run(command, cwd=folder, env=os.environ | variables, capture_output=True, text=True)
    built.returncode == 0 or end(2, f"{command[0]} failed: {built.stderr[-3000:]}")


def go_program(name, source):
    """Builds an application against the checkout's client. The modules must be in Go's cache."""
    (folder := FOLDER / f"go-{name}").mkdir()
    client, module = repo() / "clients/go", "tessera.example/tessera.git/clients/go"
    needs = (client / "go.mod").read_text().replace(f"module {module}", "module story")
    (folder / "go.mod").write_text(f"{needs}\nrequire {module} v0.0.0\nreplace {module} => {client}\n")
    shutil.copy(client / "go.sum", folder)
    (folder / "main.go").write_text(source)
    _build(["go", "build", "-o", name, "."], folder, GOPROXY="off")
    return folder / name


def rust_program(name, source):
    """The same for Rust. The crates must be in Cargo's cache. Set CARGO_TARGET_DIR to keep what is built."""
    # Stories that run side by side share that folder, and must not take each other's program.
    name = f"{name}-{zlib.crc32(source.encode())}"
    (folder := FOLDER / f"rust-{name}").joinpath("src").mkdir(parents=True)
    (folder / "Cargo.toml").write_text(
        f'[package]\nname = "{name}"\nedition = "2024"\n[workspace]\n[dependencies]\n'
        f'tessera-client = {{ path = "{repo()}/crates/client" }}\n'
        'tokio = { version = "1", features = ["macros", "rt", "time"] }\n'
    )
    shutil.copy(repo() / "Cargo.lock", folder)
    (folder / "src/main.rs").write_text(source)
    target = os.environ.get("CARGO_TARGET_DIR", f"{FOLDER}/target")
    _build(["cargo", "build", "--offline"], folder, CARGO_TARGET_DIR=target)
    return Path(shutil.copy(f"{target}/debug/{name}", folder))
