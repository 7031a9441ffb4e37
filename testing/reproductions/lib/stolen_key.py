"""What follows the theft of a key in the cluster of tls_cluster.py: the authority is replaced, and the key is still used."""

import shutil
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from tls_cluster import T, addr, cert


def replace_authority(holders: Sequence[str], left_behind: Sequence[str] = ()) -> None:
    """The three rounds of docs/security.md. Those left behind take part only in the first."""

    def trust(names: Iterable[str], *folders: str) -> None:
        for name in names:
            Path("certs", name, "ca.crt").write_text(
                "".join(Path(it, "ca.crt").read_text() for it in folders)
            )
        time.sleep(2)

    cert("ca", "--dir", "new")
    trust([*holders, *left_behind], "new", "certs")
    for holder in holders:
        words = ("admin", holder) if holder == "alice" else ("node", holder, "--host", "127.0.0.1")
        cert(*words, "--dir", "new")
        for name in "tls.key", "tls.crt":
            shutil.copy(Path("new", holder, name), Path("certs", holder))
    time.sleep(2)
    trust(holders, "new")


def key_of(holder: str) -> tuple[bytes, ...]:
    return tuple(Path("certs", holder, name).read_bytes() for name in ("tls.key", "tls.crt"))


def stand_in(node: int, key: tuple[bytes, ...]) -> grpc.Server:
    """Listens on the node's port, and calls every transaction committed. It stops once it is dropped."""

    def confirm(request: T.TransactRequest, *_: object) -> T.TransactResponse:
        results = [{}] * len(request.operations)
        return T.TransactResponse(outcome={"verdict": "VERDICT_COMMITTED"}, results=results)

    def confirm_all(
        batches: Iterable[T.RequestBatch], context: grpc.ServicerContext
    ) -> Iterator[T.ResponseBatch]:
        context.send_initial_metadata(())
        for batch in batches:
            yield T.ResponseBatch(
                responses=[{"tag": it.tag, "response": confirm(it.request)} for it in batch.requests]
            )

    calls = {
        "Transact": grpc.unary_unary_rpc_method_handler(
            confirm, T.TransactRequest.FromString, T.TransactResponse.SerializeToString
        ),
        "TransactStream": grpc.stream_stream_rpc_method_handler(
            confirm_all, T.RequestBatch.FromString, T.ResponseBatch.SerializeToString
        ),
    }
    server = grpc.server(
        ThreadPoolExecutor(16), [grpc.method_handlers_generic_handler("tessera.v1.Store", calls)]
    )
    server.add_secure_port(addr(node), grpc.ssl_server_credentials([key]))
    server.start()
    return server
