#!/usr/bin/env python3
"""An application pays with `read_then_write` under an id that it has saved. Its function reads the price, unless the
process has it in a cache. The payment commits, and the process is started again before it has noted that. It repeats
the call as the guide says. The cache is now empty, so the function reads the price, and returns the same transaction.

What must happen: the receipt is a replay "whatever decide says now" (`ReadThenWriteAs`). `Rejected` means that nothing
was applied, and a client never calls a paid payment unpaid (docs/promises.md, 14). The guide asks only that a function
that reads nothing returns the same transaction each time, and this one does.

What happens: the second call ends in `Rejected` (ALREADY_EXISTS), although Alice has paid. So it does in the other order.

Cause: requests under one id may differ only if both have premises. `Session._read_then_write` (Python) and
`Client.tryUntilDecided` (clients/go/optimistic.go) pass ALREADY_EXISTS on for a saved id. A fix: mark every try as one
that may differ, even if it has read nothing.

With CONTROL=1 the function reads the price in both calls.
"""

import subprocess

from scene import CONTROL, Cluster, end, go_program
from tessera import Client, Rejected, RequestId, Transaction

GO = """package main

import (
	"context"
	"fmt"
	"os"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	id := tessera.NewID("acct/alice")
	for _, cache := range os.Args[2:] {
		client, err := tessera.Connect(context.Background(), os.Args[1:2], tessera.Options{})
		if err != nil {
			panic(err)
		}
		receipt, err := client.ReadThenWriteAs(context.Background(), id, func(ctx context.Context, reads *tessera.Reads) (*tessera.Transaction, error) {
			price := int64(5)
			if cache == "cold" {
				entry, err := reads.Get(ctx, "price")
				if err != nil {
					return nil, err
				}
				price, _ = entry.Int()
			}
			return tessera.NewTransaction().Add("acct/alice", -price).Add("acct/shop", price), nil
		})
		fmt.Printf("%v:%T\\n", receipt.Verdict, err)
	}
}
"""
program, cluster = go_program("application", GO), Cluster()
cluster.tessera("put", "price", 5)


def pay(id, cache):
    def decide(reads):
        price = 5 if cache == "warm" else int(reads.get("price"))
        return Transaction().add("acct/alice", -price).add("acct/shop", price)

    with Client(cluster.addresses) as client:
        try:
            return client.read_then_write(decide, id=id).verdict.name
        except Rejected as error:
            return f"Rejected: {error}"


answers = []
for caches in [("cold", "cold")] if CONTROL else [("warm", "cold"), ("cold", "warm")]:
    id = RequestId.new("acct/alice")
    answers.append([pay(id, cache) for cache in caches])
    answers.append(
        subprocess.run(
            [program, cluster.addresses, *caches], capture_output=True, text=True, check=True
        ).stdout.split()
    )
    print(caches, "Python:", answers[-2], "Go:", answers[-1])
all(first.startswith("COMMITTED") for first, _ in answers) or end(2, "a first call did not commit")
rejected = sum("Rejected" in second for _, second in answers)
end(
    int(rejected > 0),
    f"the shop has {cluster.tessera('get', 'acct/shop').strip()} from {len(answers)} payments of 5, and {rejected} of them were called rejected",
)
