"""The handle that applications hold."""

from __future__ import annotations

import random
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from os import PathLike
from pathlib import Path
from typing import Self

from ._cluster import Cluster
from ._errors import Error, NotApplied, Rejected, Unknown
from ._link import GET_OUTCOME, TRANSACT
from ._receipt import Entry, OperationResult, Outcome, Receipt, Verdict, read_outcome, read_receipt
from ._transaction import Data, RequestId, Scan, Transaction, encode, id_message, seal
from ._wire import tessera_pb2 as pb

REQUEST_BYTES_MAX = 2 << 20
CONTENTION_PAUSE_MAX = 0.1
UPGRADE = "the node's verdict is not known to this client; upgrade the client"


class Client:
    """Safe to share between threads. Make one in each process, after any fork."""

    def __init__(
        self,
        addresses: Iterable[str] | str,
        *,
        certs: str | PathLike[str] | None = None,
        timeout: float = 10.0,
        slow: float = 0.03,
    ) -> None:
        """Learns the map from any one of the addresses, each `HOST:PORT`.

        `certs` is a folder that `tessera cert` made, for a cluster with TLS. `timeout` is how many
        seconds a call is tried, resends included. `slow` is the least time after which another node
        is asked too; raise it for a client that does bulk work.
        """
        seeds = addresses.split(",") if isinstance(addresses, str) else list(addresses)
        if not seeds:
            raise ValueError("give the address of at least one node")
        self._timeout = timeout
        self._cluster = Cluster(seeds, Path(certs) if certs else None, timeout, slow)
        try:
            self._cluster.refresh()
        except Error:
            self.close()
            raise

    def transact(self, transaction: Transaction, *, timeout: float | None = None) -> Receipt:
        """Runs a transaction. A failed guard is a verdict, not an error."""
        id, home, request = seal(transaction)
        body = request.SerializeToString()
        if len(body) > REQUEST_BYTES_MAX:
            problem = f"the request has {len(body)} bytes, over the limit of {REQUEST_BYTES_MAX}; split it"
            raise Rejected("INVALID_ARGUMENT", problem)
        answer = self._cluster.ask(TRANSACT, body, home, id, self._deadline(timeout))
        receipt = read_receipt(id, pb.TransactResponse.FromString(answer))
        if receipt is None:
            raise Unknown(id, UPGRADE) if id else NotApplied(UPGRADE)
        if receipt.epoch > self._cluster.routing.epoch:
            self._cluster.follow()
        return receipt

    def get(self, key: Data) -> Entry | None:
        return next(iter(self._only_result(Transaction().get(key)).entries), None)

    def put(self, key: Data, value: Data) -> None:
        self._only_result(Transaction().put(key, value))

    def delete(self, key: Data) -> None:
        self._only_result(Transaction().delete(key))

    def scan(self, scan: Scan) -> Iterator[Entry]:
        """Reads a whole span, in pages of the scan's limit. Writes may fall between two pages."""
        while True:
            page = self._only_result(Transaction().scan(scan))
            yield from page.entries
            if not (page.more and page.entries):
                return
            scan = scan.beyond(page.entries[-1].key)

    def outcome(self, id: RequestId, *, timeout: float | None = None) -> Outcome:
        """What became of a transaction. One that has not run is cancelled, so the answer is final.

        An error is about this query, and says nothing of the transaction. Ask again.
        """
        outcome = self._ask_outcome(id, False, timeout)
        if outcome is None:
            raise Rejected("UNIMPLEMENTED", UPGRADE)
        return outcome

    def peek(self, id: RequestId, *, timeout: float | None = None) -> Outcome | None:
        """The outcome of a transaction, if it has one so far. If not, it may still commit."""
        return self._ask_outcome(id, True, timeout)

    def read_then_write(
        self, decide: Callable[[Reads], Transaction], *, timeout: float | None = None
    ) -> Receipt:
        """Runs `decide`, and commits the transaction that it returns if no key that it read has changed.

        Otherwise runs it again, until the timeout. A failure of one of the transaction's own guards is
        a verdict like any other. Each try has a fresh id.
        """
        deadline, pause = self._deadline(timeout), 0.001
        while True:
            reads = Reads(self, deadline)
            decided = decide(reads)
            # The versions go first, so that a stale read is never reported as the caller's failure.
            versions = reads.unchanged().guards
            guarded = Transaction(None, versions + decided.guards, decided.operations)
            receipt = self.transact(guarded, timeout=deadline - time.monotonic())
            if receipt.verdict is not Verdict.GUARD_FAILED or receipt.failed_index is None:
                return receipt
            if receipt.failed_index >= len(versions):
                return replace(receipt, failed_index=receipt.failed_index - len(versions))
            if time.monotonic() + 2 * pause >= deadline:
                raise NotApplied("other transactions kept changing the keys that were read; try again later")
            time.sleep(random.uniform(0, pause))
            pause = min(CONTENTION_PAUSE_MAX, 2 * pause)

    @property
    def epoch(self) -> int:
        """Of the newest map that the client has. It follows the cluster's while requests flow."""
        return self._cluster.routing.epoch

    def close(self) -> None:
        self._cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _deadline(self, timeout: float | None) -> float:
        return time.monotonic() + (self._timeout if timeout is None else timeout)

    def _ask_outcome(self, id: RequestId, peek: bool, timeout: float | None) -> Outcome | None:
        body = pb.GetOutcomeRequest(id=id_message(id), peek=peek).SerializeToString()
        answer = self._cluster.ask(GET_OUTCOME, body, id.home_key, None, self._deadline(timeout))
        return read_outcome(pb.GetOutcomeResponse.FromString(answer).outcome)

    def _only_result(self, transaction: Transaction) -> OperationResult:
        receipt = self.transact(transaction)
        if not receipt.committed:
            raise NotApplied(f"the verdict was {receipt.verdict.name}")
        return next(iter(receipt.results), OperationResult())


class Reads:
    """The reads of one try of `Client.read_then_write`."""

    def __init__(self, client: Client, deadline: float) -> None:
        self._client, self._deadline = client, deadline
        self._seen: dict[bytes, Entry | None] = {}

    def get(self, key: Data) -> bytes | None:
        """Reading a key again gives the same value.

        Different keys may be from different moments; if so, this try will not commit.
        """
        key = encode(key)
        if key not in self._seen:
            left = self._deadline - time.monotonic()
            self._seen[key] = self._client.transact(Transaction().get(key), timeout=left).entry(0)
        entry = self._seen[key]
        return entry.value if entry else None

    def unchanged(self) -> Transaction:
        """Guards that hold while every key is as it was read."""
        guarded = Transaction()
        for key, entry in self._seen.items():
            guarded = guarded.if_version(key, entry.version if entry else b"")
        return guarded
