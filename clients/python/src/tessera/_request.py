"""The bytes that every sending of one call carries."""

from ._connection import Request
from ._errors import Rejected
from ._link import TRANSACT
from ._transaction import RequestId, Transaction, leaves_outcome, seal

REQUEST_BYTES_MAX = 2 << 20


def encode_request(transaction: Transaction) -> tuple[RequestId | None, bytes, Request]:
    """Its id, its home key and what is sent."""
    if transaction.id and not leaves_outcome(transaction):
        raise Rejected("INVALID_ARGUMENT", "a transaction that only reads has no outcome, so give it no id")
    id, home, request = seal(transaction)
    body = request.SerializeToString()
    if len(body) > REQUEST_BYTES_MAX:
        problem = f"the request has {len(body)} bytes, over the limit of {REQUEST_BYTES_MAX}; split it"
        raise Rejected("INVALID_ARGUMENT", problem)
    reads = {it.WhichOneof("kind") for it in transaction.operations} & {"get", "scan"}
    return id, home, Request(TRANSACT, body, may_be_large=bool(reads), is_lookup=reads == {"get"})
