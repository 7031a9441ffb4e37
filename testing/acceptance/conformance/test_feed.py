"""All clients follow the feed through the same faults. Each must get what the command prints: once, whole and in order."""

import shutil
import subprocess
from base64 import b64decode
from collections.abc import Iterable
from contextlib import ExitStack, closing
from pathlib import Path
from threading import Thread
from typing import Any

from cluster import PATIENCE, Cluster, eventually, free_ports
from drivers import Command, clients
from feeds import Archived, load
from proxy import Fault, Proxy
from tessera import Client, RequestId, Transaction


class Follower:
    def __init__(self, stack: ExitStack, command: Command) -> None:
        self.lines: list[str] = []
        self.resolved, self.ending = 0, ""
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        stack.callback(self._process.wait)
        stack.callback(self._process.kill)
        self._listener = Thread(target=self._listen, daemon=True)
        self._listener.start()

    def loop_again(self) -> None:
        self.lines.pop()
        self.ending = ""
        print(file=self._process.stdin, flush=True)

    def finish(self) -> None:
        """Lets it exit, and takes in all that it has printed."""
        assert self._process.stdin
        self._process.stdin.close()
        self._listener.join(PATIENCE)
        assert not self._listener.is_alive()

    def _listen(self) -> None:
        for line in self._process.stdout or ():
            if line.startswith("resolved"):
                self.resolved = int(line.split()[1])
            else:
                self.lines.append(line.rstrip())
            if line.startswith(("rejected", "not-applied")):
                self.ending = line
        self.ending = "".join(self.lines[-1:]) or f"it ended with {self._process.wait()}"


def follow(
    stack: ExitStack,
    addresses: str,
    certs: Path | None,
    words: str,
    after: str = "",
    timeout: float = PATIENCE,
) -> dict[str, Follower]:
    arguments = [addresses, f"{timeout * 1000:.0f}", str(certs), after, *words.split()]
    return {name: Follower(stack, [*command, *arguments]) for name, command in clients().items()}


def reach(time: int, groups: Iterable[dict[str, Follower]]) -> None:
    followers = [entry for group in groups for entry in group.items()]
    eventually(lambda: all(it.resolved >= time or it.ending for _, it in followers))
    assert not {name: it.ending for name, it in followers if it.ending}


def end_with(followers: dict[str, Follower], kind: str, reason: str) -> None:
    eventually(lambda: all(it.ending for it in followers.values()))
    for name, it in followers.items():
        it.finish()
        assert it.ending.startswith(kind) and reason in it.ending and len(it.lines) == 1, name


def spell(transactions: list[Any], *prefixes: bytes) -> list[str]:
    """The drivers' lines, for a certificate with these prefixes that asks for all of them."""
    lines = []
    for it in transactions:
        home = b64decode(it["id"]["home_key"])
        id = f"{home.hex()}/{it['id']['uuid']}" if home.startswith(prefixes) else "-"
        writes = [
            key.hex()
            + ("" if write["value"] is None else f"={b64decode(write['value']).hex()}")
            + (f"@{write['expires_unix_ms']}" if "expires_unix_ms" in write else "")
            for write in it["writes"]
            if (key := b64decode(write["key"])).startswith(prefixes)
        ]
        if writes or id != "-":
            lines.append(
                " ".join([it["cursor"], it["version"], id, it["verdict"].upper().replace(" ", "_"), *writes])
            )
    return lines


def test_servers_that_die_go_silent_or_lose_the_archive(secured: Cluster, stack: ExitStack) -> None:
    archived = Archived(secured, stack)
    proxies = [
        stack.enter_context(
            closing(Proxy(("127.0.0.1", archived.spare_port + number), [("127.0.0.1", port)]))
        )
        for number, port in enumerate(archived.ports)
    ]
    addresses, since = ",".join("{}:{}".format(*proxy.address) for proxy in proxies), archived.now()
    narrow = secured.certify("read-only narrow --prefix acct/ --prefix hold/")
    halves = [follow(stack, addresses, secured.admin, f"{since} {part} 2") for part in range(2)]
    groups = [*halves, some := follow(stack, addresses, narrow, f"{since} 0 1 acct/ hold/")]
    with load(secured) as receipts:
        reach(archived.now(), groups)
        for server, proxy in enumerate(proxies):
            proxy.set(Fault.ANSWERS_LOST)
            archived.now()
            archived.restart(server)
            proxy.set(Fault.NONE)
            reach(archived.now(), groups)
        archived.path.rename(away := archived.path.with_name("away"))
        end_with(follow(stack, addresses, secured.admin, f"{since} 0 1", timeout=0.3), "not-applied", "")
        # A mount hides whatever was written beneath it.
        shutil.rmtree(archived.path, ignore_errors=True)
        away.rename(archived.path)
        reach(archived.now(), groups)
        proxies[1].cut()
        reach(archived.now(), groups)
        proxies[0].set(Fault.SILENT)
        reach(archived.now(), groups)
    with Client(secured.addresses, certs=secured.admin, timeout=PATIENCE) as client:
        # This is more than gRPC receives by default.
        large = Transaction().put("large/4", bytes(1 << 20))
        for number in range(4):
            receipts.append(client.transact(Transaction().put(f"large/{number}", bytes(1_000_000))))
            large = large.append(f"large/{number}", "x")
        receipts.append(client.transact(large))
        assert receipts[-1].committed
        client.outcome(cancelled := RequestId.new("acct/"))
    reach(until := archived.now(), groups)

    printed = archived.transactions(since, until)
    told = [(str(it.id and it.id.uuid), it.verdict.name) for it in receipts] + [
        (str(cancelled.uuid), "CANCELLED")
    ]
    whole = spell(printed, b"")
    assert sorted((words[2][-36:], words[3]) for words in map(str.split, whole)) == sorted(told)
    rest = follow(stack, archived.addresses, secured.admin, "0 0 1", after=printed[-20]["cursor"])
    reach(until, [rest])
    for name in clients():
        first, second = (half[name].lines for half in halves)
        checks = {
            "in order": first == sorted(first) and second == sorted(second),
            "divided": bool(first and second) and sorted(first + second) == whole,
            "only its keys": some[name].lines == spell(printed, b"acct/", b"hold/"),
            "resumed": rest[name].lines == whole[-19:],
        }
        assert all(checks.values()), (name, checks)


def test_a_second_loop_goes_on_after_the_first(secured: Cluster, stack: ExitStack) -> None:
    archived = Archived(secured, stack)
    since = archived.now()
    secured.tessera("put first 1")
    # Until the servers listen, a short timeout could end the first loop.
    reach(middle := archived.now(), [follow(stack, archived.addresses, secured.admin, f"{since} 0 1")])
    followers = follow(stack, archived.addresses, secured.admin, f"{since} 0 1", timeout=10)
    reach(middle, [followers])
    for server in archived.servers:
        server.kill()
    eventually(lambda: all(it.ending.startswith("not-applied") for it in followers.values()))
    archived.restart(0)
    secured.tessera("put second 2")
    for it in followers.values():
        it.loop_again()
    reach(until := archived.now(), [followers])
    whole = spell(archived.transactions(since, until), b"")
    assert len(whole) == 2
    assert {name: it.lines for name, it in followers.items()} == dict.fromkeys(followers, whole)


def test_further_loops_reach_the_servers_that_come_later(secured: Cluster, stack: ExitStack) -> None:
    archived = Archived(secured, stack)
    # With so short a timeout, a loop ends at its second failure. Nothing listens on these ports.
    port = stack.enter_context(free_ports())
    addresses = ",".join([*(f"127.0.0.1:{port + at}" for at in range(3)), archived.addresses])
    followers = follow(stack, addresses, secured.admin, f"{archived.now()} 0 1", timeout=0.001)

    def has_a_batch(follower: Follower) -> bool:
        if follower.ending.startswith("not-applied"):
            follower.loop_again()
        return follower.resolved > 0

    eventually(lambda: all([has_a_batch(it) for it in followers.values()]))


def test_a_large_batch_on_a_slow_link_is_no_silence(secured: Cluster, stack: ExitStack) -> None:
    archived, large = Archived(secured, stack), Transaction()
    with Client(secured.addresses, certs=secured.admin, timeout=PATIENCE) as client:
        for key in "abcd":
            client.put(key, bytes(1_000_000))
            large = large.append(key, "x")
        since = archived.now()
        assert client.transact(large).committed
    link = Proxy(("127.0.0.1", archived.spare_port), [("127.0.0.1", archived.ports[0])], answer_rate=300_000)
    stack.enter_context(closing(link))
    followers = follow(stack, "{}:{}".format(*link.address), secured.admin, f"{since} 0 1")
    reach(archived.now(), [followers])
    assert {len(it.lines) for it in followers.values()} == {1}


def test_refusals_end_the_feed_and_say_why(secured: Cluster, stack: ExitStack) -> None:
    archived, admin = Archived(secured, stack), secured.admin
    narrow = secured.certify("read-write narrow --prefix acct/")
    for certs, after, words, reason in (
        (narrow, "", "0 0 1", "may not follow the feed of all keys"),
        (admin, "", "1 0 1", "no base"),
        (admin, f"{1:016}-{1:048}", "0 0 1", "belongs to cluster"),
    ):
        end_with(follow(stack, archived.addresses, certs, words, after), "rejected", reason)
    part = next((archived.path / "bases").iterdir())
    part.write_bytes(bytes(part.stat().st_size))
    end_with(follow(stack, archived.addresses, admin, "0 0 1"), "rejected", f"{part.name} is damaged")
