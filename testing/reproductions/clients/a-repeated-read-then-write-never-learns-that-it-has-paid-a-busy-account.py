#!/usr/bin/env python3
"""A refund is paid with `read_then_write` under a saved id. Its function reads the order and the shop's balance, and
declines if the order is refunded already. The refund commits, and the process is started again before it has noted that.
It repeats the call, as the guide says. By now the shop is open, and takes some tens of payments a second.

What must happen: "If anything has run under the id, the receipt is a replay of that, whatever your function does now"
(docs/guide.md, After a timeout). The cluster is healthy, and `outcome` answers at once.

What happens: each repeated call runs for its whole timeout and ends in `Unknown`, for as long as the shop is busy.
So it does whether the function raises, or returns a transaction that only reads. Before 6dcf1264 both gave the replay.

Cause: in all four clients, a failed function's reads are confirmed before the id is asked about, and a stale read starts
another try (`Tries._try` in _tries.py, `try` in optimistic.go, `try_once` in optimistic.rs, `tryOnce` in Tries.java). A try
that only reads does get the replay, but drops it if its second reading is stale. A fix: peek at an id that is in doubt before
confirming, and return a replay even if its results cannot be read again.

With CONTROL=1 the shop stays quiet.
"""

import subprocess
import time

from scene import CONTROL, Cluster, Proxy, background, end, go_program
from tessera import Client, RequestId, Transaction, Unknown

GO = """package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/google/uuid"
	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	client, err := tessera.Connect(context.Background(), os.Args[1:2], tessera.Options{Timeout: 5 * time.Second})
	if err != nil {
		panic(err)
	}
	id := tessera.RequestID{HomeKey: "order", UUID: uuid.MustParse(os.Args[2])}
	receipt, err := client.ReadThenWriteAs(context.Background(), id, func(ctx context.Context, reads *tessera.Reads) (*tessera.Transaction, error) {
		for _, key := range []string{"shop", "order"} {
			if _, err := reads.Get(ctx, key); err != nil {
				return nil, err
			}
		}
		return nil, errors.New("refunded already")
	})
	fmt.Println(receipt.Verdict, err)
}
"""
program, cluster = go_program("application", GO), Cluster(3, lambda number: f"127.0.0.1:{8000 + number}")
proxies = [Proxy(8000 + number, lambda it=number: cluster.port(it)) for number in cluster.numbers]
addresses = ",".join(proxy.address for proxy in proxies)
client, customers, id = Client(addresses), Client(addresses), RequestId.new("order")
client.transact(Transaction().put("shop", "1000").put("order", "paid"))
for proxy in proxies:
    proxy.delay = 0.01


def refund(raises):
    def decide(reads):
        balance, order = int(reads.get("shop")), reads.get("order")
        if order == b"paid" and balance >= 5:
            return Transaction().put("order", "refunded").add("shop", -5).add("alice", 5)
        if raises:
            raise ValueError("refunded already")
        return Transaction()

    try:
        return client.read_then_write(decide, id=id, timeout=5).verdict.name
    except Unknown as error:
        return f"Unknown: {error}"


def shop():
    while True:
        customers.transact(Transaction().add("shop", 1, quiet=True))


refund(raises=True) == "COMMITTED" or end(2, "the refund did not commit")
for _ in range(0 if CONTROL else 4):
    background(shop)
time.sleep(1)
answers = [refund(raises=True), refund(raises=False)]
answers.append(subprocess.check_output([program, addresses, str(id.uuid)], text=True).strip())
print(*answers, f"the shop has {client.get('shop').value.decode()}", sep="\n")
client.outcome(id, timeout=1).committed or end(2, "the outcome is not that it committed")
failed = sum(not answer.startswith("COMMITTED") for answer in answers)
end(int(failed > 0), f"{failed} of {len(answers)} repeated calls got no replay")
