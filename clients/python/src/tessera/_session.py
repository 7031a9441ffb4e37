"""What each of a client's methods does, whichever way it waits."""

from __future__ import annotations

import re
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Iterable
from os import PathLike
from pathlib import Path
from typing import cast

from ._call import Call
from ._cluster import Cluster
from ._connection import Request
from ._errors import NotApplied, Unknown
from ._link import GET_OUTCOME
from ._receipt import Entry, OperationResult, Outcome, Receipt, read_outcome, read_receipt
from ._request import encode_request
from ._routing import read_addresses
from ._transaction import Data, RequestId, Scan, Transaction, id_message
from ._tries import AsyncReads, Tries
from ._wire import tessera_pb2 as pb

# A deadline that is centuries away overflows in gRPC, and has then passed.
TIMEOUT_MAX = 365 * 24 * 3600
UPGRADE = "the node's verdict is not known to this client; upgrade the client"


class Session(ABC):
    def __init__(
        self,
        addresses: Iterable[str] | str,
        certs: str | PathLike[str] | None,
        cluster: str | None,
        timeout: float,
        slow: float,
        region: str | None,
    ) -> None:
        seeds = read_addresses(addresses)
        if not seeds:
            raise ValueError("give the address of at least one node")
        if cluster is not None and not re.fullmatch("[0-9a-f]{16}", cluster):
            raise ValueError("a cluster's id is the 16 hexadecimal digits that `tessera status` shows")
        self._timeout = timeout = min(timeout, TIMEOUT_MAX)
        self._cluster = Cluster(seeds, Path(certs) if certs else None, timeout, slow, cluster, region)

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
        return await self._send(
            *encode_request(transaction), transaction.id is not None, self._deadline(timeout)
        )

    async def _get(self, key: Data) -> Entry | None:
        result = await self._only_result(Transaction().get(key))
        return next(iter(result.entries), None)

    async def _page(self, scan: Scan) -> tuple[tuple[Entry, ...], Scan | None]:
        """Its entries, and what is left to read."""
        page = await self._only_result(Transaction().scan(scan))
        return page.entries, scan.beyond(page.entries[-1].key) if page.more and page.entries else None

    async def _outcome(self, id: RequestId, timeout: float | None) -> Outcome:
        return cast("Outcome", await self._ask_outcome(id, False, timeout))

    async def _read_then_write(
        self,
        decide: Callable[[AsyncReads], Awaitable[Transaction]],
        id: RequestId | None,
        timeout: float | None,
    ) -> Receipt:
        return await Tries(self, id, self._deadline(timeout)).run(decide)

    def _deadline(self, timeout: float | None) -> float:
        return time.monotonic() + (self._timeout if timeout is None else min(timeout, TIMEOUT_MAX))

    async def _send(
        self, id: RequestId | None, home: bytes, request: Request, in_doubt: bool, deadline: float
    ) -> Receipt:
        answer = await self._run(self._cluster.call(request, home, id, in_doubt), deadline)
        receipt = read_receipt(id, pb.TransactResponse.FromString(answer))
        if receipt is None:
            raise Unknown(id, UPGRADE, lasting=True) if id else NotApplied(UPGRADE)
        if receipt.epoch > self._cluster.routing.epoch:
            self._cluster.follow()
        return receipt

    async def _ask_outcome(self, id: RequestId, peek: bool, timeout: float | None) -> Outcome | None:
        body = pb.GetOutcomeRequest(id=id_message(id), peek=peek).SerializeToString()
        answer = await self._run(
            self._cluster.call(Request(GET_OUTCOME, body), id.home_key, id, True), self._deadline(timeout)
        )
        # The answer does not tell whether there is a newer map.
        self._cluster.follow()
        told = pb.GetOutcomeResponse.FromString(answer).outcome
        outcome = read_outcome(told)
        if outcome is None and not (peek and told.verdict == pb.VERDICT_NOT_SEEN):
            raise Unknown(id, UPGRADE, lasting=True)
        return outcome

    async def _only_result(self, transaction: Transaction) -> OperationResult:
        receipt = await self._transact(transaction, None)
        if not receipt.committed:
            raise NotApplied(f"the verdict was {receipt.verdict.name}")
        return next(iter(receipt.results), OperationResult())
