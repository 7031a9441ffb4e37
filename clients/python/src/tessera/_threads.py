"""Starting a thread from one on which a signal's handler may raise an exception at any line."""

from _thread import start_new_thread
from collections.abc import Callable
from sys import is_finalizing
from threading import Thread


def start(work: Callable[[], None], impossible: Callable[[str], None]) -> None:
    """Calls either of the two. `impossible` is told why there is no thread to be had.

    `Thread.start` takes locks in Python code, so a bare thread calls it. That one cannot do the work itself:
    gRPC would have `threading` list it for good, as a thread that cannot be joined.
    """

    def launch() -> None:
        try:
            Thread(target=work, name="tessera", daemon=True).start()
        except RuntimeError as error:
            impossible(str(error))

    if is_finalizing():
        # A thread would be started, and never run.
        return impossible("the interpreter is ending; make the call before it does")
    try:
        start_new_thread(launch, ())
    except RuntimeError as error:
        if error.__traceback__ and error.__traceback__.tb_next:
            # It comes from a frame below this one, and so from a handler.
            raise
        impossible(str(error))
