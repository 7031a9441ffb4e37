"""A cluster with TLS in a temporary folder, and raw gRPC calls to it with any holder's certificate."""

import atexit
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess as sp
import sys
import tempfile
import time
import urllib.error
import urllib.request

import grpc

from tessera._wire import admin_pb2 as A
from tessera._wire import tessera_pb2 as T

CONTROL = bool(os.environ.get("CONTROL"))
PORT, DIR, nodes, spawned = 11000, tempfile.mkdtemp(), {}, []
ARCHIVES, FEED = f"file://{DIR}/archives", "127.0.0.1:10999"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.chdir(DIR)


@atexit.register
def clean_up():
    for process in spawned:
        process.kill()
        process.wait()
    shutil.rmtree(DIR, ignore_errors=True)


def end(code, verdict):
    print(verdict, flush=True)
    clean_up()
    os._exit(code)


def not_staged(why):
    end(2, f"NOT STAGED: {why}")


def on_exception(*error):
    sys.__excepthook__(*error)
    not_staged("the script failed")


sys.excepthook = on_exception


def addr(n, offset=0):
    return f"127.0.0.1:{PORT + 3 * n + offset}"


def cert(*words):
    sp.run(["tessera", "cert", *words], check=True, stdout=sp.DEVNULL)


def until(test, seconds, pause=0.2):
    limit = time.time() + seconds
    while not test():
        if time.time() > limit:
            return False
        time.sleep(pause)
    return True


def spawn(words, log, stderr=None):
    file = open(f"{log}.log", "a")
    spawned.append(sp.Popen(list(map(str, words)), stdout=file, stderr=stderr or file))
    return spawned[-1]


def serve(n, *flags, seeds=(1, 2, 3), stderr=None, before=()):
    if not os.path.exists(f"certs/n{n}"):
        cert("node", f"n{n}", "--host", "127.0.0.1")
    nodes[n] = spawn(
        [
            *before,
            "tessera",
            "serve",
            "--small",
            "--name",
            f"n{n}",
            "--zone",
            "cab"[n % 3],
            "--data-dir",
            f"n{n}",
            "--listen",
            addr(n),
            "--join",
            ",".join(addr(seed, 1) for seed in seeds),
            "--certs",
            f"certs/n{n}",
            "--log-format",
            "json",
            *flags,
        ],
        f"n{n}",
        stderr,
    )


def tessera(*words, via=(1, 2, 3), who="alice", timeout=90):
    words = ["tessera", *map(str, words), "--certs", f"certs/{who}", "--addr", ",".join(map(addr, via))]
    try:
        done = sp.run(words, stdout=sp.PIPE, stderr=sp.STDOUT, timeout=timeout)
    except sp.TimeoutExpired as late:
        return None, (late.stdout or b"").decode(errors="replace")
    return done.returncode, done.stdout.decode(errors="replace").strip()


def must(*words, **options):
    code, text = tessera(*words, **options)
    if code != 0:
        not_staged(f"`tessera {' '.join(map(str, words))}` gave {code}: {text[-600:]}")
    return text


def must_json(*words, **options):
    return json.loads(
        [line for line in must(*words, "--json", **options).splitlines() if line.startswith("{")][-1]
    )


def authority():
    cert("ca")
    cert("admin", "alice")


def found(members=(1, 2, 3), flags=("--archives", ARCHIVES), init=("--ranges", 1)):
    for n in members:
        serve(n, *flags, seeds=members)
    must("init", *init, via=members)


def serve_feed(url):
    cert("feed", "feed1", "--host", "127.0.0.1")
    open("feed.log", "w").close()
    process = spawn(
        [
            "tessera",
            "feed",
            "serve",
            "--from",
            url,
            "--listen",
            FEED,
            "--certs",
            "certs/feed1",
            "--log-format",
            "json",
        ],
        "feed",
    )
    if not until(lambda: "serving the feed" in open("feed.log").read(), 20):
        not_staged(open("feed.log").read())
    return process


def audit(log):
    lines = (json.loads(line) for line in open(f"{log}.log") if line.startswith("{"))
    return [line for line in lines if line.get("target") == "audit"]


def channel(who, address):
    """A connection of its own."""
    files = [open(f"certs/{who}/{name}", "rb").read() for name in ("ca.crt", "tls.key", "tls.crt")]
    options = [
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.enable_http_proxy", 0),
        ("grpc.max_receive_message_length", 1 << 25),
    ]
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), options)


def encode(message):
    return message.SerializeToString()


def call(connection, method, request, timeout=15):
    """The name of the status code, and the answer or else the error's text."""
    service, name = method.split("/")
    answer = getattr(A if service == "Admin" else T, f"{name}Response")
    try:
        return "OK", connection.unary_unary(f"/tessera.v1.{method}", encode, answer.FromString)(
            request, timeout=timeout
        )
    except grpc.RpcError as error:
        return error.code().name, error.details()


def follow(connection, seconds, **fields):
    """The batches that came within that time, and the code and text with which the call ended."""
    batches = []
    try:
        for batch in connection.unary_stream("/tessera.v1.Feed/Follow", encode, T.FeedBatch.FromString)(
            T.FollowRequest(**fields), timeout=seconds
        ):
            batches.append(batch)
    except grpc.RpcError as error:
        return batches, error.code().name, error.details()
    return batches, "OK", ""


def new_id(home):
    uuid = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    uuid[6], uuid[8] = 0x70 | uuid[6] & 15, 0x80 | uuid[8] & 63
    return T.RequestId(home_key=home, uuid=bytes(uuid))


def put(*rows):
    return T.TransactRequest(
        id=new_id(rows[0][0]),
        operations=[T.Operation(put=T.Put(key=key, value=value)) for key, value in rows],
    )


def get(key):
    return T.TransactRequest(operations=[T.Operation(get=T.Get(key=key))])


def write(connection, *rows):
    request = put(*rows)
    if not until(lambda: call(connection, "Store/Transact", request)[0] == "OK", 30):
        not_staged("a write was not answered")


def tls_context(who):
    context = ssl.create_default_context(cafile="certs/ca.crt")
    if who:
        context.load_cert_chain(f"certs/{who}/tls.crt", f"certs/{who}/tls.key")
    return context


def page(who, n, path):
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context(who))
    )
    try:
        return 200, opener.open(f"https://{addr(n, 2)}{path}", timeout=10).read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError as error:
        return None, str(error).encode()


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def headers(stream, path):
    """The HTTP/2 frame that begins a gRPC call."""
    fields = [
        (":method", "POST"),
        (":scheme", "https"),
        (":path", path),
        (":authority", "node"),
        ("content-type", "application/grpc"),
    ]
    return frame(
        1,
        4,
        stream,
        b"".join(
            b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
            for name, value in fields
        ),
    )


def whole_call(stream, method, request):
    return headers(stream, f"/tessera.v1.{method}") + frame(
        0, 1, stream, b"\0" + len(encode(request)).to_bytes(4, "big") + encode(request)
    )


def dial(context, address):
    """An HTTP/2 connection for frames that were made beforehand, which Python's gRPC is too slow for."""
    context.set_alpn_protocols(["h2"])
    host, port = address.split(":")
    connection = context.wrap_socket(
        socket.create_connection((host, int(port)), timeout=10), server_hostname=host
    )
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0))
    return connection
