"""The Python client's rules for sending again, against nodes that answer as they are told to."""

import contextlib
import shutil
import signal
import sys
import time
from _thread import start_new_thread
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from textwrap import dedent
from threading import Event, Thread, main_thread
from types import FrameType
from typing import Any
from unittest.mock import patch

import grpc
import pytest
from grpc import StatusCode

from cluster import PATIENCE, run
from tessera import Client, NotApplied, Reads, Receipt, Rejected, RequestId, Transaction, Unknown, _waiting
from tessera._call import HARMLESS, Call
from tessera._connection import Request
from tessera._link import TRANSACT
from tessera._pace import RESENDS_PER_SECOND, RESENDS_SAVED_MAX, Pace
from tessera._wire import admin_pb2, tessera_pb2

Handlers = dict[str, "grpc.RpcMethodHandler[bytes, bytes]"]
WRITE = Transaction().add("count", 1)


class Scripted:
    """Three nodes with one range. Writes get the script's codes in turn, and the last from then on."""

    def __init__(self) -> None:
        self.script: list[StatusCode | None] = []
        """`None` is silence."""
        self.writes: list[bytes] = []
        self.delay = 0.0
        self.made_up = 0
        """So many of the first writes get their codes from a proxy, and so without the mark of a refusal."""
        self.batches = 0
        self.stream_refusal: StatusCode | None = None
        """Ends each stream, with the mark and before any answer."""
        self.epoch = 1
        self.ended = Event()
        store: Handlers = {
            "Transact": grpc.unary_unary_rpc_method_handler(self.transact),
            "TransactStream": grpc.stream_stream_rpc_method_handler(self.stream),
        }
        admin: Handlers = {"Routing": grpc.unary_unary_rpc_method_handler(self.routing)}
        services = {"tessera.v1.Store": store, "tessera.v1.Admin": admin}
        handlers = [grpc.method_handlers_generic_handler(name, calls) for name, calls in services.items()]
        self.server = grpc.server(ThreadPoolExecutor(8), handlers)
        self.addresses = [f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}" for _ in range(3)]
        self.server.start()

    def routing(self, _: bytes, context: grpc.ServicerContext) -> bytes:
        nodes = [admin_pb2.NodeRoute(name=address, client_address=address) for address in self.addresses]
        ranges = [admin_pb2.RangeRoute(id=1, replicas=[0, 1, 2])]
        return admin_pb2.RoutingResponse(epoch=self.epoch, nodes=nodes, ranges=ranges).SerializeToString()

    def next_code(self, body: bytes) -> StatusCode | None:
        self.writes.append(body)
        return self.script.pop(0) if len(self.script) > 1 else self.script[0]

    def stream(self, batches: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
        self.batches += 1
        if self.stream_refusal:
            context.set_trailing_metadata((("tessera-refused", "1"),))
            context.abort(self.stream_refusal, self.stream_refusal.name)
        unanswered = 0
        for batch in map(tessera_pb2.RequestBatch.FromString, batches):
            answers = tessera_pb2.ResponseBatch()
            for it in batch.requests:
                if (code := self.next_code(it.request.SerializeToString())) is StatusCode.OK:
                    answers.responses.add(tag=it.tag).response.outcome.verdict = tessera_pb2.VERDICT_COMMITTED
                elif code:
                    answers.responses.add(tag=it.tag).failure.code = code.value[0]
            yield answers.SerializeToString()
            unanswered += len(batch.requests) - len(answers.responses)
        if unanswered:
            self.ended.wait()

    def transact(self, body: bytes, context: grpc.ServicerContext) -> bytes:
        if tessera_pb2.TransactRequest.FromString(body).HasField("id"):
            code = self.next_code(body)
            time.sleep(self.delay)
            if code is None:
                self.ended.wait()
            elif code is not StatusCode.OK:
                if len(self.writes) > self.made_up and code not in (
                    StatusCode.UNAVAILABLE,
                    StatusCode.INTERNAL,
                ):
                    context.set_trailing_metadata((("tessera-refused", "1"),))
                context.abort(code, code.name)
        outcome = tessera_pb2.Outcome(verdict=tessera_pb2.VERDICT_COMMITTED, epoch=self.epoch)
        return tessera_pb2.TransactResponse(outcome=outcome).SerializeToString()


@pytest.fixture
def nodes() -> Iterator[Scripted]:
    nodes = Scripted()
    yield nodes
    nodes.ended.set()
    nodes.server.stop(None)


def test_every_sending_is_the_same_request(nodes: Scripted) -> None:
    nodes.script = [
        StatusCode.UNAVAILABLE,
        StatusCode.ABORTED,
        None,
        StatusCode.RESOURCE_EXHAUSTED,
        StatusCode.OK,
    ]
    with Client(nodes.addresses, timeout=PATIENCE) as client:
        assert client.transact(WRITE).committed
    assert len(nodes.writes) >= 5 and len(set(nodes.writes)) == 1


@pytest.mark.parametrize(
    ("script", "error"),
    [
        ([StatusCode.OUT_OF_RANGE], Rejected),
        ([StatusCode.ABORTED, StatusCode.OUT_OF_RANGE], Rejected),
        ([StatusCode.UNAVAILABLE, StatusCode.OUT_OF_RANGE], Unknown),
        ([StatusCode.INTERNAL, StatusCode.PERMISSION_DENIED], Unknown),
        ([StatusCode.NOT_FOUND, StatusCode.OUT_OF_RANGE], Rejected),
    ],
)
def test_a_refusal_does_not_speak_for_an_earlier_sending(
    nodes: Scripted, script: list[StatusCode | None], error: type[Exception]
) -> None:
    nodes.script = script
    with Client(nodes.addresses, timeout=PATIENCE, slow=60) as client, pytest.raises(error):
        client.transact(WRITE)


@pytest.mark.parametrize("code", sorted({*HARMLESS, StatusCode.FAILED_PRECONDITION}, key=str))
def test_a_code_without_the_mark_is_no_refusal(nodes: Scripted, code: StatusCode) -> None:
    nodes.script, nodes.made_up = [code, StatusCode.OUT_OF_RANGE], 1
    with Client(nodes.addresses, timeout=PATIENCE, slow=60) as client, pytest.raises(Unknown):
        client.transact(WRITE)


def test_a_call_that_every_node_rejects_is_not_in_doubt_though_hedged(nodes: Scripted) -> None:
    nodes.script, nodes.delay = [StatusCode.PERMISSION_DENIED], 0.1
    with Client(nodes.addresses, timeout=PATIENCE) as client, pytest.raises(Rejected):
        client.transact(WRITE)


def test_a_rejection_leaves_a_silent_nodes_sending_in_doubt(nodes: Scripted) -> None:
    nodes.script = [None, StatusCode.OUT_OF_RANGE]
    with Client(nodes.addresses, timeout=PATIENCE) as client, pytest.raises(Unknown):
        client.transact(WRITE)


@pytest.mark.parametrize(
    ("code", "error"), [(StatusCode.ALREADY_EXISTS, Rejected), (StatusCode.INVALID_ARGUMENT, Unknown)]
)
@pytest.mark.parametrize("earlier", [None, StatusCode.UNAVAILABLE])
def test_only_a_used_id_speaks_for_every_sending(
    nodes: Scripted, earlier: StatusCode | None, code: StatusCode, error: type[Exception]
) -> None:
    nodes.script = [earlier, code]
    with Client(nodes.addresses, timeout=PATIENCE) as client, pytest.raises(error):
        client.transact(WRITE)


def test_a_stale_try_in_doubt_keeps_the_later_tries_in_doubt(nodes: Scripted) -> None:
    nodes.script = [StatusCode.UNAVAILABLE, StatusCode.FAILED_PRECONDITION, StatusCode.PERMISSION_DENIED]
    with Client(nodes.addresses, timeout=PATIENCE, slow=60) as client, pytest.raises(Unknown):
        client.read_then_write(lambda reads: WRITE.put("copy", reads.get("count") or ""))
    assert len({tessera_pb2.TransactRequest.FromString(body).id.uuid for body in nodes.writes}) == 1


def test_an_overloaded_cluster_gets_a_bounded_number_of_resends(nodes: Scripted) -> None:
    nodes.script, began, calls = [StatusCode.RESOURCE_EXHAUSTED], time.monotonic(), 50
    with Client(nodes.addresses, slow=60) as client, ThreadPoolExecutor(calls) as threads:
        ended = [threads.submit(client.transact, WRITE, timeout=2) for _ in range(calls)]
        assert all(isinstance(call.exception(), NotApplied | Unknown) for call in ended)
    assert len(nodes.writes) <= calls + RESENDS_SAVED_MAX + RESENDS_PER_SECOND * (time.monotonic() - began)


def test_a_cluster_that_is_late_but_answers_probes_is_not_sent_every_call_twice(nodes: Scripted) -> None:
    nodes.script, nodes.delay, calls = [StatusCode.OK], 0.9, 5
    with Client(nodes.addresses, timeout=PATIENCE, slow=0.6) as client, ThreadPoolExecutor(calls) as threads:
        assert all(receipt.committed for receipt in threads.map(client.transact, [WRITE] * calls))
    assert len(nodes.writes) < 2 * calls


def test_a_refusal_near_the_deadline_is_final(nodes: Scripted) -> None:
    nodes.script, nodes.delay = [StatusCode.RESOURCE_EXHAUSTED], 1.6
    with Client(nodes.addresses, slow=60) as client, pytest.raises(NotApplied):
        client.transact(WRITE, timeout=3)
    assert len(nodes.writes) == 1


def ends_in_time(work: Callable[[], object]) -> bool:
    """It runs on a thread that the tests need not wait for if it hangs."""
    ended = Event()

    def work_and_tell() -> None:
        work()
        ended.set()

    Thread(target=work_and_tell, daemon=True).start()
    return ended.wait(PATIENCE)


def test_a_call_ends_however_little_time_is_left_as_it_begins_to_wait() -> None:
    def wait_briefly() -> None:
        for _ in range(1000):
            with contextlib.suppress(NotApplied):
                Call(Request(TRANSACT, b""), None, list, Pace(slow=1e-7)).run(time.monotonic() + 1e-4)

    assert ends_in_time(wait_briefly)


class Alarm(TimeoutError, ValueError, RuntimeError):
    """Of every kind that the client has reasons of its own to catch."""


@contextlib.contextmanager
def alarm_at(line: int | None) -> Iterator[list[int]]:
    """SIGALRM raises `Alarm`, and comes at the Nth line that this thread runs, in whatever module."""
    lines = count(1)

    rings: list[int] = []

    def out_of_time(number: int, _: object) -> None:
        rings.append(number)
        raise Alarm

    def trace(frame: FrameType, event: str, _: object) -> Any:
        is_ours = frame.f_code.co_filename in (__file__, contextlib.__file__)
        if event == "line" and not is_ours and next(lines) == line:
            signal.raise_signal(signal.SIGALRM)
        return trace

    former = signal.signal(signal.SIGALRM, out_of_time)
    sys.settrace(trace)
    try:
        yield rings
    finally:
        sys.settrace(None)
        signal.signal(signal.SIGALRM, former)


def test_an_alarm_at_any_line_reaches_the_caller_and_leaves_the_client_working(
    nodes: Scripted, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tessera._cluster.REFRESH_PAUSE_MAX", 0)
    # Python drops an exception that is raised in a finalizer.
    dropped: list[object] = []
    monkeypatch.setattr("sys.unraisablehook", dropped.append)
    nodes.script = [StatusCode.OK]
    client = Client(nodes.addresses, timeout=PATIENCE, slow=60)

    def pay_until_the_map_is_new() -> None:
        while client.transact(WRITE).epoch > client.epoch:
            time.sleep(0.001)

    for line in count(1):
        nodes.epoch += 1
        dropped.clear()
        with contextlib.suppress(Alarm), alarm_at(line) as rings:
            client.transact(WRITE)
            assert dropped or not rings, f"the alarm at line {line} was swallowed"
        assert ends_in_time(pay_until_the_map_is_new), f"after an alarm at line {line}"
        if not rings:
            break
    assert line > 20
    client.close()


@pytest.mark.parametrize("request_number", [3, 4], ids=["in a read", "in the write"])
def test_read_then_write_never_swallows_an_alarm(client: Client, request_number: int) -> None:
    sendings, send, tries = count(1), client._send, count()

    async def send_and_ring(*arguments: Any) -> Receipt:
        receipt = await send(*arguments)
        if next(sendings) == request_number:
            client.put("a", "changed")
            raise Alarm
        return receipt

    def decide(reads: Reads) -> Transaction:
        assert not next(tries)
        return Transaction().put("d", repr([reads.get(key) for key in "abc"]))

    with patch.object(client, "_send", send_and_ring), pytest.raises(Alarm):
        client.read_then_write(decide)


def test_an_alarm_ends_a_call_under_a_saved_id_and_a_missing_transaction_does_not(client: Client) -> None:
    saved = RequestId.new("a")
    assert client.transact(Transaction(saved).put("a", "paid")).committed
    with patch.object(client, "_send", side_effect=Alarm), pytest.raises(Alarm):
        client.read_then_write(lambda reads: Transaction().put("a", reads.get("a") or ""), id=saved)
    nothing: Any = None
    assert client.read_then_write(lambda _: nothing, id=saved).replayed


@pytest.mark.parametrize(
    "step", ["if_equals", "if_version", "if_at_least", "if_at_most", "put", "add", "append"]
)
def test_none_is_no_value(step: str) -> None:
    with pytest.raises(TypeError):
        getattr(Transaction(), step)("key", None)


def test_an_interrupted_call_is_not_sent_again(nodes: Scripted) -> None:
    nodes.script = [StatusCode.ABORTED]

    def interrupt() -> None:
        while not nodes.writes:
            time.sleep(0.001)
        signal.pthread_kill(main_thread().ident or 0, signal.SIGALRM)

    with Client(nodes.addresses, timeout=PATIENCE, slow=60) as client:
        with alarm_at(None), pytest.raises(Alarm):
            Thread(target=interrupt).start()
            client.transact(WRITE)
        sent = len(nodes.writes)
        time.sleep(2)
        # One sending may have been on its way, and the next about to leave.
        assert len(nodes.writes) <= sent + 2


@pytest.mark.parametrize("start", [1, 2], ids=["of the call", "of the refresh"])
def test_a_handlers_runtime_error_is_not_taken_for_a_lack_of_threads(nodes: Scripted, start: int) -> None:
    nodes.script, starts = [StatusCode.OK], count(1)

    def profile(_: FrameType, event: str, function: object) -> None:
        if event == "c_return" and function is start_new_thread and next(starts) == start:
            signal.raise_signal(signal.SIGALRM)

    with Client(nodes.addresses, timeout=PATIENCE, slow=60) as client:
        nodes.epoch += 1
        sys.setprofile(profile)
        try:
            with alarm_at(None), pytest.raises(Alarm):
                client.transact(WRITE)
        finally:
            sys.setprofile(None)


def application(nodes: Scripted, source: str) -> str:
    """What it prints. It has a process of its own, and a `client`."""
    opening = f"import tessera\nclient = tessera.Client({nodes.addresses}, timeout={PATIENCE}, slow=60)\n"
    return run(sys.executable, "-", stdin=opening + dedent(source))


def test_an_application_can_join_all_threads(nodes: Scripted) -> None:
    nodes.script = [StatusCode.OK]
    source = """
        import threading
        client.put("key", "value")
        client.close()
        for thread in set(threading.enumerate()) - {threading.main_thread()}:
            if thread.is_alive():
                thread.join(0.1)
    """
    application(nodes, source)


def test_a_call_ends_though_the_interpreter_is_ending(nodes: Scripted) -> None:
    nodes.script = [StatusCode.OK]
    source = """
        import os

        class Lease:
            def __del__(self, delete=client.delete, write=os.write):
                try:
                    delete("lease")
                except BaseException as error:
                    write(1, type(error).__name__.encode())

        lease = Lease()
    """
    assert application(nodes, source) == "NotApplied" and not nodes.writes


def test_an_inherited_client_refuses_at_once_and_leaves_its_parent_working(nodes: Scripted) -> None:
    nodes.script = [StatusCode.OK]
    program = f"""
        import os
        from tessera import Client, Error, RequestId, Transaction

        client = Client({nodes.addresses}, timeout={PATIENCE}, slow={PATIENCE})
        if child := os.fork():
            os.waitpid(child, 0)
            print(client.transact(Transaction().add("count", 1)).committed)
        else:
            for id in None, RequestId.new("count"):
                try:
                    client.transact(Transaction(id).add("count", 1))
                except Error as error:
                    print(type(error).__name__, "after the fork" in str(error), flush=True)
            client.close()
            os._exit(0)
    """
    assert run(sys.executable, "-c", dedent(program)).splitlines() == [
        "Rejected True",
        "Unknown True",
        "True",
    ]
    assert len(nodes.writes) == 1


@pytest.mark.parametrize("timeout", [float("inf"), sys.maxsize])
def test_an_endless_timeout_lets_a_call_run(nodes: Scripted, timeout: float) -> None:
    nodes.script = [StatusCode.OK]
    assert ends_in_time(lambda: Client(nodes.addresses, timeout=timeout).transact(WRITE, timeout=timeout))
    assert nodes.writes


def test_a_task_that_was_once_cancelled_can_wait() -> None:
    """Debian 12's own Python has an `asyncio.timeout` that fails at this."""
    program = f"""
        import asyncio, contextlib, runpy

        async def main():
            asyncio.current_task().cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(1)
            print(await runpy.run_path({_waiting.__file__!r})["Suspending"]().get(0.01))

        asyncio.run(main())
    """
    for python in sys.executable, shutil.which("/usr/bin/python3.11") or sys.executable:
        assert run(python, "-c", dedent(program)) == "None\n"
