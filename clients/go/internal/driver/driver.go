// Driver lets the clients' conformance suite run this client.
// testing/acceptance/conformance/drivers.py describes the lines.
package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	tessera "tessera.example/tessera.git/clients/go"
)

func run(client *tessera.Client, verb, payer, payee, counter, saved string) (tessera.Outcome, error) {
	transfer := func() *tessera.Transaction {
		return tessera.NewTransaction().IfAtLeast(payer, 1).AddQuietly(payer, -1).AddQuietly(payee, 1)
	}
	payment := transfer().Append(counter, []byte("x"))
	switch verb {
	case "pay-in-time":
		payment.IfBefore(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	case "pay-from-copy":
		common := transfer()
		first, second := *common, *common
		payment = first.Append(counter, []byte("x"))
		second.Append(counter, []byte("y"))
	}
	decide := func(ctx context.Context, reads *tessera.Reads) (decided *tessera.Transaction, err error) {
		read := func(key string) string {
			entry, failure := reads.Get(ctx, key)
			err = cmp.Or(err, failure)
			return string(cmp.Or(entry, &tessera.Entry{}).Value)
		}
		verb, browses := strings.CutPrefix(verb, "browse-")
		if browses {
			count, _ := strconv.Atoi(read(counter))
			for number := range count {
				read(counter + strconv.Itoa(number))
			}
		}
		switch decided = payment; verb {
		case "read-then-pay":
			decided = transfer().Put(counter, []byte(read(counter)+"x"))
		case "open-or-look":
			if decided = tessera.NewTransaction().Get(payer); read(counter) == "" {
				decided.Put(counter, []byte("x"))
			}
		case "look-if-open":
			read(payee)
			decided = tessera.NewTransaction().IfExists(counter).Get(payer)
		case "pay-if-equal":
			if read(payer) != read(payee) {
				err = cmp.Or(err, errors.New("they differ"))
			}
		case "pay-or-crash":
			if read(payer) != read(payee) {
				panic("they differ")
			}
		}
		return decided, err
	}
	parsed, err := uuid.Parse(saved)
	ctx, id, isSaved := context.Background(), tessera.RequestID{HomeKey: payer, UUID: parsed}, err == nil
	isPlain := verb == "pay" || verb == "pay-in-time" || verb == "pay-from-copy"
	var receipt tessera.Receipt
	switch {
	case verb == "keep":
		began := time.Now()
		receipt, err = client.Transact(ctx, tessera.NewTransaction().PutFor(counter, []byte("x"), time.Hour).Get(counter))
		if lasts := cmp.Or(receipt.Entry(1), &tessera.Entry{}).Expires.Sub(began); lasts < time.Hour || lasts > 2*time.Hour {
			err = cmp.Or(err, errors.New("wrong expiry"))
		}
	case verb == "outcome":
		return client.Outcome(ctx, id)
	case isPlain && isSaved:
		receipt, err = client.Transact(ctx, payment.WithID(id))
	case isPlain:
		receipt, err = client.Transact(ctx, payment)
	case isSaved:
		receipt, err = client.ReadThenWriteAs(ctx, id, decide)
	default:
		receipt, err = client.ReadThenWrite(ctx, decide)
	}
	if strings.Contains(verb, "look") && receipt.Entry(0) == nil {
		err = cmp.Or(err, errors.New("no results"))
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

func answer(client *tessera.Client, words []string) string {
	if !strings.HasPrefix(words[0], "snapshot-") {
		return describe(run(client, words[0], words[1], words[2], words[3], words[4]))
	}
	line, err := useSnapshot(client, words[0], words[1], words[2], words[3], words[4])
	if err != nil {
		return describe(tessera.Outcome{}, err)
	}
	return line
}

func connect(addresses string, timeout time.Duration) *tessera.Client {
	options := tessera.Options{Timeout: timeout, Certs: os.Getenv("TESSERA_CERTS"), Region: os.Getenv("TESSERA_REGION")}
	for {
		client, err := tessera.Connect(context.Background(), []string{addresses}, options)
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
		go func() { fmt.Println(words[0], answer(client, words[1:])) }()
	}
}
