"""The client's copy of the map, and its choice of a coordinator for each range.

Transactions on one key that meet at one coordinator keep to the fast path. So the choice depends on
the map alone, and is the one that the Rust client makes: rendezvous hashing, with a cap.
"""

from __future__ import annotations

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass

from xxhash import xxh3_64_intdigest

from ._wire import admin_pb2 as pb


def read_addresses(given: Iterable[str] | str) -> list[str]:
    """They may be in one string, with commas and spaces between them."""
    return list(filter(None, map(str.strip, given.split(",") if isinstance(given, str) else given)))


@dataclass(frozen=True)
class Routing:
    epoch: int = 0
    addresses: tuple[str, ...] = ()
    starts: tuple[bytes, ...] = ()
    replicas: tuple[tuple[str, ...], ...] = ()
    """For each range, its nodes' addresses in the order in which to ask them."""

    @classmethod
    def read(cls, response: pb.RoutingResponse) -> Routing:
        nodes, ranges = list(response.nodes), [route for route in response.ranges if not route.system]
        held, chosen = [0.0] * len(nodes), [0] * len(nodes)
        for route in ranges:
            for node in route.replicas:
                held[node] += 1 / len(route.replicas)

        def rank(route: pb.RangeRoute) -> tuple[str, ...]:
            def reluctance(node: int) -> tuple[bool, bool, bool, int]:
                leaving = route.HasField("leaving") and route.leaving == node
                full = chosen[node] + 0.5 > held[node]
                return (
                    leaving,
                    nodes[node].draining,
                    full,
                    xxh3_64_intdigest(nodes[node].name.encode(), route.id),
                )

            order = sorted(route.replicas, key=reluctance)
            if order:
                chosen[order[0]] += 1
            return tuple(nodes[node].client_address for node in order)

        addresses = tuple(node.client_address for node in nodes)
        return cls(
            response.epoch, addresses, tuple(route.start for route in ranges), tuple(map(rank, ranges))
        )

    def replicas_of(self, key: bytes) -> tuple[str, ...]:
        return self.replicas[max(0, bisect_right(self.starts, key) - 1)] if self.replicas else ()
