"""What is particular to Python's asyncio client. It shares the rest with the blocking one."""

import asyncio
import threading

import pytest
from grpc import StatusCode

from cluster import PATIENCE, Cluster
from tessera import AsyncClient, AsyncReads, Client, RequestId, Scan, Transaction, Unknown, Verdict
from test_resends import WRITE, Scripted
from test_resends import nodes as nodes


async def until_written(nodes: Scripted, count: int) -> None:
    async with asyncio.timeout(PATIENCE):
        while len(nodes.writes) < count:
            await asyncio.sleep(0.001)


def test_every_call_works_with_tls(secured: Cluster) -> None:
    keys, id = [b"acct/%d0000000" % number for number in range(10)], RequestId.new("marks")

    async def mark(reads: AsyncReads) -> Transaction:
        one, other = await asyncio.gather(reads.get("marks"), reads.get("marks"))
        assert one == other
        return Transaction().put("marks", (one or b"") + b"x")

    async def main() -> None:
        async with await AsyncClient.connect(
            secured.addresses, certs=secured.admin, timeout=PATIENCE
        ) as client:
            await asyncio.gather(*(client.put(key, key) for key in keys))
            await client.delete(keys[0])
            assert [entry.value async for entry in client.scan(Scan(b"acct/", b"acct0", limit=2))] == keys[1:]
            await asyncio.gather(*(client.read_then_write(mark) for _ in range(20)))
            assert (marks := await client.get("marks")) and marks.value == b"x" * 20
            assert await client.peek(id) is None
            assert (await client.outcome(id)).verdict is Verdict.CANCELLED

    asyncio.run(main())


def test_open_calls_hold_no_thread_and_end_in_doubt_when_it_closes(nodes: Scripted) -> None:
    nodes.script = [None]

    async def main() -> None:
        async with await AsyncClient.connect(nodes.addresses, timeout=PATIENCE, slow=60) as client:
            before = threading.active_count()
            calls = asyncio.gather(*(client.transact(WRITE) for _ in range(200)), return_exceptions=True)
            await until_written(nodes, 8)
            # Eight are the scripted nodes' own.
            assert threading.active_count() <= before + 12
        assert {type(ending) for ending in await calls} == {Unknown}

    asyncio.run(main())


def test_a_cancelled_call_is_not_sent_again(nodes: Scripted) -> None:
    nodes.script = [StatusCode.ABORTED]

    async def main() -> None:
        async with await AsyncClient.connect(nodes.addresses, timeout=PATIENCE, slow=60) as client:
            call = asyncio.create_task(client.transact(WRITE))
            await until_written(nodes, 1)
            call.cancel()
            sent = len(nodes.writes)
            await asyncio.sleep(1)
            # One sending may have been on its way.
            assert call.cancelled() and len(nodes.writes) <= sent + 1

    asyncio.run(main())


def test_the_blocking_client_does_not_show_its_coroutines(nodes: Scripted) -> None:
    nodes.script = [StatusCode.OK]

    async def inside_a_loop() -> bool:
        return client.transact(WRITE).committed

    with Client(nodes.addresses, timeout=PATIENCE) as client:
        assert asyncio.run(inside_a_loop())
        with pytest.raises(StopIteration):
            client.read_then_write(lambda _: next(iter(())))
