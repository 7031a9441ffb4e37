"""Stands for a cluster's nodes, and lets a test decide what becomes of each request on its way."""

import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from queue import SimpleQueue
from threading import Thread

import grpc

from cluster import PATIENCE, Cluster
from nodes import CHANNEL_OPTIONS
from tessera._wire import admin_pb2
from tessera._wire import tessera_pb2 as pb

Rule = Callable[[str, pb.TransactRequest], pb.TransactResponse]
"""Is given the name of the node that was asked."""
Handlers = dict[str, "grpc.RpcMethodHandler[bytes, bytes]"]


class Failure(Exception):
    """Any but UNAVAILABLE is a refusal."""

    def __init__(self, code: grpc.StatusCode, message: str = "") -> None:
        self.code, self.message = code, message


class Relay:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.rules: dict[bytes, Rule] = {}
        """Each is for the transactions that have these bytes in them, but for probes."""
        self.before_outcome: Callable[[], object] = lambda: None
        self.before_routing: Callable[[str, admin_pb2.RoutingRequest], object] = lambda *_: None
        self.after_routing: Callable[[admin_pb2.RoutingResponse], object] = lambda _: None
        self.after_opening: Callable[[], object] = lambda: None
        self.before_closing: Callable[[], object] = lambda: None
        self.cut_off: dict[str, grpc.StatusCode] = {}
        """These nodes keep their connections, and fail every transaction."""
        node = grpc.insecure_channel(cluster.nodes["n1"]["addr"], CHANNEL_OPTIONS)
        self._channel = stack.enter_context(node)
        self.advertised = {name: self._serve(name, stack) for name in cluster.nodes}
        self.addresses = ",".join(self.advertised.values())

    def pass_on(self, request: pb.TransactRequest) -> pb.TransactResponse:
        return pb.TransactResponse.FromString(self.call("Store/Transact", request.SerializeToString()))

    def call_once(self, method: str, body: bytes) -> bytes:
        call: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self._channel.unary_unary(f"/tessera.v1.{method}")
        return call(body, timeout=PATIENCE)

    def call(self, method: str, body: bytes) -> bytes:
        while True:
            try:
                return self.call_once(method, body)
            except grpc.RpcError as error:
                if error.code() not in (grpc.StatusCode.ABORTED, grpc.StatusCode.RESOURCE_EXHAUSTED):
                    raise Failure(error.code(), error.details() or "") from None

    def _serve(self, node: str, stack: contextlib.ExitStack) -> str:
        store: Handlers = {
            "Transact": unary(
                lambda body: self._transact(node, pb.TransactRequest.FromString(body)).SerializeToString()
            ),
            "GetOutcome": unary(self._outcome),
            "TransactStream": grpc.stream_stream_rpc_method_handler(partial(self._stream, node)),
        }
        snapshots: Handlers = {
            "Open": unary(self._open),
            "Read": unary(partial(self.call, "Snapshots/Read")),
            "Close": unary(self._close),
        }
        services = {
            "tessera.v1.Snapshots": snapshots,
            "tessera.v1.Store": store,
            "tessera.v1.Admin": {"Routing": unary(partial(self._routing, node))},
        }
        handlers = [grpc.method_handlers_generic_handler(name, calls) for name, calls in services.items()]
        server = grpc.server(ThreadPoolExecutor(256), handlers)
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        stack.callback(server.stop, None)
        return f"127.0.0.1:{port}"

    def _routing(self, asked: str, body: bytes) -> bytes:
        self.before_routing(asked, admin_pb2.RoutingRequest.FromString(body))
        response = admin_pb2.RoutingResponse.FromString(self.call("Admin/Routing", body))
        for node in response.nodes:
            node.client_address = self.advertised[node.name]
        self.after_routing(response)
        return response.SerializeToString()

    def _open(self, body: bytes) -> bytes:
        opened = self.call("Snapshots/Open", body)
        self.after_opening()
        return opened

    def _close(self, body: bytes) -> bytes:
        self.before_closing()
        return self.call("Snapshots/Close", body)

    def _outcome(self, body: bytes) -> bytes:
        self.before_outcome()
        return self.call("Store/GetOutcome", body)

    def _transact(self, node: str, request: pb.TransactRequest) -> pb.TransactResponse:
        if node in self.cut_off:
            raise Failure(self.cut_off[node])
        body = request.SerializeToString()
        for mark, rule in self.rules.copy().items():
            if mark in body and b"tessera-probe" not in body:
                return rule(node, request)
        return self.pass_on(request)

    def _stream(self, node: str, batches: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
        answers: SimpleQueue[bytes] = SimpleQueue()

        def answer(it: pb.TaggedRequest) -> None:
            told = pb.TaggedResponse(tag=it.tag)
            try:
                told.response.CopyFrom(self._transact(node, it.request))
            except Failure as failure:
                told.failure.code, told.failure.message = failure.code.value[0], failure.message
            batch = pb.ResponseBatch(responses=[told], epoch=told.response.outcome.epoch)
            answers.put(batch.SerializeToString())

        def read() -> None:
            with contextlib.suppress(grpc.RpcError), ThreadPoolExecutor(64) as threads:
                for batch in batches:
                    threads.map(answer, pb.RequestBatch.FromString(batch).requests)
            answers.put(b"")

        context.send_initial_metadata(())
        Thread(target=read, daemon=True).start()
        return iter(answers.get, b"")


def unary(answer: Callable[[bytes], bytes]) -> "grpc.RpcMethodHandler[bytes, bytes]":
    def handle(body: bytes, context: grpc.ServicerContext) -> bytes:
        try:
            return answer(body)
        except Failure as failure:
            if failure.code is not grpc.StatusCode.UNAVAILABLE:
                context.set_trailing_metadata((("tessera-refused", "1"),))
            context.abort(failure.code, failure.message)

    return grpc.unary_unary_rpc_method_handler(handle)
