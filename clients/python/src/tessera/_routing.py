"""The client's copy of the map, with each range's replicas in the order that a node has given them."""

from __future__ import annotations

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass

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
    own_prefix: bytes = b""
    """One that the certificate covers."""

    @classmethod
    def read(cls, response: pb.RoutingResponse) -> Routing:
        addresses = tuple(node.client_address for node in response.nodes)
        ranges = [route for route in response.ranges if not route.system]

        def in_order(route: pb.RangeRoute) -> tuple[str, ...]:
            replicas = tuple(addresses[node] for node in route.replicas)
            # An older node lists them by age, and the oldest would get all the work.
            first = 0 if response.ranked else route.id % max(1, len(replicas))
            return replicas[first:] + replicas[:first]

        starts = tuple(route.start for route in ranges)
        return cls(response.epoch, addresses, starts, tuple(map(in_order, ranges)), response.own_prefix)

    def replicas_of(self, key: bytes) -> tuple[str, ...]:
        return self.replicas[max(0, bisect_right(self.starts, key) - 1)] if self.replicas else ()
