"""What each of a client's methods does, whichever way it waits."""

from __future__ import annotations

import random
import re
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Iterable
from os import PathLike
from pathlib import Path

from ._call import Call
from ._cluster import Cluster
from ._errors import NotApplied, Rejected, Stale, Unknown
from ._link import GET_OUTCOME, TRANSACT
from ._receipt import Entry, OperationResult, Outcome, Receipt, Verdict, read_outcome, read_receipt
from ._transaction import Data, RequestId, Scan, Transaction, encode, id_message, leaves_outcome, seal
from ._wire import tessera_pb2 as pb

REQUEST_BYTES_MAX = 2 << 20
CONTENTION_PAUSE_MAX = 0.1
CONTENTION = "other transactions kept changing the keys that were read; try again later"
UPGRADE = "the node's verdict is not known to this client; upgrade the client"


class Session(ABC):
    def __init__(
        self,
        addresses: Iterable[str] | str,
        certs: str | PathLike[str] | None,
        cluster: str | None,
        timeout: float,
        slow: float,
    ) -> None:
        seeds = addresses.split(",") if isinstance(addresses, str) else list(addresses)
        if not seeds:
            raise ValueError("give the address of at least one node")
        if cluster is not None and not re.fullmatch("[0-9a-f]{16}", cluster):
            raise ValueError("a cluster's id is the 16 hexadecimal digits that `tessera status` shows")
        self._timeout = timeout
        self._cluster = Cluster(seeds, Path(certs) if certs else None, timeout, slow, cluster)

    @property
    def cluster(self) -> str:
        """The id of the cluster that the client keeps to."""
        return str(self._cluster.id)

    @property
    def epoch(self) -> int:
        """Of the newest map that the client has. It follows the cluster's while requests flow."""
        return self._cluster.routing.epoch

    def close(self) -> None:
        self._cluster.close()

    @abstractmethod
    async def _run(self, call: Call, deadline: float) -> bytes: ...

    @abstractmethod
    async def _sleep(self, seconds: float) -> None: ...

    async def _transact(self, transaction: Transaction, timeout: float | None) -> Receipt:
        return await self._send(*_encode(transaction), transaction.id is not None, self._deadline(timeout))

    async def _get(self, key: Data) -> Entry | None:
        result = await self._only_result(Transaction().get(key))
        return next(iter(result.entries), None)

    async def _page(self, scan: Scan) -> tuple[tuple[Entry, ...], Scan | None]:
        """Its entries, and what is left to read."""
        page = await self._only_result(Transaction().scan(scan))
        return page.entries, scan.beyond(page.entries[-1].key) if page.more and page.entries else None

    async def _outcome(self, id: RequestId, timeout: float | None) -> Outcome:
        outcome = await self._ask_outcome(id, False, timeout)
        if outcome is None:
            raise Unknown(id, UPGRADE, lasting=True)
        return outcome

    async def _read_then_write(
        self,
        decide: Callable[[AsyncReads], Awaitable[Transaction]],
        id: RequestId | None,
        timeout: float | None,
    ) -> Receipt:
        deadline, pause, in_doubt = self._deadline(timeout), 0.001, id is not None
        while True:
            reads = AsyncReads(self, deadline)
            try:
                id, home, body = _encode(reads._complete(await decide(reads), id))
            except Exception as error:
                return await self._abandon(id if in_doubt else None, error, timeout)
            try:
                return await self._send(id, home, body, in_doubt, deadline)
            except Stale as stale:
                # A premise that a key is absent can come true again, and let a late sending run.
                in_doubt = stale.in_doubt
            except Rejected as error:
                is_malformed = error.code == "INVALID_ARGUMENT"
                return await self._abandon(id if in_doubt and is_malformed else None, error, timeout)
            if time.monotonic() + 2 * pause >= deadline:
                raise Unknown(id, CONTENTION) if id and in_doubt else NotApplied(CONTENTION)
            await self._sleep(random.uniform(0, pause))
            pause = min(CONTENTION_PAUSE_MAX, 2 * pause)

    def _deadline(self, timeout: float | None) -> float:
        return time.monotonic() + (self._timeout if timeout is None else timeout)

    async def _send(
        self, id: RequestId | None, home: bytes, body: bytes, in_doubt: bool, deadline: float
    ) -> Receipt:
        answer = await self._run(self._cluster.call(TRANSACT, body, home, id, in_doubt), deadline)
        receipt = read_receipt(id, pb.TransactResponse.FromString(answer))
        if receipt is None:
            raise Unknown(id, UPGRADE, lasting=True) if id else NotApplied(UPGRADE)
        if receipt.epoch > self._cluster.routing.epoch:
            self._cluster.follow()
        return receipt

    async def _ask_outcome(self, id: RequestId, peek: bool, timeout: float | None) -> Outcome | None:
        body = pb.GetOutcomeRequest(id=id_message(id), peek=peek).SerializeToString()
        answer = await self._run(
            self._cluster.call(GET_OUTCOME, body, id.home_key, id, True), self._deadline(timeout)
        )
        told = pb.GetOutcomeResponse.FromString(answer).outcome
        outcome = read_outcome(told)
        if outcome is None and told.verdict != pb.VERDICT_NOT_SEEN:
            raise Unknown(id, UPGRADE, lasting=True)
        return outcome

    async def _abandon(self, in_doubt: RequestId | None, error: Exception, timeout: float | None) -> Receipt:
        """Ends a `read_then_write` that cannot make another try.

        That may be because an earlier one has been applied and has, say, emptied the account. So the
        error is passed on only once the id is cancelled.
        """
        if in_doubt is None:
            raise error
        if isinstance(error, NotApplied | Unknown):
            raise Unknown(in_doubt, error.cause) from error
        outcome = await self._outcome(in_doubt, timeout)
        if outcome.verdict is Verdict.CANCELLED:
            raise error
        return Receipt(
            outcome.verdict, outcome.failed_index, outcome.epoch, in_doubt, True, (), version=outcome.version
        )

    async def _only_result(self, transaction: Transaction) -> OperationResult:
        receipt = await self._transact(transaction, None)
        if not receipt.committed:
            raise NotApplied(f"the verdict was {receipt.verdict.name}")
        return next(iter(receipt.results), OperationResult())


def _encode(transaction: Transaction) -> tuple[RequestId | None, bytes, bytes]:
    """Its id, its home key and its bytes."""
    if transaction.id and not leaves_outcome(transaction):
        raise Rejected("INVALID_ARGUMENT", "a transaction that only reads has no outcome, so give it no id")
    id, home, request = seal(transaction)
    body = request.SerializeToString()
    if len(body) > REQUEST_BYTES_MAX:
        problem = f"the request has {len(body)} bytes, over the limit of {REQUEST_BYTES_MAX}; split it"
        raise Rejected("INVALID_ARGUMENT", problem)
    return id, home, body


class AsyncReads:
    """The reads of one try of `AsyncClient.read_then_write`."""

    def __init__(self, session: Session, deadline: float) -> None:
        self._session, self._deadline = session, deadline
        self._seen: dict[bytes, Entry | None] = {}

    async def get(self, key: Data) -> bytes | None:
        """As `Reads.get`."""
        key = encode(key)
        if key not in self._seen:
            left = self._deadline - time.monotonic()
            receipt = await self._session._transact(Transaction().get(key), left)
            # Another task may have read the key meanwhile, and the premise must cover what both were told.
            self._seen.setdefault(key, receipt.entry(0))
        entry = self._seen[key]
        return entry.value if entry else None

    def _complete(self, decided: Transaction, id: RequestId | None) -> Transaction:
        """The versions read become premises. They go last, so that the caller's guards keep their indexes."""
        if decided.id not in (None, id):
            problem = "all tries have one id, so give it to the call: read_then_write(decide, id=id)"
            raise Rejected("INVALID_ARGUMENT", problem)
        premises = (pb.Guard(key=key, premise=it.version if it else b"") for key, it in self._seen.items())
        return Transaction(id, (*decided.guards, *premises), decided.operations)
