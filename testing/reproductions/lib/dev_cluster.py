"""A cluster of `tessera dev`, and a bucket behind a gateway that can interfere."""

import http.client
import http.server
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time

PORT, FOLDER, CONTROL = (
    int(os.environ.get("PORT", 11000)),
    tempfile.mkdtemp(),
    bool(os.environ.get("CONTROL")),
)
os.environ["TESSERA_ADDR"] = f"127.0.0.1:{PORT}"
started = []


def give_up(why):
    print(f"could not run: {why}")
    sys.exit(2)


def start(*command, **options):
    if not shutil.which(command[0]):
        give_up(f"{command[0]} is not installed")
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL} | options
    started.append(subprocess.Popen(command, **options))
    return started[-1]


def tessera(*words, check=True, timeout=90, **options):
    done = subprocess.run(["tessera", *words], capture_output=True, text=True, timeout=timeout, **options)
    if check and done.returncode:
        give_up(f"tessera {words[0]}: {done.stderr.strip()}")
    return done


def wait_for(condition, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            give_up(f"waited in vain for {what}")
        time.sleep(0.2)


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start_cluster(*flags):
    dev = start("tessera", "dev", "--nodes", "3", "--dir", f"{FOLDER}/dev", "--base-port", str(PORT), *flags)
    wait_for(lambda: tessera("put", "ready", "1", check=False).returncode == 0, "the cluster")
    return dev


class Gateway(http.server.BaseHTTPRequestHandler):
    """Stands before the bucket, and passes on whatever `interfere` leaves alone."""

    protocol_version = "HTTP/1.1"

    def answer(self, status, headers, body):
        self.send_response_only(status)
        for name, value in ({"content-length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def receive(self, length):
        return self.rfile.read(length)

    def do_GET(self):
        body = self.receive(int(self.headers.get("content-length", 0)))
        if self.interfere():
            return
        bucket = http.client.HTTPConnection("127.0.0.1", PORT + 91)
        bucket.request(self.command, self.path, body, dict(self.headers))
        told = bucket.getresponse()
        headers = {name.lower(): value for name, value in told.getheaders()}
        for name in ("connection", "transfer-encoding"):
            headers.pop(name, None)
        self.answer(told.status, headers, told.read())
        bucket.close()

    do_PUT = do_POST = do_HEAD = do_DELETE = do_GET

    def interfere(self):
        return False

    def log_message(self, *_):
        pass


def start_bucket(gateway):
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(
        AWS_ACCESS_KEY_ID="made-up",
        AWS_SECRET_ACCESS_KEY="also-made-up",
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORT + 90}",
    )
    start("moto_server", "-H", "127.0.0.1", "-p", str(PORT + 91))
    wait_for(lambda: listens(PORT + 91), "moto_server")
    bucket = http.client.HTTPConnection("127.0.0.1", PORT + 91)
    bucket.request("PUT", "/backups")
    bucket.getresponse().read()
    http.server.ThreadingHTTPServer.request_queue_size = 256
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), gateway)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def play(story):
    try:
        sys.exit(story())
    except Exception as error:
        give_up(repr(error))
    finally:
        for process in reversed(started):
            process.terminate()
            process.wait()
        shutil.rmtree(FOLDER)
