#!/usr/bin/env python3
"""A Python application bounds its work with a SIGALRM handler that raises, as Celery's soft limit does. It pays with
`read_then_write`, whose function reads a price and a balance, and raises `TooPoor` if the one is over the other. The
alarm rings while the payment is on its way, over a network that takes 50 ms each way.

What must happen: the application gets the alarm's exception, which the guide says to treat as `Unknown`, or the
payment's receipt. A client never calls a paid payment unpaid (docs/promises.md, 14).

What happens: the alarm is swallowed, and the call raises `TooPoor`, although it has paid. If the function returns a
transaction that only reads, in place of raising, the call returns the receipt of that one, and so says the same.

Cause: since 6dcf1264, the `except Exception` in `Tries._try` (_tries.py) also covers `_commit`. It takes the alarm for a
failure of the function, and confirms the reads. The payment itself has changed them, so `Stale` replaces the alarm and
the function runs again, on the emptied account. `_in_doubt` is set only by a `Stale` from `_send`, so `_settle` asks
nothing. A fix: set `_in_doubt` before each sending and clear it on a refusal, and confirm only after `decide` or `Rejected`.

With CONTROL=1 no alarm rings.
"""

import signal

from scene import CONTROL, Cluster, Proxy, end
from tessera import Client, Transaction, Unknown


class OutOfTime(Exception):
    pass


class TooPoor(Exception):
    pass


def ring(*_):
    raise OutOfTime


cluster = Cluster(3, lambda number: f"127.0.0.1:{8000 + number}")
proxies = [Proxy(8000 + number, lambda it=number: cluster.port(it)) for number in cluster.numbers]
client = Client([proxy.address for proxy in proxies], slow=1)
signal.signal(signal.SIGALRM, ring)
client.put("price", "60")


def buy(payer, raises):
    def decide(reads):
        price, balance = int(reads.get("price")), int(reads.get(payer))
        if balance >= price:
            signal.setitimer(signal.ITIMER_REAL, 0 if CONTROL else 0.07)
            return Transaction().add(payer, -price).add("shop", price)
        if raises:
            raise TooPoor
        return Transaction().get(payer)

    try:
        receipt = client.read_then_write(decide)
        return "paid" if receipt.id and receipt.committed else "declined"
    except TooPoor:
        return "declined"
    except (OutOfTime, Unknown):
        return "unknown"
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


for proxy in proxies:
    proxy.delay = 0.05
stories = []
for number in range(10):
    client.put(payer := f"acct/{number}", "100")
    stories.append((buy(payer, raises=number % 2), client.get(payer).value == b"40"))
    print(payer, "was told:", stories[-1][0], "- has paid:", stories[-1][1])
any(has_paid for _, has_paid in stories) or end(2, "nobody has paid")
false = stories.count(("declined", True))
end(int(false > 0), f"{false} of {len(stories)} payments were made and called declined")
