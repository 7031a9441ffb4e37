"""Read, decide, write: the versions read are the write's premises, and all is redone if one fails.

The cluster leaves an id open when a premise fails, and runs at most one of its tries. So it does not matter which
of them are lost, late, or sent by an earlier process.
"""

from __future__ import annotations

import contextlib
import random
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import TYPE_CHECKING

from ._errors import Error, NotApplied, Rejected, Stale, Unknown
from ._receipt import Entry, Receipt, Verdict
from ._request import encode_request
from ._transaction import Data, RequestId, Transaction, encode, writes
from ._wire import tessera_pb2 as pb

if TYPE_CHECKING:
    from ._session import Session

CONTENTION_PAUSE_MAX = 0.1
CONTENTION = "other transactions kept changing the keys that were read; try again later"


class AsyncReads:
    """The reads of one try of `AsyncClient.read_then_write`."""

    def __init__(self, read: Callable[[Transaction], Awaitable[Receipt]]) -> None:
        self._read = read
        self._seen: dict[bytes, Entry | None] = {}
        self._is_interrupted = False
        """A signal's handler has raised during a read, which must end the call."""

    async def get(self, key: Data) -> bytes | None:
        """As `Reads.get`."""
        key = encode(key)
        if key not in self._seen:
            try:
                receipt = await self._read(Transaction().get(key))
            except Exception as error:
                self._is_interrupted |= not isinstance(error, Error)
                raise
            # Another task may have read the key meanwhile, and the premise must cover what both were told.
            self._seen.setdefault(key, receipt.entry(0))
        entry = self._seen[key]
        return entry.value if entry else None

    def _premised(self, decided: Transaction, id: RequestId | None = None) -> Transaction:
        """The versions read become premises. They go last, so that the caller's guards keep their indexes."""
        premises = (pb.Guard(key=key, premise=it.version if it else b"") for key, it in self._seen.items())
        return Transaction(id, (*decided.guards, *premises), decided.operations)

    async def _confirm(self) -> None:
        """Raises `Stale` if what was read may never have held together, and `Rejected` if that cannot be tested."""
        if len(self._seen) > 1 and not (await self._read(self._premised(Transaction()))).committed:
            raise Rejected("INVALID_ARGUMENT", "the function has read more than one transaction may")


class Tries:
    """Those of one call."""

    def __init__(self, session: Session, saved: RequestId | None, deadline: float) -> None:
        self._session, self._deadline = session, deadline
        self._id = self._saved = saved
        self._in_doubt = saved is not None
        """Some sending under the id may have run, or may yet."""

    async def run(self, decide: Callable[[AsyncReads], Awaitable[Transaction]]) -> Receipt:
        pause = 0.001
        while True:
            with contextlib.suppress(Stale):
                return await self._try(decide)
            # Keys that keep changing must not hide a try that has run.
            if (earlier := await self._earlier(peek=True)) is not None:
                return earlier
            if time.monotonic() + 2 * pause >= self._deadline:
                raise self._undecided(NotApplied(CONTENTION))
            await self._session._sleep(random.uniform(0, pause))
            pause = min(CONTENTION_PAUSE_MAX, 2 * pause)

    async def _try(self, decide: Callable[[AsyncReads], Awaitable[Transaction]]) -> Receipt:
        reads = AsyncReads(self._read)
        try:
            try:
                decided = await decide(reads)
                if not isinstance(decided, Transaction):
                    raise TypeError(f"the function must return a Transaction, not {type(decided).__name__}")
            except Exception as failure:
                if isinstance(failure, (NotApplied, Unknown)) or reads._is_interrupted:
                    raise
                return await self._instead_of(failure, reads)
            try:
                return await self._commit(decided, reads)
            except Rejected as failure:
                return await self._instead_of(failure, reads)
        except Stale:
            raise
        except (NotApplied, Unknown) as error:
            if (undecided := self._undecided(error)) is error:
                raise
            raise undecided from error

    async def _instead_of(self, failure: Exception, reads: AsyncReads) -> Receipt:
        try:
            await reads._confirm()
        except Rejected as rejection:
            failure = rejection
        # It may have failed because an earlier try has been applied and has, say, emptied the account.
        if (earlier := await self._settle()) is None:
            raise failure
        return earlier

    async def _commit(self, decided: Transaction, reads: AsyncReads) -> Receipt:
        if decided.id not in (None, self._id):
            problem = "all tries have one id, so give it to the call: read_then_write(decide, id=id)"
            raise Rejected("INVALID_ARGUMENT", problem)
        if not writes(decided) and not self._saved:
            # Under an earlier try's id, a resend would be a replay, which has no results.
            if (earlier := await self._settle()) is not None:
                return earlier
            self._id, self._in_doubt = None, False
        self._id, home, request = encode_request(reads._premised(decided, self._id))
        # A resend under the id would be a replay, which has no results.
        read = await self._read(reads._premised(decided)) if self._saved and not writes(decided) else None
        try:
            receipt = await self._session._send(self._id, home, request, self._in_doubt, self._deadline)
        except Stale as stale:
            # A premise that a key is absent can come true again, and let a late sending run.
            self._in_doubt = stale.in_doubt and self._id is not None
            raise
        if read is None or not (receipt.replayed and receipt.committed):
            return receipt
        if not read.committed:
            # Its guards have come true in between.
            read = await self._read(reads._premised(decided))
        return replace(receipt, results=read.results)

    async def _read(self, transaction: Transaction) -> Receipt:
        return await self._session._send(*encode_request(transaction), False, self._deadline)

    async def _settle(self) -> Receipt | None:
        """The receipt of a try that has run. If there is none, none ever will."""
        return await self._earlier(peek=False)

    async def _earlier(self, peek: bool) -> Receipt | None:
        """The id's outcome as a replay, if it is in doubt and a try has run."""
        if not (self._id and self._in_doubt):
            return None
        it = await self._session._ask_outcome(self._id, peek, self._deadline - time.monotonic())
        if it is None or it.verdict is Verdict.CANCELLED:
            return None
        return Receipt(it.verdict, it.failed_index, it.epoch, self._id, True, (), version=it.version)

    def _undecided(self, error: NotApplied | Unknown) -> NotApplied | Unknown:
        """What it means for the id that some request has ended in this way."""
        if self._id and self._in_doubt and not (isinstance(error, Unknown) and error.id == self._id):
            return Unknown(self._id, error.cause)
        return error
