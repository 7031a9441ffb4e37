"""A node of release 0.8.0, as the commands see it: one of this build, behind a relay that drops what that release lacks.

LAST_RELEASE names a build of 9552655c, which then runs in its place.
"""

import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import grpc

from fleet import Node, address
from tessera._wire import admin_pb2

RELAY_PORTS = 1000


class Relay(grpc.GenericRpcHandler):
    def __init__(self, node: str) -> None:
        options = [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 200)]
        self._channel = grpc.insecure_channel(node, options)

    def service(self, handler_call_details):
        method = handler_call_details.method
        if method.endswith(("/FindWrites", "/ConfirmCut")):
            return None

        def relay(requests: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
            if method.endswith("/Change"):
                requests = map(without_keepers, requests)
            try:
                answers = self._channel.stream_stream(method)(requests)
                yield from map(silent_of_its_log, answers) if method.endswith("/Report") else answers
            except grpc.RpcError as error:
                assert isinstance(error, grpc.Call)
                context.abort(error.code(), error.details())

        return grpc.stream_stream_rpc_method_handler(relay)


def without_keepers(encoded: bytes) -> bytes:
    request = admin_pb2.ChangeRequest.FromString(encoded)
    request.ClearField("keepers")
    return request.SerializeToString()


def silent_of_its_log(encoded: bytes) -> bytes:
    report = admin_pb2.ReportResponse.FromString(encoded)
    if report.HasField("archive"):
        for field in ("has_leftovers", "log_losses", "unshipped_from", "tells_of_its_log"):
            report.archive.ClearField(field)
    return report.SerializeToString()


class OldNode(Node):
    def __init__(self, number: int, zone: str, flags: Sequence[str] = ()) -> None:
        program = os.environ.get("LAST_RELEASE")
        super().__init__(number, zone, program, flags)
        self.reached_at = self.addr if program else address(number, RELAY_PORTS)
        if not program:
            self.flags += ["--client-advertise", self.reached_at]
            self._server = grpc.server(ThreadPoolExecutor(32), [Relay(self.addr)])
            self._server.add_insecure_port(self.reached_at)
            self._server.start()
