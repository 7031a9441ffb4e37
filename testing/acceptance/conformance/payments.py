"""Applications that pay through the drivers and believe what they are told, and the audit of what they believed.

Each payment leaves a mark on a key of its own whenever it is applied, so the marks say how often that was.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import count, product
from threading import Event

from cluster import PATIENCE, eventually
from drivers import Command, Driver
from nodes import Nodes
from tessera import RequestId

# Each client runs twice. A patient one must get a verdict for every call. A hasty one may fail, but not lie.
TIMEOUTS = {"patient": float(PATIENCE), "hasty": 0.4}
PAYERS = [f"acct/{number}0000000" for number in range(10)]
PAUPER = "acct/55555555"
OPENING = 1_000_000
PAUSE = 0.05


@dataclass
class Payment:
    payer: str
    payee: str
    counter: str
    heard: list[list[str]] = field(default_factory=list)
    """Every answer about it."""

    @property
    def told(self) -> set[str]:
        return {answer[0] for answer in self.heard}


@dataclass
class Lane:
    """Makes one payment after another, in one of the ways that the guide allows."""

    name: str
    client: str
    driver: Driver
    verb: str
    saves_id: bool
    payments: list[Payment] = field(default_factory=list)
    paid: int = 0

    def run(self, stop: Event, offset: int) -> None:
        for turn in count(offset):
            payer = PAUPER if turn % 7 == 0 else PAYERS[turn % len(PAYERS)]
            payment = Payment(payer, PAYERS[(turn + 3) % len(PAYERS)], f"{payer}/{self.name}/{turn}")
            self.payments.append(payment)
            uuid = str(RequestId.new(payer).uuid) if self.saves_id else "-"
            answer = self._ask(self.verb, payment, uuid)
            while answer[0] == "unknown":
                answer = self._ask("outcome" if turn % 2 else self.verb, payment, uuid := answer[1])
            if self.saves_id and turn % 3 == 0:
                # As after a crash that lost the answer.
                self._ask(self.verb, payment, uuid)
            self.paid += answer[0] == "committed"
            if stop.wait(PAUSE):
                return

    def _ask(self, verb: str, payment: Payment, uuid: str) -> list[str]:
        payment.heard.append(self.driver.ask(verb, payment.payer, payment.payee, payment.counter, uuid))
        return payment.heard[-1]


def wrongs(payment: Payment, times: int, is_patient: bool) -> Iterator[str]:
    """Of a payment that was applied so many times."""
    if times > 1:
        yield "paid twice"
    if times and payment.told - {"committed", "unknown"}:
        yield "called a paid payment unpaid"
    if not times and "committed" in payment.told:
        yield "called an unpaid payment paid"
    if "rejected" in payment.told or ("declined" in payment.told and payment.payer != PAUPER):
        yield "turned down a sound payment"
    if is_patient and payment.told - {"committed", "declined"}:
        yield "gave up before its deadline"


class Payments:
    def __init__(
        self, nodes: Nodes, stack: contextlib.ExitStack, clients: dict[str, Command], addresses: str
    ) -> None:
        self._nodes, self._stop = nodes, Event()
        self._lanes: list[Lane] = []
        for payer in PAYERS:
            nodes.tessera(f"put {payer} {OPENING}")
        threads = stack.enter_context(ThreadPoolExecutor(1000))
        for language, temper in product(clients, TIMEOUTS):
            driver = Driver([*nodes.inside, *clients[language], addresses, f"{TIMEOUTS[temper] * 1000:.0f}"])
            stack.callback(driver.close)
            for verb, saves_id in product(("pay", "read-then-pay"), (False, True)):
                self._lanes.append(
                    Lane(str(len(self._lanes)), f"{temper} {language}", driver, verb, saves_id)
                )
        self._running = [threads.submit(lane.run, self._stop, at) for at, lane in enumerate(self._lanes)]
        self.clients = {lane.client for lane in self._lanes}
        self.go_on()

    def go_on(self) -> None:
        """Returns once every lane has committed a payment that it began after now."""
        wanted = [lane.paid + 2 for lane in self._lanes]
        self._wait(
            lambda: {it.client for it, paid in zip(self._lanes, wanted, strict=True) if it.paid < paid}
        )

    def time_out(self) -> None:
        """Returns once every hasty lane has had a call fail."""

        def failures(lane: Lane) -> int:
            return sum(answer[0] in ("unknown", "not-applied") for it in lane.payments for answer in it.heard)

        hasty = [(lane, failures(lane)) for lane in self._lanes if lane.client.startswith("hasty")]
        self._wait(lambda: {lane.client for lane, before in hasty if failures(lane) == before})

    def in_the_dark(self) -> set[str]:
        """The clients that have yet to hear of an applied payment whose id they made. If hasty, they have given up on it."""
        recent = [
            (lane.client, payment)
            for lane in self._lanes
            for payment in lane.payments[-3:]
            if lane.verb == "pay"
            and not lane.saves_id
            and (payment.heard or lane.client.startswith("patient"))
        ]
        marks = self._nodes.read([payment.counter for _, payment in recent])
        return {
            client
            for (client, it), mark in zip(recent, marks, strict=True)
            if mark and "committed" not in it.told
        }

    def audit(self) -> dict[tuple[str, str], Payment]:
        """Ends the payments. Returns each client with each wrong that it did, and a payment that shows it."""
        self.go_on()
        self._stop.set()
        for lane in self._running:
            lane.result(2 * PATIENCE)
        made = [(lane.client, payment) for lane in self._lanes for payment in lane.payments]
        marks = self._nodes.read([payment.counter for _, payment in made])
        balances, found = Counter(dict.fromkeys(PAYERS, OPENING)), {}
        for (client, payment), times in zip(made, map(len, marks), strict=True):
            balances[payment.payer] -= times
            balances[payment.payee] += times
            for wrong in wrongs(payment, times, client.startswith("patient")):
                found[client, wrong] = payment
        assert [int(value or 0) for value in self._nodes.read(list(balances))] == list(balances.values())
        assert balances[PAUPER] == 0
        for client in sorted(self.clients):
            print(client, dict(Counter(answer[0] for by, it in made if by == client for answer in it.heard)))
        return found

    def _wait(self, behind: Callable[[], set[str]]) -> None:
        try:
            eventually(lambda: not behind() or any(lane.done() for lane in self._running))
        except AssertionError:
            raise AssertionError(f"gave up waiting for {sorted(behind())}") from None
        for lane in self._running:
            if lane.done():
                lane.result()
