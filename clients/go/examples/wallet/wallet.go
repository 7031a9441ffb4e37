// A wallet: transfers, holds that expire, statements, and what to do after a timeout.
//
//	tessera dev &
//	go run -C clients/go ./examples/wallet
//
// All of an account's keys begin alike, so they lie together and one read sees them at one moment:
//
//	acct/NAME                the balance that can be spent, in cents
//	acct/NAME/hold/UUID      cents set aside, and until when
//	acct/NAME/ledger/ROW     one change of the balance, and why
//
// The newest rows sort first, next to the balance, so a ledger that outgrows its range sheds only old rows.
// A row is named by the time of its id, but takes effect at its version. Every payment has a deadline that bounds
// how much later that can be, and so a statement can put the rows in order without reading them all.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

const (
	timeout  = 10 * time.Second
	triesMax = 5
	// Statements rely on this bound for all the rows that were ever written, so it may be raised but never lowered.
	latenessMax = 10 * time.Second
)

type wallet struct {
	client *tessera.Client
	// Of a payment's first try.
	timeout time.Duration
}

type hold struct {
	account, key string
	cents        int64
	until        time.Time
}

type payment struct {
	*tessera.Transaction
	id tessera.RequestID
}

func ledger(account string) string { return account + "/ledger/" }

// post never changes a balance without a ledger row of its own.
func (p payment) post(account string, cents int64, memo string) {
	row := p.id.Row(ledger(account), uint16(p.Operations()))
	p.AddQuietly(account, cents).Put(row, fmt.Appendf(nil, "%+d %s", cents, memo))
}

func (w wallet) deposit(ctx context.Context, account string, cents int64) (bool, error) {
	if cents <= 0 {
		return false, errors.New("a deposit must be positive")
	}
	return w.run(ctx, account, func(p payment) { p.post(account, cents, "deposit") })
}

// transfer returns false if the payer has too little.
func (w wallet) transfer(ctx context.Context, payer, payee string, cents int64, memo string) (bool, error) {
	if cents <= 0 || payer == payee {
		return false, errors.New("a transfer pays another a positive amount")
	}
	return w.run(ctx, payer, func(p payment) {
		p.IfAtLeast(payer, cents)
		p.post(payer, -cents, memo)
		p.post(payee, cents, memo)
	})
}

// hold sets money aside, so that nothing else can spend it. It returns nil if there is too little.
func (w wallet) hold(ctx context.Context, account string, cents int64, lasts time.Duration) (*hold, error) {
	if cents <= 0 {
		return nil, errors.New("a hold must be positive")
	}
	h := &hold{account: account, cents: cents, until: time.Now().Add(lasts)}
	done, err := w.run(ctx, account, func(p payment) {
		h.key = fmt.Sprintf("%s/hold/%x", account, p.id.UUID[:])
		p.IfAtLeast(account, cents)
		p.post(account, -cents, "hold")
		p.Put(h.key, fmt.Appendf(nil, "%d %d", cents, h.until.UnixMilli()))
	})
	if !done {
		return nil, err
	}
	return h, nil
}

// capture pays out of a hold and gives the rest back. It returns false if it has expired, or has been paid.
func (w wallet) capture(ctx context.Context, h *hold, payee string, cents int64) (bool, error) {
	if cents < 0 || cents > h.cents || payee == h.account {
		return false, errors.New("a capture pays another, out of its hold")
	}
	return w.run(ctx, h.account, func(p payment) {
		p.IfBefore(h.until).IfExists(h.key).Delete(h.key)
		p.post(payee, cents, "capture")
		p.post(h.account, h.cents-cents, "rest of hold")
	})
}

// release gives all of a hold back. It returns false if it is gone.
func (w wallet) release(ctx context.Context, h *hold) (bool, error) {
	return w.run(ctx, h.account, func(p payment) {
		p.IfExists(h.key).Delete(h.key)
		p.post(h.account, h.cents, "release")
	})
}

// sweep releases the holds that have expired.
func (w wallet) sweep(ctx context.Context, account string) error {
	for entry, err := range w.client.Scan(ctx, tessera.Prefix(account+"/hold/")) {
		if err != nil {
			return err
		}
		var cents, untilMs int64
		if _, err := fmt.Sscan(string(entry.Value), &cents, &untilMs); err != nil {
			return err
		}
		if until := time.UnixMilli(untilMs); time.Now().After(until) {
			if _, err := w.release(ctx, &hold{account, entry.Key, cents, until}); err != nil {
				return err
			}
		}
	}
	return nil
}

// statement returns the balance and the latest rows that led to it, newest first.
func (w wallet) statement(ctx context.Context, account string, count int) (int64, []tessera.Entry, error) {
	balance, err := w.client.Get(ctx, account)
	if balance == nil {
		return 0, nil, err
	}
	newestFirst := func(a, b tessera.Entry) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(b.Key, a.Key))
	}
	var rows []tessera.Entry
	for row, err := range w.client.Scan(ctx, tessera.Prefix(ledger(account))) {
		if err != nil {
			return 0, nil, err
		}
		complement, err := strconv.ParseInt(strings.TrimPrefix(row.Key, ledger(account))[:12], 16, 64)
		if err != nil {
			return 0, nil, err
		}
		// Neither this row nor any unread one can be newer than that.
		newest := time.UnixMilli(complement ^ 0xFFFF_FFFF_FFFF).Add(latenessMax)
		if len(rows) == count && !rows[count-1].Version.Time().Before(newest) {
			break
		}
		// The balance has the greatest version of the rows that it counts. Others came while the pages were read.
		if row.Version <= balance.Version {
			place, _ := slices.BinarySearchFunc(rows, row, newestFirst)
			rows = slices.Insert(rows, place, row)[:min(count, len(rows)+1)]
		}
	}
	cents, err := balance.Int()
	return cents, rows, err
}

// run applies a payment exactly once, and returns false if it is declined.
// A new id is taken only when the last one is known to have applied nothing.
func (w wallet) run(ctx context.Context, payer string, build func(payment)) (bool, error) {
	for tries, wait := 0, w.timeout; tries < triesMax; tries, wait = tries+1, timeout {
		// A service saves the id with its order here, and after a crash calls settle with it.
		id := tessera.NewLedgerID(ledger(payer))
		p := payment{tessera.NewTransaction().WithID(id).IfStampedBefore(id.Time().Add(latenessMax)), id}
		build(p)
		bounded, cancel := context.WithTimeout(ctx, wait)
		receipt, err := w.client.Transact(bounded, p.Transaction)
		cancel()
		outcome := receipt.Outcome
		if _, unknown := errors.AsType[*tessera.UnknownError](err); unknown {
			outcome, err = w.settle(ctx, id)
		}
		wasLate := outcome.Verdict == tessera.GuardFailed && outcome.FailedIndex == 0
		if outcome.Verdict != tessera.Cancelled && !wasLate {
			return outcome.Committed(), err
		}
	}
	return false, errors.New("the cluster did not take the payment; check this machine's clock, or try again later")
}

// settle asks the cluster, since a timeout is not a failure: the payment may have been made.
// If even this fails, the order must stay open until its outcome is known.
func (w wallet) settle(ctx context.Context, id tessera.RequestID) (tessera.Outcome, error) {
	for {
		outcome, err := w.client.Outcome(ctx, id)
		if unknown, is := errors.AsType[*tessera.UnknownError](err); !is || unknown.Lasting || ctx.Err() != nil {
			return outcome, err
		}
		time.Sleep(time.Second)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, addresses := context.Background(), cmp.Or(os.Getenv("TESSERA_ADDR"), "127.0.0.1:7401")
	client := must(tessera.Connect(ctx, []string{addresses}, tessera.Options{Certs: os.Getenv("TESSERA_CERTS")}))
	defer client.Close()
	w, run := wallet{client, timeout}, rand.Text()[:8]
	alice, bob := "acct/alice-"+run, "acct/bob-"+run
	say := func(what string, done bool) {
		fmt.Printf("%s: %s\n", what, map[bool]string{true: "done", false: "declined"}[done])
	}

	say("deposit 10000", must(w.deposit(ctx, alice, 10_000)))
	say("transfer 2500", must(w.transfer(ctx, alice, bob, 2500, "rent")))
	held := must(w.hold(ctx, alice, 6000, time.Minute))
	say("hold 6000", held != nil)
	say("transfer 2000", must(w.transfer(ctx, alice, bob, 2000, "books")))
	if held != nil {
		say("capture 4500", must(w.capture(ctx, held, bob, 4500)))
		say("capture again", must(w.capture(ctx, held, bob, 4500)))
	}
	if brief := must(w.hold(ctx, alice, 700, 0)); brief != nil {
		say("capture after the hold expired", must(w.capture(ctx, brief, bob, 700)))
	}
	must(0, w.sweep(ctx, alice))
	hasty := wallet{client, 200 * time.Microsecond}
	say("transfer 300, through a timeout", must(hasty.transfer(ctx, alice, bob, 300, "coffee")))

	for _, name := range []string{"alice", "bob"} {
		balance, rows, err := w.statement(ctx, "acct/"+name+"-"+run, 20)
		fmt.Println(name, "has", must(balance, err))
		for _, row := range rows {
			fmt.Printf("  %s\n", row.Value)
		}
	}
}
