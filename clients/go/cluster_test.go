//go:build cluster

package tessera

// Against a real cluster with TLS, which testing/acceptance/test_go_client.py starts.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
)

func certsOf(holder string) string {
	return filepath.Join(os.Getenv("TESSERA_DEV_DIR"), "certs", holder)
}

func connectWith(t *testing.T, certs string) *Client {
	// Failing over would leave in doubt what these tests want to see rejected.
	client := must(Connect(t.Context(), []string{os.Getenv("TESSERA_ADDR")}, Options{Certs: certs, Timeout: ages, Slow: ages}))
	t.Cleanup(func() { client.Close() })
	return client
}

func balance(t *testing.T, client *Client, key string) int64 {
	return must(must(client.Get(t.Context(), key)).Int())
}

func TestClusterGuardsAndOperations(t *testing.T) {
	ctx, client := t.Context(), connectWith(t, certsOf("admin"))
	first := must(client.Transact(ctx, NewTransaction().Put("g/n", []byte("5")).Add("g/n", 2).AddQuietly("g/n", 3).
		Append("g/\xfe\x00", []byte("a")).Append("g/\xfe\x00", []byte("b")).Put("g/gone", nil).Delete("g/gone").
		Get("g/gone").Scan(Prefix("g/"))))
	expect(t, must(first.Entry(1).Int()), 7)
	expect(t, first.Entry(2), nil)
	expect(t, first.Entry(7), nil)
	expect(t, len(first.Results[8].Entries), 2)
	expect(t, must(client.Get(ctx, "g/n")).Version, first.Version)
	expect(t, time.Since(first.Version.Time()).Abs() < ages, true)

	guarded := func() *Transaction {
		return NewTransaction().IfExists("g/n").IfAbsent("g/gone").IfEquals("g/\xfe\x00", []byte("ab")).
			IfAtLeast("g/n", 10).IfAtMost("g/n", 10).IfVersion("g/n", first.Version).IfVersion("g/gone", "").
			IfBefore(time.Now().Add(time.Hour)).Premise("g/n", first.Version).Add("g/passed", 1)
	}
	for _, failing := range []*Transaction{
		guarded().IfExists("g/gone"), guarded().IfAbsent("g/n"), guarded().IfEquals("g/n", nil),
		guarded().IfAtLeast("g/n", 11), guarded().IfAtMost("g/n", 9), guarded().IfVersion("g/n", ""),
		guarded().IfBefore(time.Now().Add(-time.Hour)), guarded().IfBefore(time.Time{}),
		guarded().IfStampedBefore(time.Now().Add(-time.Hour)),
	} {
		receipt := must(client.Transact(ctx, failing))
		expect(t, fmt.Sprint(receipt.Verdict, " ", receipt.FailedIndex), "GUARD_FAILED 9")
	}
	_, err := client.Transact(ctx, guarded().Premise("g/n", ""))
	expect(t, errors.Is(err, ErrStale), true)
	expect(t, must(client.Transact(ctx, guarded().Add("g/\xfe\x00", 1))).Verdict, OperationFailed)
	expect(t, must(client.Transact(ctx, guarded())).Version > first.Version, true)
	expect(t, balance(t, client, "g/passed"), 1)
	expect(t, kind(client.Transact(ctx, NewTransaction())), "rejected")
	expect(t, kind(client.Get(ctx, "\xff")), "rejected")
}

func TestClusterRunsAnIDAtMostOnce(t *testing.T) {
	ctx, client := t.Context(), connectWith(t, certsOf("admin"))
	id, unsent := NewLedgerID("once/"), NewID("once")
	pay := func(id RequestID, cents int64) (Receipt, error) {
		return client.Transact(ctx, NewTransaction().WithID(id).Add("once", cents))
	}
	_, decided, err := client.Peek(ctx, id)
	expect(t, must(decided, err), false)
	first, again := must(pay(id, 1)), must(pay(id, 1))
	expect(t, again.Replayed, true)
	expect(t, again.Version, first.Version)
	expect(t, must(client.Outcome(ctx, id)).Version, first.Version)
	peeked, decided, err := client.Peek(ctx, id)
	expect(t, must(decided, err) && peeked.Committed(), true)
	_, err = pay(id, 2)
	expect(t, err.(*RejectedError).Code, codes.AlreadyExists)

	expect(t, must(client.Outcome(ctx, unsent)).Verdict, Cancelled)
	expect(t, must(pay(unsent, 1)).Verdict, Cancelled)
	expect(t, balance(t, client, "once"), 1)

	id.UUID[1]--
	expect(t, kind(pay(id, 1)), "unknown for good")
	expect(t, kind(client.Outcome(ctx, id)), "unknown for good")
	expect(t, kind(client.Outcome(ctx, RequestID{})), "rejected")
	expect(t, kind(client.Transact(ctx, NewTransaction().WithID(unsent).Get("once"))), "rejected")
}

func TestClusterPagesCrossRangesInBothDirections(t *testing.T) {
	ctx, client := t.Context(), connectWith(t, certsOf("wallet"))
	var keys []string
	for number := range 50 {
		keys = append(keys, fmt.Sprintf("acct/%08d", number*2_000_000))
		// Together they are more than one answer holds.
		must(0, client.Put(ctx, keys[number], make([]byte, 100_000)))
	}
	for _, limit := range []int{0, 7} {
		for _, reverse := range []bool{false, true} {
			var read []string
			for entry, err := range client.Scan(ctx, Scan{"acct/0", "acct/:", limit, reverse}) {
				read = append(read, must(entry, err).Key)
			}
			if reverse {
				slices.Reverse(read)
			}
			expect(t, strings.Join(read, " "), strings.Join(keys, " "))
		}
	}
}

func TestClusterReadThenWriteLosesNoUpdate(t *testing.T) {
	ctx, client := t.Context(), connectWith(t, certsOf("admin"))
	increment := func(ctx context.Context, reads *Reads) (*Transaction, error) {
		count := must(must(reads.Get(ctx, "count")).Int())
		return NewTransaction().Put("count", fmt.Append(nil, count+1)), nil
	}
	var all sync.WaitGroup
	shared := NewID("count")
	for range 6 {
		all.Go(func() {
			must(client.ReadThenWriteAs(ctx, shared, increment))
			for range 10 {
				must(client.ReadThenWrite(ctx, increment))
			}
		})
	}
	all.Wait()
	expect(t, balance(t, client, "count"), 61)

	own, unsent := errors.New("no"), NewID("count")
	refuse := func(context.Context, *Reads) (*Transaction, error) { return nil, own }
	expect(t, must(client.ReadThenWriteAs(ctx, shared, refuse)).Verdict, Committed)
	_, err := client.ReadThenWriteAs(ctx, unsent, refuse)
	expect(t, err, own)
	expect(t, must(client.ReadThenWriteAs(ctx, unsent, increment)).Verdict, Cancelled)
}

func TestClusterTakesUpANewCertificateOnTheNextConnection(t *testing.T) {
	ctx, folder := t.Context(), filepath.Join(t.TempDir(), "certs")
	must(0, os.Symlink(certsOf("wallet"), folder))
	client := connectWith(t, folder)
	must(0, client.Put(ctx, "acct/z", nil))
	_, err := client.Get(ctx, "other")
	expect(t, err.(*RejectedError).Code, codes.PermissionDenied)

	must(0, errors.Join(os.Remove(folder), os.Symlink(certsOf("admin"), folder)))
	for _, link := range client.cluster.routing.Load().nodes {
		link.mu.Lock()
		if link.connection != nil {
			link.connection.hangUp()
		}
		link.mu.Unlock()
	}
	for began := time.Now(); kind(client.Get(ctx, "other")) != "verdict"; {
		expect(t, time.Since(began) < ages, true)
	}
}

func TestClusterIsNotReachedWithoutACertificateOrUnderAnotherID(t *testing.T) {
	addresses, admin := []string{os.Getenv("TESSERA_ADDR")}, certsOf("admin")
	expect(t, connectWith(t, admin).Cluster(), os.Getenv("TESSERA_CLUSTER"))
	for options, want := range map[Options]string{
		{Timeout: time.Second}: "not applied",
		{Timeout: time.Second, Certs: admin, Cluster: "0000000000000001"}:    "not applied",
		{Timeout: ages, Certs: admin, Cluster: os.Getenv("TESSERA_CLUSTER")}: "verdict",
		{Certs: admin, Cluster: "1"}:                                         "rejected",
		{Certs: t.TempDir()}:                                                 "rejected",
	} {
		expect(t, kind(Connect(t.Context(), addresses, options)), want)
	}
}

func TestClusterCoordinatorsAreThoseOfTheOtherClients(t *testing.T) {
	var addresses []string
	routing := connectWith(t, certsOf("admin")).cluster.routing.Load()
	for _, start := range routing.starts {
		expect(t, slices.Equal(routing.replicasOf(start), routing.replicasOf(start+"\x00")), true)
		for _, link := range routing.replicasOf(start) {
			addresses = append(addresses, link.address)
		}
	}
	expect(t, strings.Join(addresses, " "), os.Getenv("COORDINATORS"))
}
