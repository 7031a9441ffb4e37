"""The deployment of docs/operations.md as plain processes: TLS, config files made from deploy/tessera.toml, and hosts under .internal.

Each host gets a loopback address, through a hosts file that only this mount namespace sees.
Only `listen`, `data-dir`, `certs` and `archives` differ from what `install_node` writes, and the nodes are `--small`.
"""

import atexit
import base64
import json
import os
import re
import shutil
import signal
import ssl
import subprocess as sp
import sys
import tempfile
import time
import urllib.request

CONTROL, REPO = bool(os.environ.get("CONTROL")), os.environ.get("TESSERA_REPO", "")
DIR, BEGAN, nodes, spawned = tempfile.mkdtemp(), time.time(), {}, []
HOSTS = [f"{kind}{n}" for kind in ("db", "spare", "feed") for n in range(1, 10)]
ARCHIVES = f"file://{DIR}/archives"


def end(code, verdict):
    print(verdict, flush=True)
    clean_up()
    os._exit(code)


def not_staged(why):
    end(2, f"NOT STAGED: {why}")


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


@atexit.register
def clean_up():
    for process in spawned:
        process.kill()
        process.wait()
    shutil.rmtree(DIR, ignore_errors=True)


def on_exception(*error):
    sys.__excepthook__(*error)
    not_staged("the script failed")


sys.excepthook = on_exception
signal.signal(signal.SIGTERM, lambda *_: not_staged("it was stopped"))
signal.signal(signal.SIGALRM, lambda *_: not_staged("it ran out of time"))
signal.alarm(int(os.environ.get("LIMIT", 280)))


def ip(name):
    return f"127.0.1.{HOSTS.index(name) + 1}"


def addr(*names):
    return ",".join(f"{name}.internal:7401" for name in names)


def until(test, seconds, pause=0.2):
    limit = time.time() + seconds
    while not test():
        if time.time() > limit:
            return False
        time.sleep(pause)
    return True


def spawn(words, log, **options):
    file = open(f"{log}.log", "a")
    spawned.append(sp.Popen(list(map(str, words)), stdout=file, stderr=file, **options))
    return spawned[-1]


def run(*words, timeout=90, program="tessera", **options):
    """The exit code, stdout and stderr. The code is None after a timeout."""
    try:
        done = sp.run([program, *map(str, words)], capture_output=True, timeout=timeout, **options)
    except sp.TimeoutExpired as late:
        return None, (late.stdout or b"").decode(), (late.stderr or b"").decode()
    return done.returncode, done.stdout.decode().strip(), done.stderr.decode().strip()


def must(*words, **options):
    code, out, err = run(*words, **options)
    if code != 0:
        not_staged(f"`tessera {' '.join(map(str, words))}` gave {code}: {(out + err)[-800:]}")
    return out


def must_json(*words, **options):
    return json.loads(must(*words, "--json", **options).splitlines()[-1])


def configure(name, zone, join=None, archives=ARCHIVES):
    text = open(f"{REPO}/deploy/tessera.toml").read()
    changes = {
        "name": name,
        "zone": zone,
        "advertise": f"{name}.internal",
        "listen": f"{ip(name)}:7401",
        "data-dir": f"{DIR}/{name}",
        "certs": f"{DIR}/certs/{name}",
    }
    if join is not None:
        changes["join"] = [f"{seed}.internal:7402" for seed in join]
    for key, value in changes.items():
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text)
    open(f"{name}.toml", "w").write(text + (f"\narchives = {json.dumps([archives])}\n" if archives else ""))


def start(name, program="tessera", variables=()):
    inherited = {
        key: value for key, value in os.environ.items() if key not in ("TESSERA_CERTS", "TESSERA_ADDR")
    }
    nodes[name] = spawn(
        [program, "serve", "--config", f"{name}.toml", "--small"], name, env=inherited | dict(variables)
    )


def install_node(name, zone, join=None, archives=ARCHIVES, **options):
    must("cert", "node", name, "--host", f"{name}.internal")
    configure(name, zone, join, archives)
    start(name, **options)


def stop(*names, how=signal.SIGTERM):
    for name in names:
        nodes[name].send_signal(how)
    return [nodes[name].wait(60) for name in names]


def empty(*names):
    for name in names:
        shutil.rmtree(name, ignore_errors=True)


def is_ready(name):
    context = ssl.create_default_context(cafile="certs/ca.crt")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        return opener.open(f"https://{name}.internal:7403/readyz", timeout=5).status == 200
    except OSError:
        return False


def wait_until_ready(name, seconds=60, pause=0.2):
    if not until(lambda: is_ready(name), seconds, pause):
        not_staged(f"{name} did not get ready: {open(name + '.log').read()[-1500:]}")


def deploy(names=("db1", "db2", "db3"), init=("--ranges", 8), **options):
    for number, name in enumerate(names):
        install_node(name, "abc"[number % 3], **options)
    os.environ["TESSERA_ADDR"] = addr(*names)
    return must_json("init", *init, program=options.get("program", "tessera"))


def backup_now(*words):
    return int(must_json("backup", "now", *words)["at"])


def rows_of(export):
    lines = (it for it in map(json.loads, export.splitlines()) if "key" in it)
    return {
        base64.b64decode(it["key"]): (base64.b64decode(it["value"]), bytes.fromhex(it["version"]))
        for it in lines
    }


def serve_feed(name, url, **options):
    if not os.path.exists(f"certs/{name}"):
        must("cert", "feed", name, "--host", f"{name}.internal")
    open(f"{name}.log", "w").close()
    nodes[name] = spawn(
        [
            "tessera",
            "feed",
            "serve",
            "--from",
            url,
            "--listen",
            f"{ip(name)}:7400",
            "--certs",
            f"certs/{name}",
        ],
        name,
        **options,
    )
    if not until(lambda: "serving the feed" in open(f"{name}.log").read(), 20):
        not_staged(open(f"{name}.log").read())


os.chdir(DIR)
os.chmod(DIR, 0o755)
if not os.path.exists(f"{REPO}/deploy/tessera.toml"):
    not_staged("TESSERA_REPO must name the checkout")
sys.dont_write_bytecode = True
sys.path.insert(0, f"{REPO}/clients/python/examples")
open("hosts", "w").write("127.0.0.1 localhost\n" + "".join(f"{ip(name)} {name}.internal\n" for name in HOSTS))
if sp.run(["mount", "--bind", "hosts", "/etc/hosts"]).returncode:
    not_staged("the hosts file could not be mounted")
for variable in list(os.environ):
    if variable.startswith("AWS_") or variable.lower().endswith("_proxy"):
        del os.environ[variable]
must("cert", "ca")
must("cert", "admin", "alice")
must("cert", "read-write", "wallet", "--prefix", "acct/")
must("cert", "read-only", "mirror", "--prefix", "acct/")
os.environ["TESSERA_CERTS"] = f"{DIR}/certs/alice"
