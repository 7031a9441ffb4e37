#!/usr/bin/env python3
"""An application follows a pointer with `read_then_write`: it reads a customer's account number, and returns a transaction
that only reads that account. If the customer has none, it opens one. It gives no id. Another process opens the account
first, so the first try, which writes, is stale. The second only reads, and the connection breaks before its answer.

What must happen: "a transaction that only reads is never replayed", and always has its results (clients/go/receipt.go;
docs/promises.md, 14).

What happens: the receipt is COMMITTED and replayed, with no results. In Go, `receipt.Entry(0).Int()` gives a balance of
0 and no error for an account that has always had 500. In Python the results are empty.

Cause: `Client.tryUntilDecided` (clients/go/optimistic.go) and `Session._read_then_write` keep the first try's id for
all later ones, even if that try is known to have ended and the next only reads. The resend is then a replay. A fix: drop
an id that is not in doubt when a try only reads.

CONTROL=1 loses no answer.
"""

import sys
import time

from scene import CONTROL, Cluster, Proxy, end, go_program, spawn

GO = """package main

import (
	"context"
	"fmt"
	"os"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	client, err := tessera.Connect(context.Background(), os.Args[1:2], tessera.Options{})
	if err != nil {
		panic(err)
	}
	receipt, err := client.ReadThenWrite(context.Background(), func(ctx context.Context, reads *tessera.Reads) (*tessera.Transaction, error) {
		account, err := reads.Get(ctx, os.Args[2])
		fmt.Println("has read")
		fmt.Scanln()
		if account == nil {
			return tessera.NewTransaction().Add("acct/new", 0).Put(os.Args[2], []byte("acct/new")), err
		}
		return tessera.NewTransaction().Get(string(account.Value)), nil
	})
	if err != nil {
		panic(err)
	}
	balance, err := receipt.Entry(0).Int()
	fmt.Println(receipt.Verdict, "replayed", receipt.Replayed, "balance", balance, "error", err)
}
"""
PYTHON = """
import sys
from tessera import Client, Transaction

def decide(reads):
    account = reads.get(sys.argv[2])
    print("has read", flush=True)
    sys.stdin.readline()
    return Transaction().get(account) if account else Transaction().add("acct/new", 0).put(sys.argv[2], "acct/new")

receipt = Client(sys.argv[1]).read_then_write(decide)
print(receipt.verdict.name, "replayed", receipt.replayed, "balance", *(entry.value.decode() for it in receipt.results for entry in it.entries), flush=True)
"""
program = go_program("application", GO)
proxies = [Proxy(7700 + number, lambda number=number: 7401 + 10 * number) for number in (1, 2, 3)]
cluster, wrong = Cluster(advertise=lambda number: proxies[number - 1].address), []
cluster.tessera("put", "acct/17", 500)
for name, command in ("Go", [program]), ("Python", [sys.executable, "-c", PYTHON]):
    application = spawn(
        *command,
        ",".join(proxy.address for proxy in proxies),
        f"customer/{name}",
        stdin=-1,
        stdout=-1,
        text=True,
    )
    application.stdout.readline() or end(2, "there was no first try")
    cluster.tessera("put", f"customer/{name}", "acct/17")
    print(file=application.stdin, flush=True)
    application.stdout.readline() == "has read\n" or end(2, "there was no second try")
    for proxy in proxies:
        proxy.holds_answers = not CONTROL
    application.stdin.close()
    time.sleep(0.5)
    for proxy in [] if CONTROL else proxies:
        proxy.reset()
        proxy.holds_answers = False
    told = (application.stdout.read().splitlines() or [""])[-1]
    print(f"{name}: {told}")
    told.startswith("COMMITTED") or end(2, "the call got no verdict")
    wrong += [name] * ("balance 500" not in told)
end(int(bool(wrong)), f"clients whose committed read lacks the balance of 500: {wrong or 'none'}")
