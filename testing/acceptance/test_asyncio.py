"""What is particular to Python's asyncio client. It shares the rest with the blocking one."""

import asyncio
import threading
from unittest.mock import patch

import pytest
from grpc import StatusCode

from cluster import PATIENCE, Cluster, eventually
from tessera import (
    AsyncClient,
    AsyncReads,
    Client,
    Receipt,
    Rejected,
    RequestId,
    Scan,
    Transaction,
    Unknown,
    Verdict,
)
from tessera._connection import Connection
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


def test_each_of_many_calls_at_once_gets_its_own_answer(three: Cluster) -> None:
    keys = [b"acct/%08d" % (number * 100_000) for number in range(1000)]

    async def main() -> None:
        async with await AsyncClient.connect(three.addresses, timeout=PATIENCE) as client:
            adds = [Transaction().add(key, number) for number, key in enumerate(keys)]
            adds[500] = Transaction()
            endings = await asyncio.gather(*map(client.transact, adds), return_exceptions=True)
            assert [(at, type(it)) for at, it in enumerate(endings) if isinstance(it, BaseException)] == [
                (500, Rejected)
            ]
            entries = await asyncio.gather(*map(client.get, keys))
            assert [it and int(it.value) for it in entries] == [*range(500), None, *range(501, 1000)]

    asyncio.run(main())


def test_busy_tasks_share_streams_whose_threads_end_with_the_load(three: Cluster) -> None:
    async def pay_and_look(client: AsyncClient, key: str) -> None:
        for sum in range(1, 51):
            assert await client.transact(Transaction().add(key, 1))
            assert (entry := await client.get(key)) and int(entry.value) == sum

    def threads() -> set[threading.Thread]:
        return set(threading.enumerate())

    async def main() -> None:
        async with await AsyncClient.connect(three.addresses, timeout=PATIENCE, slow=60) as client:
            before = threads()
            with patch.object(Connection, "call", autospec=True, side_effect=Connection.call) as alone:
                await asyncio.gather(*(pay_and_look(client, f"acct/{task}") for task in range(32)))
            assert alone.call_count < 3200 / 10
            eventually(lambda: threads() <= before)

    asyncio.run(main())


def burst(nodes: Scripted, timeout: float = PATIENCE) -> list[type]:
    """How twenty writes end that begin together."""

    async def main() -> list[type]:
        async with await AsyncClient.connect(nodes.addresses, timeout=PATIENCE, slow=60) as client:
            calls = (client.transact(WRITE, timeout=timeout) for _ in range(20))
            return [type(ending) for ending in await asyncio.gather(*calls, return_exceptions=True)]

    return asyncio.run(main())


@pytest.mark.parametrize(("code", "ending"), [(StatusCode.OK, Receipt), (StatusCode.OUT_OF_RANGE, Rejected)])
def test_calls_that_begin_together_share_a_batch(nodes: Scripted, code: StatusCode, ending: type) -> None:
    nodes.script = [code]
    assert burst(nodes) == [ending] * 20
    assert (nodes.batches, len(nodes.writes)) == (1, 20)


def test_a_batch_that_gets_no_answer_is_in_doubt(nodes: Scripted) -> None:
    nodes.script = [None]
    assert burst(nodes, timeout=1) == [Unknown] * 20


def test_a_refusal_of_a_batch_as_malformed_rejects_none_of_its_calls(nodes: Scripted) -> None:
    nodes.script, nodes.stream_refusal = [StatusCode.OK], StatusCode.INVALID_ARGUMENT
    assert burst(nodes) == [Receipt] * 20 and nodes.batches


def test_a_refusal_of_the_caller_rejects_all_calls_of_its_batch(nodes: Scripted) -> None:
    nodes.script, nodes.stream_refusal = [StatusCode.PERMISSION_DENIED], StatusCode.PERMISSION_DENIED
    assert burst(nodes) == [Rejected] * 20 and nodes.batches == 1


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
