"""The handle that applications hold."""

from __future__ import annotations

import random
import re
import time
from collections.abc import Callable, Iterable, Iterator
from os import PathLike
from pathlib import Path
from typing import Self

from ._cluster import Cluster
from ._errors import Error, NotApplied, Rejected, Stale, Unknown
from ._link import GET_OUTCOME, TRANSACT
from ._receipt import Entry, OperationResult, Outcome, Receipt, Verdict, read_outcome, read_receipt
from ._transaction import Data, RequestId, Scan, Transaction, encode, id_message, leaves_outcome, seal
from ._wire import tessera_pb2 as pb

REQUEST_BYTES_MAX = 2 << 20
CONTENTION_PAUSE_MAX = 0.1
CONTENTION = "other transactions kept changing the keys that were read; try again later"
UPGRADE = "the node's verdict is not known to this client; upgrade the client"


class Client:
    """Safe to share between threads. Make one in each process, after any fork: an inherited one refuses every call."""

    def __init__(
        self,
        addresses: Iterable[str] | str,
        *,
        certs: str | PathLike[str] | None = None,
        cluster: str | None = None,
        timeout: float = 10.0,
        slow: float = 0.03,
    ) -> None:
        """Learns the map from any one of the addresses, each `HOST:PORT`.

        `certs` is a folder that `tessera cert` made, for a cluster with TLS. `timeout` is how many
        seconds a call is tried, resends included. `slow` is the least time after which another node
        is asked too; raise it for a client that does bulk work.

        `cluster` is the id of the only cluster to talk to, as `tessera status` shows it. Without it, the
        client keeps to the cluster of the first node that answers.
        """
        seeds = addresses.split(",") if isinstance(addresses, str) else list(addresses)
        if not seeds:
            raise ValueError("give the address of at least one node")
        if cluster is not None and not re.fullmatch("[0-9a-f]{16}", cluster):
            raise ValueError("a cluster's id is the 16 hexadecimal digits that `tessera status` shows")
        self._timeout = timeout
        self._cluster = Cluster(seeds, Path(certs) if certs else None, timeout, slow, cluster)
        try:
            self._cluster.refresh()
        except Error:
            self.close()
            raise

    def transact(self, transaction: Transaction, *, timeout: float | None = None) -> Receipt:
        """Runs a transaction. A failed guard is a verdict, not an error."""
        return self._send(*_encode(transaction), transaction.id is not None, self._deadline(timeout))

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

        If the question fails, the error is `Unknown`, unless the id is malformed.
        """
        outcome = self._ask_outcome(id, False, timeout)
        if outcome is None:
            raise Unknown(id, UPGRADE, lasting=True)
        return outcome

    def peek(self, id: RequestId, *, timeout: float | None = None) -> Outcome | None:
        """The outcome of a transaction, if it has one so far. If not, it may still commit.

        It fails as `outcome` does. Test the answer with `is None`, since a declined outcome is false too.
        """
        return self._ask_outcome(id, True, timeout)

    def read_then_write(
        self,
        decide: Callable[[Reads], Transaction],
        *,
        id: RequestId | None = None,
        timeout: float | None = None,
    ) -> Receipt:
        """Runs `decide`, and commits the transaction that it returns if no key that it read has changed.

        Otherwise runs it again, until the timeout. A failure of one of the transaction's own guards is
        a verdict like any other. All tries have one id, and at most one is applied.

        Choose the `id` beforehand to be able to ask for its outcome after a crash, or to make this call
        again. If a try has already run, the receipt is a replay of that, whatever `decide` says now. If
        `decide` raises an exception of its own, the id is cancelled.
        """
        deadline, pause, in_doubt = self._deadline(timeout), 0.001, id is not None
        while True:
            reads = Reads(self, deadline)
            try:
                id, home, body = _encode(reads._complete(decide(reads), id))
            except Exception as error:
                return self._abandon(id if in_doubt else None, error, timeout)
            try:
                return self._send(id, home, body, in_doubt, deadline)
            except Stale as stale:
                # A premise that a key is absent can come true again, and let a late sending run.
                in_doubt = stale.in_doubt
            except Rejected as error:
                is_malformed = error.code == "INVALID_ARGUMENT"
                return self._abandon(id if in_doubt and is_malformed else None, error, timeout)
            if time.monotonic() + 2 * pause >= deadline:
                raise Unknown(id, CONTENTION) if id and in_doubt else NotApplied(CONTENTION)
            time.sleep(random.uniform(0, pause))
            pause = min(CONTENTION_PAUSE_MAX, 2 * pause)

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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _deadline(self, timeout: float | None) -> float:
        return time.monotonic() + (self._timeout if timeout is None else timeout)

    def _send(
        self, id: RequestId | None, home: bytes, body: bytes, in_doubt: bool, deadline: float
    ) -> Receipt:
        answer = self._cluster.ask(TRANSACT, body, home, id, in_doubt, deadline)
        receipt = read_receipt(id, pb.TransactResponse.FromString(answer))
        if receipt is None:
            raise Unknown(id, UPGRADE, lasting=True) if id else NotApplied(UPGRADE)
        if receipt.epoch > self._cluster.routing.epoch:
            self._cluster.follow()
        return receipt

    def _ask_outcome(self, id: RequestId, peek: bool, timeout: float | None) -> Outcome | None:
        body = pb.GetOutcomeRequest(id=id_message(id), peek=peek).SerializeToString()
        answer = self._cluster.ask(GET_OUTCOME, body, id.home_key, id, True, self._deadline(timeout))
        told = pb.GetOutcomeResponse.FromString(answer).outcome
        outcome = read_outcome(told)
        if outcome is None and told.verdict != pb.VERDICT_NOT_SEEN:
            raise Unknown(id, UPGRADE, lasting=True)
        return outcome

    def _abandon(self, in_doubt: RequestId | None, error: Exception, timeout: float | None) -> Receipt:
        """Ends a `read_then_write` that cannot make another try.

        That may be because an earlier one has been applied and has, say, emptied the account. So the
        error is passed on only once the id is cancelled.
        """
        if in_doubt is None:
            raise error
        if isinstance(error, NotApplied | Unknown):
            raise Unknown(in_doubt, error.cause) from error
        outcome = self.outcome(in_doubt, timeout=timeout)
        if outcome.verdict is Verdict.CANCELLED:
            raise error
        return Receipt(
            outcome.verdict, outcome.failed_index, outcome.epoch, in_doubt, True, (), version=outcome.version
        )

    def _only_result(self, transaction: Transaction) -> OperationResult:
        receipt = self.transact(transaction)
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

    def _complete(self, decided: Transaction, id: RequestId | None) -> Transaction:
        """The versions read become premises. They go last, so that the caller's guards keep their indexes."""
        if decided.id not in (None, id):
            problem = "all tries have one id, so give it to the call: read_then_write(decide, id=id)"
            raise Rejected("INVALID_ARGUMENT", problem)
        premises = (pb.Guard(key=key, premise=it.version if it else b"") for key, it in self._seen.items())
        return Transaction(id, (*decided.guards, *premises), decided.operations)
