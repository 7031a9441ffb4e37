#!/usr/bin/env python3
"""A Go application builds the common half of its payments once: the guard and the debit. For each payee it copies that
value, `payment := *debit`, and adds the credit. Then it sends the payments, one after another. There is no fault.

What must happen: each payment credits its own payee, or the client refuses a copied value, as `strings.Builder` does.
The documents say that methods change a transaction in place. None forbids a copy, and there is no `Clone`
(docs/promises.md, 1: what was answered COMMITTED is what was applied).

What happens: all payments are answered COMMITTED, and the last payee gets all the money.

Cause: `NewTransaction` (clients/go/transaction.go) gives `steps` 320 bytes of room, and every copy appends into the same
room. Keys of one length make the result well formed. A fix: keep a pointer to itself in the struct, and clone `steps`
in `guard` and `operation` if it points elsewhere.

CONTROL=1 builds each payment from the start.
"""

import subprocess

from scene import CONTROL, Cluster, end, go_program

APPLICATION = """package main

import (
	"context"
	"fmt"
	"os"

	tessera "tessera.example/tessera.git/clients/go"
)

func debit() *tessera.Transaction {
	return tessera.NewTransaction().IfAtLeast("acct/firm", 100).Add("acct/firm", -100)
}

func main() {
	client, err := tessera.Connect(context.Background(), os.Args[1:2], tessera.Options{})
	if err != nil {
		panic(err)
	}
	fmt.Println("connected")
	common, payees := debit(), os.Args[3:]
	var payments []*tessera.Transaction
	for _, payee := range payees {
		if os.Args[2] == "fresh" {
			payments = append(payments, debit().Add(payee, 100))
		} else {
			payment := *common
			payments = append(payments, payment.Add(payee, 100))
		}
	}
	for i, payment := range payments {
		receipt, err := client.Transact(context.Background(), payment)
		fmt.Println(payees[i], receipt.Verdict, err)
	}
}
"""
PAYEES = ["acct/0001", "acct/0002", "acct/0003"]
program, cluster = go_program("application", APPLICATION), Cluster()
cluster.tessera("put", "acct/firm", 1000)
for payee in PAYEES:
    cluster.tessera("put", payee, 0)
ran = subprocess.run(
    [program, cluster.addresses, "fresh" if CONTROL else "copies", *PAYEES],
    capture_output=True,
    text=True,
    timeout=60,
)
print(ran.stdout + ran.stderr[:400], end="")
"connected" in ran.stdout or end(2, "the application did not connect")
told = {payee: 100 * (f"{payee} COMMITTED" in ran.stdout) for payee in PAYEES}
balances = {payee: int(cluster.tessera("get", payee)) for payee in PAYEES}
end(int(balances != told), f"by the receipts the payees have {told}, and in the store {balances}")
