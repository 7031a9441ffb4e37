// Load measures this client against a cluster that `tessera dev` runs, and audits the money afterwards.
// It writes to keys under acct/, so give it a cluster of its own.
//
//	go run -C clients/go ./internal/load -addr 127.0.0.1:7401 -rate 50000
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

const opening = 1_000_000_000

var (
	address  = flag.String("addr", "", "a node's client address")
	certs    = flag.String("certs", "", "a folder of certificates")
	accounts = flag.Int("accounts", 100_000, "how many accounts; payees are skewed by Zipf's law")
	callers  = flag.Int("callers", 2048, "how many goroutines call")
	rate     = flag.Int("rate", 0, "calls a second, timed from when each was due; 0 is as fast as answers come")
	length   = flag.Duration("time", 10*time.Second, "for how long")
	work     = flag.String("work", "transfer", "transfer, get, put-1m, get-1m or scan-10k")
)

func account(number int) string { return fmt.Sprintf("acct/%08d", number*(100_000_000 / *accounts)) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	flag.Parse()
	ctx := context.Background()
	client := must(tessera.Connect(ctx, []string{*address}, tessera.Options{Certs: *certs, Timeout: time.Minute}))
	commit := func(transaction *tessera.Transaction) tessera.Receipt {
		receipt := must(client.Transact(ctx, transaction))
		if !receipt.Committed() {
			log.Fatal(receipt.Verdict)
		}
		return receipt
	}
	names, changes := make([]string, *accounts), make([]atomic.Int64, *accounts)
	for number := range names {
		names[number] = account(number)
	}
	for some := range slices.Chunk(names, 500) {
		fill := tessera.NewTransaction()
		for _, name := range some {
			fill.Put(name, fmt.Append(nil, opening))
		}
		commit(fill)
	}
	large, debit, credit := make([]byte, 1<<20), []byte("-1 payment"), []byte("+1 payment")
	commit(tessera.NewTransaction().Put("acct/large", large))

	one := map[string]func(*rand.Zipf){
		"get":      func(*rand.Zipf) { commit(tessera.NewTransaction().Get(names[rand.N(len(names))])) },
		"put-1m":   func(*rand.Zipf) { commit(tessera.NewTransaction().Put("acct/large", large)) },
		"get-1m":   func(*rand.Zipf) { commit(tessera.NewTransaction().Get("acct/large")) },
		"scan-10k": func(*rand.Zipf) { commit(tessera.NewTransaction().Scan(tessera.Scan{Limit: 10_000})) },
		"transfer": func(skew *rand.Zipf) {
			payer, payee := rand.N(len(names)), int(skew.Uint64()*7919)%len(names)
			id := tessera.NewLedgerID(names[payer] + "/ledger/")
			commit(tessera.NewTransaction().WithID(id).IfAtLeast(names[payer], 1).
				AddQuietly(names[payer], -1).Put(id.HomeKey, debit).
				AddQuietly(names[payee], 1).Put(id.Row(names[payee]+"/ledger/", 1), credit))
			changes[payer].Add(-1)
			changes[payee].Add(1)
		},
	}[*work]
	if one == nil {
		log.Fatalf("there is no work %q", *work)
	}
	measure(one)

	for first := 0; first < len(names); first += 500 {
		read := tessera.NewTransaction()
		for _, name := range names[first:min(first+500, len(names))] {
			read.Get(name)
		}
		receipt := commit(read)
		for i := range receipt.Results {
			if has, should := must(receipt.Entry(i).Int()), opening+changes[first+i].Load(); has != should {
				log.Fatalf("%s has %d, and should have %d", names[first+i], has, should)
			}
		}
	}
	fmt.Println("every balance matches its receipts")
}

func measure(one func(*rand.Zipf)) {
	var all sync.WaitGroup
	waitsOf := make([][]time.Duration, *callers)
	began, cpuBefore := time.Now(), cpuTime()
	for caller := range *callers {
		all.Go(func() {
			skew := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 2, uint64(*accounts-1))
			for turn := caller; ; turn += *callers {
				due := time.Now()
				if *rate > 0 {
					due = began.Add(time.Duration(turn) * time.Second / time.Duration(*rate))
				}
				if due.Sub(began) > *length {
					return
				}
				time.Sleep(time.Until(due))
				one(skew)
				waitsOf[caller] = append(waitsOf[caller], time.Since(due))
			}
		})
	}
	all.Wait()
	took, cpu, waits := time.Since(began), cpuTime()-cpuBefore, slices.Concat(waitsOf...)
	slices.Sort(waits)
	fmt.Printf("%s: %.0f a second, p50 %v, p99 %v, %v of this process's CPU each\n", *work,
		float64(len(waits))/took.Seconds(), waits[len(waits)/2].Round(time.Microsecond),
		waits[len(waits)*99/100].Round(time.Microsecond), cpu/time.Duration(len(waits)))
}
