package tessera

import (
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

// Verdict is final. With any but [Committed] nothing was applied, and nothing will be under that id.
// The zero value, which comes with an error, is no verdict.
type Verdict int32

const (
	// Committed means that the transaction was applied in full, and is durable.
	Committed = Verdict(pb.Verdict_VERDICT_COMMITTED)
	// GuardFailed means that a guard did not hold.
	GuardFailed = Verdict(pb.Verdict_VERDICT_GUARD_FAILED)
	// OperationFailed means that an add met no integer or would overflow, or that too much was read.
	OperationFailed = Verdict(pb.Verdict_VERDICT_OPERATION_FAILED)
	// Cancelled means that [Client.Outcome] was asked before the transaction ran.
	Cancelled = Verdict(pb.Verdict_VERDICT_CANCELLED)
)

func (v Verdict) String() string { return strings.TrimPrefix(pb.Verdict(v).String(), "VERDICT_") }

// Version is a transaction's place in the serial order. It holds bytes, and < compares two.
type Version string

// Time returns the transaction's timestamp, or the zero time for an empty version.
func (v Version) Time() time.Time {
	if len(v) < 8 {
		return time.Time{}
	}
	return time.Unix(0, int64(binary.BigEndian.Uint64([]byte(v[:8]))))
}

// Entry is a key with its value.
type Entry struct {
	Key   string
	Value []byte
	// Version is the greatest of the transactions that wrote the key.
	Version Version
	// Expires is when the row goes. It is zero if the row is kept for good.
	Expires time.Time
}

func entryOf(told *pb.Entry) Entry {
	return Entry{string(told.Key), told.Value, Version(told.Version), expiry(told.ExpiresUnixMs)}
}

func expiry(unixMs uint64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(unixMs))
}

// Int returns the value as an integer. A nil entry counts as 0, as an absent key does.
func (e *Entry) Int() (int64, error) {
	if e == nil {
		return 0, nil
	}
	return strconv.ParseInt(string(e.Value), 10, 64)
}

// Outcome is what became of a transaction.
type Outcome struct {
	Verdict Verdict
	// FailedIndex says which guard, or which operation, failed first.
	FailedIndex int
	// Epoch is that of the map under which the transaction ran.
	Epoch uint64
	// Version is empty unless the transaction wrote and committed.
	Version Version
}

// Committed reports whether the transaction was applied.
func (o Outcome) Committed() bool { return o.Verdict == Committed }

// Result is what one operation read.
type Result struct {
	Entries []Entry
	// More is set if a scan's span has further keys.
	More bool
}

// Receipt is the answer to a transaction that got a verdict.
type Receipt struct {
	Outcome
	// ID is zero if the transaction only reads.
	ID RequestID
	// Replayed is set if an earlier sending under this id had run it, so that there are no results.
	// That sending may be the client's own. A transaction that only reads is never replayed.
	Replayed bool
	// Results has one element for each operation, if it committed and was not replayed.
	Results []Result
}

// Entry returns what the get or the add at this index read, or nil. It is also nil if there are no results.
func (r Receipt) Entry(operation int) *Entry {
	if operation >= len(r.Results) || len(r.Results[operation].Entries) == 0 {
		return nil
	}
	return &r.Results[operation].Entries[0]
}

// readOutcome also reports whether the verdict is final, and known to this client.
func readOutcome(told *pb.Outcome) (Outcome, bool) {
	switch verdict := Verdict(told.GetVerdict()); verdict {
	case Committed, GuardFailed, OperationFailed, Cancelled:
		return Outcome{verdict, int(told.FailedIndex), told.Epoch, Version(told.Version)}, true
	}
	return Outcome{}, false
}

func readReceipt(id *RequestID, response *pb.TransactResponse) (Receipt, error) {
	outcome, known := readOutcome(response.GetOutcome())
	if !known && id != nil {
		return Receipt{}, &UnknownError{*id, errStrange, true}
	} else if !known {
		return Receipt{}, &NotAppliedError{errStrange}
	}
	receipt := Receipt{Outcome: outcome, Replayed: response.Replayed, Results: make([]Result, len(response.Results))}
	if id != nil {
		receipt.ID = *id
	}
	for i, result := range response.Results {
		entries := make([]Entry, len(result.Entries))
		for j, entry := range result.Entries {
			entries[j] = entryOf(entry)
		}
		receipt.Results[i] = Result{entries, result.More}
	}
	return receipt, nil
}
