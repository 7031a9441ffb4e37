"""A large message crosses a slow link once, and a node whose link alone is slow is left in time."""

import asyncio
from contextlib import ExitStack, closing
from pathlib import Path
from threading import Timer

import pytest
from test_recovery import COMMITTED, start

from cluster import PATIENCE, eventually
from drivers import NAMES, Driver, clients
from nodes import Nodes
from proxy import Fault
from tessera import AsyncClient, Client, Receipt, Scan, Transaction

GETS = Transaction().get("a1").get("a2")


@pytest.mark.parametrize("is_async", [False, True], ids=["a blocking scan", "gets in a task"])
def test_python_waits_for_an_answer_that_outlasts_its_pings(
    tmp_path: Path, stack: ExitStack, is_async: bool
) -> None:
    nodes = Nodes(tmp_path, stack)
    with Client(nodes.advertised("n1"), timeout=PATIENCE) as client:
        for key in "a1", "a2":
            client.put(key, bytes(1_000_000))
    for proxy in nodes.proxies.values():
        proxy.answer_rate = 100_000

    async def get() -> Receipt:
        async with await AsyncClient.connect(nodes.advertised("n1"), timeout=PATIENCE, slow=8) as client:
            return await client.transact(GETS)

    with Client(nodes.advertised("n1"), timeout=PATIENCE, slow=8) as client:
        receipt = asyncio.run(get()) if is_async else client.transact(Transaction().scan(Scan.prefix("a")))
    assert sum(len(result.entries) for result in receipt.results) == 2
    assert sum(proxy.answer_bytes for proxy in nodes.proxies.values()) < 2_100_000


def test_pythons_tasks_read_large_values_at_once_in_one_copy(tmp_path: Path, stack: ExitStack) -> None:
    nodes = Nodes(tmp_path, stack)

    async def read() -> None:
        async with await AsyncClient.connect(nodes.advertised("n1"), timeout=PATIENCE, slow=1) as client:
            await client.put("large", bytes(200_000))
            await client.put("small", "1")
            for key in ["small"] * 20 + ["large"]:
                await client.get(key)
            for proxy in nodes.proxies.values():
                proxy.answer_rate, proxy.answer_bytes = 200_000, 0
            assert all(await asyncio.gather(*(client.get("large") for _ in range(6))))

    asyncio.run(read())
    assert sum(proxy.answer_bytes for proxy in nodes.proxies.values()) < 1_300_000


@pytest.mark.parametrize("name", NAMES)
def test_a_large_value_is_read_and_written_in_one_copy(tmp_path: Path, stack: ExitStack, name: str) -> None:
    nodes = Nodes(tmp_path, stack)
    with Client(nodes.advertised("n1"), timeout=PATIENCE) as client:
        client.transact(Transaction().put("acct/a", "1000").put("acct/c", bytes(500_000)))
    driver = stack.enter_context(
        closing(Driver([*clients()[name], nodes.advertised("n1"), str(1000 * PATIENCE)]))
    )
    proxies = nodes.proxies.values()

    def passes_once() -> bool:
        assert driver.ask("pay", "acct/a", "acct/b", "acct/d", "-") == ["committed"]
        for proxy in proxies:
            proxy.request_rate, proxy.answer_rate = 500_000, 200_000
            proxy.request_bytes = proxy.answer_bytes = 0
        assert driver.ask("read-then-pay", "acct/a", "acct/b", "acct/c", "-") == ["committed"]
        return sum(proxy.request_bytes + proxy.answer_bytes for proxy in proxies) < 1_100_000

    # On a busy machine a node may be silent before its answer begins, and is then rightly left.
    eventually(passes_once)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="in docs/known-issues.md")
def test_an_answer_that_begins_after_a_silence_comes_in_one_copy(tmp_path: Path, stack: ExitStack) -> None:
    nodes = Nodes(tmp_path, stack)
    with Client(nodes.advertised("n1"), timeout=PATIENCE) as client:
        client.put("a1", bytes(1_000_000))
        for proxy in nodes.proxies.values():
            proxy.answer_rate = 200_000
            proxy.set(Fault.REQUESTS_HELD)
            Timer(8, proxy.set, [Fault.NONE]).start()
        assert client.transact(GETS).committed
    if (sent := sum(proxy.answer_bytes for proxy in nodes.proxies.values())) > 1_500_000:
        pytest.fail(f"{sent} bytes were sent for one megabyte")


def test_a_node_whose_answer_trickles_is_left(tmp_path: Path, stack: ExitStack) -> None:
    nodes = Nodes(tmp_path, stack)
    with Client(nodes.advertised("n1"), timeout=PATIENCE) as client:
        client.transact(Transaction().put("acct/a", "1").put("acct/b", bytes(1_000_000)).put("acct/c", ""))
        first = client._cluster.routing.replicas_of(b"acct/b")[0]
    ask = start(stack, first, timeout=PATIENCE // 4)
    assert ask("look-if-open", "-") == COMMITTED
    (slow,) = (proxy for name, proxy in nodes.proxies.items() if nodes.advertised(name) == first)
    slow.answer_rate = 25_000
    assert ask("look-if-open", "-") == COMMITTED
