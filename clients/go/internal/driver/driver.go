// Driver lets the clients' conformance suite run this client.
// testing/acceptance/conformance/drivers.py describes the lines.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/google/uuid"
	tessera "tessera.example/tessera.git/clients/go"
)

func run(client *tessera.Client, verb, payer, payee, counter, saved string) (tessera.Outcome, error) {
	transfer := func() *tessera.Transaction {
		return tessera.NewTransaction().IfAtLeast(payer, 1).AddQuietly(payer, -1).AddQuietly(payee, 1)
	}
	decide := func(ctx context.Context, reads *tessera.Reads) (*tessera.Transaction, error) {
		marks, err := reads.Get(ctx, counter)
		if marks == nil {
			marks = &tessera.Entry{}
		}
		return transfer().Put(counter, append(marks.Value, 'x')), err
	}
	parsed, err := uuid.Parse(saved)
	ctx, id, isSaved := context.Background(), tessera.RequestID{HomeKey: payer, UUID: parsed}, err == nil
	var receipt tessera.Receipt
	switch {
	case verb == "outcome":
		return client.Outcome(ctx, id)
	case verb == "pay" && isSaved:
		receipt, err = client.Transact(ctx, transfer().Append(counter, []byte("x")).WithID(id))
	case verb == "pay":
		receipt, err = client.Transact(ctx, transfer().Append(counter, []byte("x")))
	case isSaved:
		receipt, err = client.ReadThenWriteAs(ctx, id, decide)
	default:
		receipt, err = client.ReadThenWrite(ctx, decide)
	}
	return receipt.Outcome, err
}

func describe(outcome tessera.Outcome, err error) string {
	switch err := err.(type) {
	case *tessera.UnknownError:
		return fmt.Sprint("unknown ", err.ID.UUID, " ", err.Cause)
	case *tessera.NotAppliedError:
		return fmt.Sprint("not-applied ", err.Cause)
	case error:
		return fmt.Sprint("rejected ", err)
	}
	if outcome.Verdict == tessera.GuardFailed || outcome.Verdict == tessera.OperationFailed {
		return "declined"
	}
	return strings.ToLower(outcome.Verdict.String())
}

func connect(addresses string, timeout time.Duration) *tessera.Client {
	for {
		client, err := tessera.Connect(context.Background(), []string{addresses}, tessera.Options{Timeout: timeout})
		if err == nil {
			return client
		} else if _, is := errors.AsType[*tessera.NotAppliedError](err); !is {
			log.Fatal(err)
		}
	}
}

func main() {
	timeout, err := time.ParseDuration(os.Args[2] + "ms")
	if err != nil {
		log.Fatal(err)
	}
	if len(os.Args) > 3 {
		follow(os.Args[1], timeout, os.Args[3:])
		return
	}
	client := connect(os.Args[1], timeout)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		go func() { fmt.Println(words[0], describe(run(client, words[1], words[2], words[3], words[4], words[5]))) }()
	}
}
