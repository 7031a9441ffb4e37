"""Lets the suite run Python's asyncio client. `drivers.py` describes the lines."""

import asyncio
import contextlib
import os
import sys
from itertools import chain

from python_driver import (
    PLAIN,
    Sum,
    begin,
    checked,
    compare,
    describe,
    feed,
    given,
    keeping,
    kept,
    look,
    payment,
    scan_of,
    show,
    tell,
    value_of,
)
from tessera import AsyncClient, AsyncReads, AsyncSnapshot, Error, NotApplied, Outcome, Transaction

SNAPSHOTS: dict[str, tuple[AsyncSnapshot, contextlib.AsyncExitStack]] = {}


async def use_snapshot(client: AsyncClient, verb: str, name: str, keys: str, second: str, limit: str) -> str:
    if verb == "snapshot-open":
        opening = client.snapshot(*given(keys).replace(",", " ").split(), lifetime=int(second) / 1000)
        block = contextlib.AsyncExitStack()
        SNAPSHOTS[name] = await block.enter_async_context(opening), block
        return f"at {SNAPSHOTS[name][0].at}"
    if verb == "snapshot-quit":
        client.close()
        return "closed"
    snapshot, block = SNAPSHOTS[name]
    if verb == "snapshot-get":
        return value_of(await snapshot.get(keys))
    if verb == "snapshot-close":
        closing = asyncio.create_task(block.aclose())
        if keys == "cancelled":
            asyncio.get_running_loop().call_soon(closing.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await closing
        return "closed"
    total = Sum()
    async for entry in snapshot.scan(scan_of(keys, limit), suffix=given(second)):
        total.add(entry)
    return str(total)


async def run(client: AsyncClient, verb: str, payer: str, payee: str, counter: str, uuid: str) -> Outcome:
    if verb == "keep":
        return kept(await client.transact(keeping(counter)))
    transfer = begin(payer, payee, uuid)

    async def decide(reads: AsyncReads) -> Transaction:
        if verb.startswith("browse-"):
            for number in range(int(await reads.get(counter) or 0)):
                await reads.get(f"{counter}{number}")
        if verb == "read-then-pay":
            return transfer.put(counter, (await reads.get(counter) or b"") + b"x")
        if verb == "open-or-look":
            return look(payer, counter, await reads.get(counter))
        if verb == "look-if-open" and await reads.get(payee):
            return Transaction().if_exists(counter).get(payer)
        if verb != "pay-unread":
            compare(verb, await reads.get(payer), await reads.get(payee))
        return payment(verb, transfer, counter)

    if transfer.id and verb == "outcome":
        return await client.outcome(transfer.id)
    if verb in PLAIN:
        return await client.transact(payment(verb, transfer, counter))
    return checked(verb, await client.read_then_write(decide, id=transfer.id))


async def answer(client: AsyncClient, number: str, *words: str) -> None:
    try:
        tell(number, await (use_snapshot if words[0].startswith("snapshot-") else run)(client, *words))
    except (Error, ValueError) as error:
        tell(number, error)


async def connect() -> AsyncClient:
    while True:
        with contextlib.suppress(NotApplied):
            return await AsyncClient.connect(
                sys.argv[1],
                certs=os.getenv("TESSERA_CERTS"),
                region=os.getenv("TESSERA_REGION"),
                timeout=int(sys.argv[2]) / 1000,
            )


async def main() -> None:
    async with await connect() as client, asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer(client, *line.split()))


async def follow() -> None:
    batches = feed()
    for _ in chain(["first"], sys.stdin):
        try:
            async for batch in batches:
                show(batch)
        except Error as error:
            print(describe(error), flush=True)


if __name__ == "__main__":
    asyncio.run(follow() if sys.argv[3:] else main())
