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
    """Nothing was applied, and nothing will be. It is safe to try again.

    A call under an id that the caller chose never says this, since an earlier call may have run.
    """

    def __init__(self, cause: str) -> None:
        super().__init__(cause)
        self.cause = cause

    def __str__(self) -> str:
        return f"nothing was applied: {self.cause}"


class Unknown(Error):
    """The transaction may have been applied, or may yet be.

    Send it again with this id, or ask `Client.outcome`, unless the cause is `lasting`.
    """

    def __init__(self, id: RequestId, cause: str, lasting: bool = False) -> None:
        super().__init__(id, cause, lasting)
        self.id, self.cause = id, cause
        self.lasting = lasting
        """Asking again would end the same way, as when the id has expired or the certificate does not
        allow it. A person must then look into it."""

    def __str__(self) -> str:
        return f"it is not known whether {self.id} was applied: {self.cause}"


class Stale(NotApplied):
    """A premise of one try has failed."""

    def __init__(self, cause: str, in_doubt: bool = False) -> None:
        super().__init__(cause)
        self.in_doubt = in_doubt
        """Another sending of that try may yet run."""
