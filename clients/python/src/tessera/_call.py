"""One request, sent to one node after another until there is an answer or the deadline passes.

It runs in the caller's task, or on the caller's thread unless that is the main thread. There a signal's handler may raise an
exception between any two lines, and leave a lock of this client or of gRPC taken for good. So the main
thread hands the call to another, and only waits.

Of the reasons to send again, only the first is free:

- Failover: the nodes that have the call have gone quiet, and a trusted one is at hand. This moves
  load without adding to it. So does the first retry after a node fails the call.
- Hedge: the answer is late, though the node answers others. That takes a second, unless trials show that
  another node is faster.
- Retry: the node was overloaded, or the call has failed before. It backs off first.
"""

from __future__ import annotations

import time
from _thread import get_ident
from collections.abc import Callable, Sequence
from dataclasses import replace
from queue import SimpleQueue
from threading import main_thread

from grpc import StatusCode

from . import _threads
from ._connection import Request
from ._errors import Error, NotApplied, Rejected, Stale, Unknown
from ._link import Link, Sending, failure_of
from ._pace import Pace, backoff
from ._transaction import RequestId
from ._trials import PATIENCE
from ._waiting import Blocking, Suspending, finish

# It is of no use to ask another node.
REJECTIONS = {
    StatusCode.INVALID_ARGUMENT,
    StatusCode.ALREADY_EXISTS,
    StatusCode.OUT_OF_RANGE,
    StatusCode.PERMISSION_DENIED,
    StatusCode.UNAUTHENTICATED,
}
# That sending applied nothing and never will. Any other failure leaves its fate unknown.
HARMLESS = REJECTIONS | {StatusCode.ABORTED, StatusCode.RESOURCE_EXHAUSTED, StatusCode.NOT_FOUND}
# A rejected call waits this long for its other sendings, since until they answer it is in doubt.
LAST_REJECTIONS = 1.0
# A request is given time to leave at this rate, since the system's buffers hide how far it has come.
SLOW_BYTES_PER_SECOND = 256_000
# So ends the INVALID_ARGUMENT of a node that does not know a guard or an operation.
UNKNOWN_STEP = "is missing; set one"


class Call:
    def __init__(
        self,
        request: Request,
        id: RequestId | None,
        candidates: Callable[[], Sequence[Link]],
        pace: Pace,
        in_doubt: bool = False,
        home: bytes | None = None,
    ) -> None:
        """`id` is given if the request writes, or asks about one that does. It begins `in_doubt` if an
        earlier call may have sent that id. `candidates` lists nodes, the best first. Probes read beside `home`.
        """
        self._request, self._id = request, id
        self._candidates, self._pace, self._home = candidates, pace, home
        self._hedge_at = 0.0
        self._open: dict[Link, tuple[Sending, float]] = {}
        self._failures: dict[Link, int] = {}
        self._is_resumed = in_doubt
        self._in_doubt = False
        self._unexplained = 0
        """Sendings that may have left, and whose failure has yet to be judged. An exception can come at any line."""
        self._abandoned = False
        self._free = True
        self._rejection: Rejected | None = None
        self._cause = "no node answered before the deadline"

    def run(self, deadline: float) -> bytes:
        if get_ident() != main_thread().ident:
            return finish(self._run(deadline, Blocking()))
        # Unlike Queue, this takes no lock in Python code.
        endings: SimpleQueue[bytes | BaseException] = SimpleQueue()

        def run() -> None:
            try:
                endings.put(finish(self._run(deadline, Blocking())))
            except Error as error:
                # Its frames would keep the thread's objects for the main thread to finalize, where an alarm is lost.
                endings.put(error.with_traceback(None))
            except BaseException as error:
                endings.put(error)

        try:
            _threads.start(run, lambda why: endings.put(self._given_up(NotApplied(why), lasting=False)))
            ending = endings.get()
        finally:
            self._abandoned = True
        if isinstance(ending, BaseException):
            raise ending
        return ending

    async def run_as_task(self, deadline: float) -> bytes:
        return await self._run(deadline, Suspending())

    async def _run(self, deadline: float, ended: Blocking[Link] | Suspending[Link]) -> bytes:
        try:
            due = 0.0
            while (now := time.monotonic()) < deadline and not self._abandoned:
                if now >= due and ended.empty():
                    due = now + self._send_another(now, deadline, ended)
                if (link := await ended.get(max(0, min(due, deadline) - now))) is None:
                    continue
                sending, sent = self._open.pop(link)
                now, failure = time.monotonic(), failure_of(sending)
                if failure is None:
                    self._answered(link, sent, now)
                    return sending.result()
                due = self._hedge_at = now + self._failed(link, sent, *failure)
                if (
                    failure[0] is StatusCode.RESOURCE_EXHAUSTED
                    and not self._open
                    and deadline - now < now - sent
                ):
                    # Sent again, it would stand at the end of a line that it has no time to get through.
                    break
                if self._rejection:
                    due = deadline = min(deadline, now + LAST_REJECTIONS) if self._open else now
            raise self._given_up(self._rejection or NotApplied(self._cause), lasting=bool(self._rejection))
        except (ValueError, OSError, RuntimeError) as error:
            # The client has been closed, its certificates cannot be read, or gRPC got no thread.
            self._in_doubt |= isinstance(error, RuntimeError)
            raise self._given_up(NotApplied(str(error)), lasting=isinstance(error, ValueError)) from error
        finally:
            for sending, _ in self._open.values():
                sending.cancel()

    def _send_another(self, now: float, deadline: float, ended: Blocking[Link] | Suspending[Link]) -> float:
        """Returns how long to wait before trying this again."""
        hedge = self._pace.hedge
        if now < self._hedge_at:
            if self._home is not None:
                for link, (_, sent) in self._open.items():
                    link.check(self._home, sent)
            return self._hedge_at - now
        if any(
            self._is_in_transit(link, now - sent, deadline - now) for link, (_, sent) in self._open.items()
        ):
            return hedge
        quiet = [link for link, (_, sent) in self._open.items() if link.heard_at < sent <= now - hedge]
        for link in quiet:
            link.shun()
        idle = [link for link in self._candidates() if link not in self._open]
        best = min(idle, key=lambda link: (not link.trusted, self._failures.get(link, 0)), default=None)
        if best is None:
            return hedge
        stranded = bool(quiet) and len(quiet) == len(self._open) and len(self._failures) <= 1
        if not (self._free or (stranded and best.trusted) or self._afford(now)):
            return hedge
        self._free = False
        self._unexplained += 1
        # The answer that is late may be a large one, so the next is watched.
        request = replace(self._request, is_lookup=False) if self._open else self._request
        sending = best.send(request, deadline - now, lambda _: ended.put(best), loop=ended.loop)
        self._open[best] = sending, now
        self._hedge_at = now + hedge * (1 << min(len(self._open) - 1, 4))
        return hedge / 3

    def _is_in_transit(self, link: Link, waited: float, left: float) -> bool:
        """Whether a large request or answer may be on its way, with which a second copy would share a slow link.

        Half the time is kept for another node, in case only this one's link is slow.
        """
        is_leaving = waited < len(self._request.body) / SLOW_BYTES_PER_SECOND
        return (is_leaving or (self._request.may_be_large and link.is_sending())) and waited < left

    def _afford(self, now: float) -> bool:
        """Pays for a retry or a hedge, if it may be sent."""
        late = [link for link, (_, sent) in self._open.items() if link.trusted and now - sent < PATIENCE]
        if not (all(link.trials.allow_hedge(now) for link in late) and self._pace.spend()):
            return False
        for link in late:
            link.trials.hedged(self._pace.hedge, now)
        return True

    def _answered(self, link: Link, sent: float, now: float) -> None:
        link.answered(now)
        for other, (_, asked) in self._open.items():
            if now - asked > max(self._pace.hedge, 2 * (now - sent)):
                other.outrun(self._pace.hedge, now)
        self._pace.verdict(now - sent, was_refused=bool(self._failures))

    def _failed(self, link: Link, sent: float, code: StatusCode, message: str) -> float:
        """Returns how long to wait before sending again, or raises what ends the call."""
        if code is StatusCode.INVALID_ARGUMENT and message.endswith(UNKNOWN_STEP):
            code, message = StatusCode.NOT_FOUND, f"its release is too old for this request ({message})"
        elif code in (StatusCode.PERMISSION_DENIED, StatusCode.UNAUTHENTICATED):
            link.renew()
            code = StatusCode.ABORTED if link.renewed_at >= sent else code
        if code in HARMLESS or code is StatusCode.FAILED_PRECONDITION:
            link.heard_at = time.monotonic()
        else:
            self._in_doubt = True
        self._unexplained -= 1
        if code is StatusCode.ALREADY_EXISTS:
            # The id has another transaction's outcome, so no sending of this one can run.
            raise Rejected(code.name, message)
        if code is StatusCode.FAILED_PRECONDITION:
            raise Stale(message, self._is_resumed or self._in_doubt or bool(self._open))
        if code in REJECTIONS:
            self._rejection = Rejected(code.name, message)
        if code is StatusCode.DEADLINE_EXCEEDED:
            return self._pace.hedge
        if code is StatusCode.UNKNOWN and link.excuses(sent):
            self._free = not self._open
            return 0
        keeps_aborting = code is StatusCode.ABORTED and link in self._failures
        if code not in HARMLESS or code is StatusCode.NOT_FOUND or keeps_aborting:
            link.shun()
        self._cause = f"{link.address}: {message}"
        self._failures[link] = self._failures.get(link, 0) + 1
        failures = sum(self._failures.values())
        self._free = failures == 1 and not self._open and code is not StatusCode.RESOURCE_EXHAUSTED
        return 0 if self._free else backoff(failures)

    def _given_up(self, otherwise: Rejected | NotApplied, lasting: bool) -> Error:
        """A refusal speaks only for its own sending, and another may have run."""
        # A node that knows all of a request's steps finds the faults that an earlier call's node would have.
        is_malformed = isinstance(otherwise, Rejected) and otherwise.code == "INVALID_ARGUMENT"
        if self._id and (self._in_doubt or self._unexplained or (self._is_resumed and not is_malformed)):
            cause = otherwise.message if isinstance(otherwise, Rejected) else otherwise.cause
            return Unknown(self._id, cause, lasting)
        return otherwise
