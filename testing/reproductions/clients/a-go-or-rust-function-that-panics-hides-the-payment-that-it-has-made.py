#!/usr/bin/env python3
"""A service captures a hold with `read_then_write` under a saved id. Its function reads the hold, pays its amount and
deletes it. The capture commits, and the service repeats the call, as it would after a crash. The hold is gone now, so the
function fails on an absent value: with a `TypeError` in Python, a nil pointer in Go, and an `unwrap` in Rust.

What must happen: "If anything has run under the id, the receipt is a replay of that, whatever your function does now"
(docs/guide.md, After a timeout), and Rust and Go have the same calls as Python.

What happens: Python gets the replay. Go and Rust pass the panic on, so the service dies at each start, or takes a paid
capture for a failed one.

Cause: since 6dcf1264 a panic counts as a failure of the function, but only for confirming its reads. `decideOn`
(optimistic.go) and the `Err(panic)` arm of `try_once` (optimistic.rs) never call `settle`. They also pass a panic on if the
confirmation gets no answer. A fix: treat it as any other failure, and resume it where that would be returned.

With CONTROL=1 the Go and Rust functions return an error in place of the panic.
"""

import subprocess

from scene import CONTROL, Cluster, end, go_program, rust_program
from tessera import Client, RequestId, Transaction

GO = """package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	client, _ := tessera.Connect(context.Background(), os.Args[1:2], tessera.Options{})
	id := tessera.NewID("hold")
	for range 2 {
		receipt, _ := client.ReadThenWriteAs(context.Background(), id, func(ctx context.Context, reads *tessera.Reads) (*tessera.Transaction, error) {
			hold, err := reads.Get(ctx, "hold")
			if err != nil {
				return nil, err
			} else if hold == nil && os.Args[2] == "careful" {
				return nil, errors.New("there is no hold")
			}
			cents, err := strconv.ParseInt(string(hold.Value), 10, 64)
			return tessera.NewTransaction().Delete("hold").Add("shop", cents), err
		})
		fmt.Println(receipt.Committed())
	}
}
"""
RUST = """use tessera_client::{Client, Error, RequestId, Transaction};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words: &Vec<_> = &std::env::args().collect();
    let (client, id) = (Client::connect([&words[1]]).await.unwrap(), RequestId::new("hold"));
    for _ in 0..2 {
        let receipt = client.read_then_write_as(id.clone(), |reads| async move {
            let hold = reads.get("hold").await?;
            if hold.is_none() && words[2] == "careful" {
                return Err(Error::Rejected { code: 3.into(), message: "there is no hold".into() });
            }
            let cents = str::from_utf8(&hold.unwrap()).unwrap().parse().unwrap();
            Ok(Transaction::new().delete("hold").add("shop", cents))
        });
        println!("{}", receipt.await.is_ok_and(|receipt| receipt.is_committed()));
    }
}
"""
programs = {"Go": go_program("application", GO), "Rust": rust_program("application", RUST)}
cluster = Cluster()
client, id, answers = Client(cluster.addresses), RequestId.new("hold"), {}


def capture(reads):
    return Transaction().delete("hold").add("shop", int(reads.get("hold")))


client.put("hold", "30")
answers["Python"] = [str(client.read_then_write(capture, id=id).committed).lower() for _ in range(2)]
for name, program in programs.items():
    client.put("hold", "30")
    words = [program, cluster.addresses, "careful" if CONTROL else "careless"]
    ended = subprocess.run(words, capture_output=True, text=True)
    answers[name] = ended.stdout.split()
    print(name, "ended with", ended.returncode, *ended.stderr.strip().splitlines()[:1])
print(answers)
client.get("shop").value == b"90" or end(2, "a capture did not commit")
failed = [name for name, told in answers.items() if told != ["true", "true"]]
end(int(bool(failed)), f"the repeated call got no replay in {failed}")
