"""What comes back from a transaction that got a verdict."""

from dataclasses import dataclass, field
from enum import Enum

from ._transaction import RequestId
from ._wire import tessera_pb2 as pb


class Verdict(Enum):
    """Final. With any but COMMITTED nothing was applied, and nothing will be under that id."""

    COMMITTED = pb.VERDICT_COMMITTED
    GUARD_FAILED = pb.VERDICT_GUARD_FAILED
    OPERATION_FAILED = pb.VERDICT_OPERATION_FAILED
    """An add met a value that is no integer or would overflow, or a value or the answer is too large."""
    CANCELLED = pb.VERDICT_CANCELLED
    """`Client.outcome` was asked before the transaction ran."""

    def __bool__(self) -> bool:
        return self is Verdict.COMMITTED


VERDICTS = {verdict.value: verdict for verdict in Verdict}


@dataclass(frozen=True)
class Entry:
    key: bytes
    value: bytes
    version: bytes
    """The greatest `Outcome.version` of those that wrote the key. For `Transaction.if_version`, and for sorting."""
    expires_unix_ms: int | None = None
    """When the row goes, unless it is kept for good."""

    @property
    def unix_ms(self) -> int:
        """The timestamp in its version."""
        return int.from_bytes(self.version[:8]) // 1_000_000


def read_entry(told: pb.Entry) -> Entry:
    return Entry(told.key, told.value, told.version, told.expires_unix_ms or None)


@dataclass(frozen=True)
class OperationResult:
    entries: tuple[Entry, ...] = ()
    more: bool = False
    """A scan's span has further keys."""


@dataclass(frozen=True)
class Outcome:
    """True only if the transaction committed."""

    verdict: Verdict
    failed_index: int | None
    """Which guard, or which operation, failed first."""
    epoch: int
    version: bytes = field(default=b"", kw_only=True)
    """Its place in the serial order, if it wrote and committed. Otherwise empty."""

    @property
    def committed(self) -> bool:
        return self.verdict is Verdict.COMMITTED

    def __bool__(self) -> bool:
        return self.committed


@dataclass(frozen=True)
class Receipt(Outcome):
    id: RequestId | None
    """`None` if the transaction does not write, and was given none."""
    replayed: bool
    """An earlier sending under this id had run it, so there are no results. That sending may be one
    of the client's own. A transaction that only reads is never replayed."""
    results: tuple[OperationResult, ...]
    """One for each operation, if it committed and was not replayed."""

    def entry(self, operation: int) -> Entry | None:
        """What the get or the add at this index returned. Also `None` if there are no `results`."""
        entries = self.results[operation].entries if operation < len(self.results) else ()
        return entries[0] if entries else None


def read_outcome(outcome: pb.Outcome) -> Outcome | None:
    """`None` unless it is final, and known to this client."""
    verdict = VERDICTS.get(outcome.verdict)
    if verdict is None:
        return None
    failed = verdict in (Verdict.GUARD_FAILED, Verdict.OPERATION_FAILED)
    return Outcome(verdict, outcome.failed_index if failed else None, outcome.epoch, version=outcome.version)


def read_receipt(id: RequestId | None, response: pb.TransactResponse) -> Receipt | None:
    outcome = read_outcome(response.outcome)
    if outcome is None:
        return None
    results = tuple(OperationResult(tuple(map(read_entry, it.entries)), it.more) for it in response.results)
    return Receipt(
        outcome.verdict,
        outcome.failed_index,
        outcome.epoch,
        id,
        response.replayed,
        results,
        version=outcome.version,
    )
