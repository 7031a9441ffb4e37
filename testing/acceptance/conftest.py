from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from cluster import PATIENCE, Cluster, started
from tessera import Client


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def three() -> Iterator[Cluster]:
    with started("--nodes 3 --ranges 4") as cluster:
        yield cluster


@pytest.fixture
def five() -> Iterator[Cluster]:
    with started("--nodes 5 --ranges 12") as cluster:
        yield cluster


@pytest.fixture
def secured() -> Iterator[Cluster]:
    with started("--nodes 3 --ranges 4 --tls") as cluster:
        yield cluster


@pytest.fixture
def client(three: Cluster) -> Iterator[Client]:
    with Client(three.addresses, timeout=PATIENCE) as client:
        yield client
