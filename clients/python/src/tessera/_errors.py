"""Failures, sorted by the one thing that a caller must know: whether anything may have been applied."""

from ._transaction import RequestId


class Error(Exception):
    """A call ended without a verdict."""


class Rejected(Error):
    """The request itself is at fault, so sending it again will not help. It applied nothing."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        """The name of the gRPC status, such as INVALID_ARGUMENT or PERMISSION_DENIED."""
        self.message = message

    def __str__(self) -> str:
        return self.message


class NotApplied(Error):
    """This call applied nothing and never will. It is safe to try again."""

    def __str__(self) -> str:
        return f"nothing was applied: {self.args[0]}"


class Unknown(Error):
    """The transaction may have been applied, or may yet be.

    Ask `Client.outcome`, or send it again with this id.
    """

    def __init__(self, id: RequestId, cause: str) -> None:
        super().__init__(id, cause)
        self.id = id

    def __str__(self) -> str:
        return f"the outcome of {self.id} is unknown, so ask for it before trying again: {self.args[1]}"
