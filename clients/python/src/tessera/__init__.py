"""The Python client of Tessera.

A transaction goes to a replica of its home key. If that node is slow, broken or refuses, it goes to
another under the same id, so it still runs at most once. An `Error` says whether it may have.
"""

from ._asyncio import AsyncClient
from ._client import Client, Reads
from ._errors import Error, NotApplied, Rejected, Unknown
from ._feed import Feed, FeedBatch, FeedTransaction
from ._receipt import Entry, OperationResult, Outcome, Receipt, Verdict
from ._snapshot import AsyncSnapshot, Snapshot
from ._transaction import Data, RequestId, Scan, Transaction
from ._tries import AsyncReads

__all__ = [
    "AsyncClient",
    "AsyncReads",
    "AsyncSnapshot",
    "Client",
    "Data",
    "Entry",
    "Error",
    "Feed",
    "FeedBatch",
    "FeedTransaction",
    "NotApplied",
    "OperationResult",
    "Outcome",
    "Reads",
    "Receipt",
    "Rejected",
    "RequestId",
    "Scan",
    "Snapshot",
    "Transaction",
    "Unknown",
    "Verdict",
]
