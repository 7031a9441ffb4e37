package tessera

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

const (
	keyBytesMax     = 4096
	requestBytesMax = 2 << 20
	usualScanLimit  = 1000
	usualStepsBytes = 344
)

// Transaction holds guards, which must all hold, and operations, which then run in order.
// Each method adds to it and returns it. Keys may hold any bytes. Values are copied at once.
// A transaction may be run any number of times. A copy of it, as in payment := *debit, goes its own way.
type Transaction struct {
	id *RequestID
	// A TransactRequest without its id. The numbers in the methods are those of the contract's fields.
	steps      []byte
	operations int
	// Copies share the room behind the steps. This is how many steps it holds, and how many are this copy's.
	held  *atomic.Int64
	count int64
	// The first key that is written, or else the first that is read.
	home                      string
	reads, writes, hasPremise bool
	// The least and the greatest key that is written.
	written [2]string
}

// NewTransaction returns an empty transaction.
func NewTransaction() *Transaction {
	room := new(struct {
		held  atomic.Int64
		bytes [usualStepsBytes]byte
	})
	return &Transaction{steps: room.bytes[:0], held: &room.held}
}

// WithID sets the id. Without one, a transaction gets a fresh id each time that it is run, at home
// on the first key that it writes. An earlier call may have sent an id that is given here, so a call
// that gets no verdict fails with [UnknownError]. A transaction that only reads takes no id.
func (t *Transaction) WithID(id RequestID) *Transaction {
	t.id = &id
	return t
}

// IfExists requires that the key is there.
func (t *Transaction) IfExists(key string) *Transaction {
	return t.guard(key, integer(2, 1))
}

// IfAbsent requires that the key is not there.
func (t *Transaction) IfAbsent(key string) *Transaction {
	return t.guard(key, integer(2, 0))
}

// IfEquals requires that the key has this value.
func (t *Transaction) IfEquals(key string, value []byte) *Transaction {
	return t.guard(key, data(3, value))
}

// IfAtLeast requires an integer that is not below the bound. An absent key counts as 0.
func (t *Transaction) IfAtLeast(key string, bound int64) *Transaction {
	return t.guard(key, signed(4, bound))
}

// IfAtMost requires an integer that is not above the bound. An absent key counts as 0.
func (t *Transaction) IfAtMost(key string, bound int64) *Transaction {
	return t.guard(key, signed(5, bound))
}

// IfVersion requires that the key still has the version that a read returned. An empty version
// means that it is absent.
func (t *Transaction) IfVersion(key string, version Version) *Transaction {
	return t.guard(key, data(6, []byte(version)))
}

// IfBefore requires that the transaction's timestamp, which comes from the nodes' clocks, is earlier
// than this millisecond. A transaction in doubt may still commit long afterwards: only its outcome
// shows that it never will.
func (t *Transaction) IfBefore(moment time.Time) *Transaction {
	return t.guard("", integer(8, uint64(max(0, moment.UnixMilli()))))
}

// IfStampedBefore is [Transaction.IfBefore] without its round trip to other clocks. A node whose clock
// is behind can thus commit a late request, under a timestamp that is early enough. That suits a
// ledger's rows, but not a hold that expires.
func (t *Transaction) IfStampedBefore(moment time.Time) *Transaction {
	return t.guard("", integer(9, uint64(max(0, moment.UnixMilli()))))
}

// Premise is the test of [Transaction.IfVersion], for a key from which the rest was worked out. If it
// fails, the call's error wraps [ErrStale] and the id gets no outcome, so another try may use it.
// [Client.ReadThenWrite] does all of this.
func (t *Transaction) Premise(key string, version Version) *Transaction {
	t.hasPremise = true
	return t.guard(key, data(7, []byte(version)))
}

// Get reads a key.
func (t *Transaction) Get(key string) *Transaction {
	t.reads = true
	return t.operation(1, key)
}

// Scan reads one page of a span.
func (t *Transaction) Scan(scan Scan) *Transaction {
	limit, reverse := min(max(0, cmp.Or(scan.Limit, usualScanLimit)), math.MaxInt32), protowire.EncodeBool(scan.Reverse)
	t.reads = true
	return t.operation(2, scan.Start, data(2, []byte(scan.End)), integer(3, uint64(limit)), integer(4, reverse))
}

// Put sets a key's value.
func (t *Transaction) Put(key string, value []byte) *Transaction {
	return t.write(3, key, data(2, value))
}

// PutFor is a put whose row goes by itself, a little after keepFor. Until then an add or an append to it
// fails, and a plain put keeps it for good.
func (t *Transaction) PutFor(key string, value []byte, keepFor time.Duration) *Transaction {
	ms := (uint64(max(0, keepFor)) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
	return t.write(7, key, data(2, value), integer(3, ms))
}

// Delete removes a key.
func (t *Transaction) Delete(key string) *Transaction {
	return t.write(4, key)
}

// Add adds to an integer, and reads the sum. An absent key counts as 0.
func (t *Transaction) Add(key string, delta int64) *Transaction {
	return t.write(5, key, signed(2, delta))
}

// AddQuietly adds without reading the sum, and so need not wait for other quiet adds to the key.
func (t *Transaction) AddQuietly(key string, delta int64) *Transaction {
	return t.write(5, key, signed(2, delta), integer(3, 1))
}

// Append adds to the end of a value. An absent key counts as empty.
func (t *Transaction) Append(key string, suffix []byte) *Transaction {
	return t.write(6, key, data(2, suffix))
}

// Operations returns how many operations it has so far.
func (t *Transaction) Operations() int { return t.operations }

func (t *Transaction) guard(key string, test field) *Transaction {
	if t.home == "" && t.operations == 0 {
		t.home = key
	}
	t.steps = appendKeyed(t.claim(), guardsField, key, test)
	return t
}

func (t *Transaction) write(kind protowire.Number, key string, rest ...field) *Transaction {
	if !t.writes {
		t.home, t.writes, t.written = key, true, [2]string{key, key}
	}
	t.written = [2]string{min(t.written[0], key), max(t.written[1], key)}
	return t.operation(kind, key, rest...)
}

func (t *Transaction) operation(kind protowire.Number, key string, rest ...field) *Transaction {
	if t.operations++; t.operations == 1 {
		t.home = key
	}
	size := protowire.SizeTag(kind) + protowire.SizeBytes(sizeKeyed(key, rest))
	t.steps = appendKeyed(appendHead(t.claim(), operationsField, size), kind, key, rest...)
	return t
}

// claim returns the steps, with the right to append one. Only the first copy to ask may do so in place.
func (t *Transaction) claim() []byte {
	if t.count++; t.held != nil && t.held.CompareAndSwap(t.count-1, t.count) {
		return t.steps
	}
	t.held = new(atomic.Int64)
	t.held.Store(t.count)
	return slices.Clip(t.steps)
}

// seal makes the bytes that every sending of one call carries.
func (t *Transaction) seal() (request, error) {
	sealed := request{id: t.id, inDoubt: t.id != nil, home: t.home, written: t.written, body: t.steps, reads: t.reads}
	if t.id == nil && t.writes {
		sealed.id = new(NewID(t.home))
	} else if t.id != nil && !t.writes && !t.hasPremise {
		return request{}, invalid("a transaction that only reads has no outcome, so give it no id")
	}
	if id := sealed.id; id != nil {
		room := make([]byte, 0, 32+len(id.HomeKey)+len(t.steps))
		sealed.home, sealed.body = id.HomeKey, append(appendKeyed(room, idField, id.HomeKey, data(2, id.UUID[:])), t.steps...)
	}
	if size := len(sealed.body); size > requestBytesMax {
		return request{}, invalid("the request has %d bytes, over the limit of %d; split it", size, requestBytesMax)
	}
	return sealed, nil
}

func (id *RequestID) message() *pb.RequestId {
	return &pb.RequestId{HomeKey: []byte(id.HomeKey), Uuid: id.UUID[:]}
}

// Scan is the keys from Start up to, but not including, End. An empty bound is open.
type Scan struct {
	Start, End string
	// Limit is the most entries in one answer, up to 10,000. Zero means 1,000.
	Limit   int
	Reverse bool
}

// Prefix returns a scan of the keys that begin so.
func Prefix(prefix string) Scan {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xFF {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Scan{Start: prefix, End: string(end)}
}

// Beyond returns what is left once everything as far as this key has been read.
func (s Scan) Beyond(key string) Scan {
	if s.Reverse {
		s.End = key
	} else {
		s.Start = key + "\x00"
	}
	return s
}
