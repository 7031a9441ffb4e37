package tessera

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

const (
	keyBytesMax     = 4096
	requestBytesMax = 2 << 20
	usualScanLimit  = 1000
)

// Transaction holds guards, which must all hold, and operations, which then run in order.
// Each method adds to it and returns it. Keys may hold any bytes. Values are not copied until the
// transaction is run, and it may be run any number of times.
type Transaction struct {
	id         *RequestID
	guards     []*pb.Guard
	operations []*pb.Operation
	// The first key that is written, or else the first that is read.
	home   string
	writes bool
}

// NewTransaction returns an empty transaction.
func NewTransaction() *Transaction { return &Transaction{} }

// WithID sets the id. Without one, a transaction gets a fresh id each time that it is run, at home
// on the first key that it writes. An earlier call may have sent an id that is given here, so a call
// that gets no verdict fails with [UnknownError]. A transaction that only reads takes no id.
func (t *Transaction) WithID(id RequestID) *Transaction {
	t.id = &id
	return t
}

// IfExists requires that the key is there.
func (t *Transaction) IfExists(key string) *Transaction {
	return t.guard(key, &pb.Guard{Test: &pb.Guard_Exists{Exists: true}})
}

// IfAbsent requires that the key is not there.
func (t *Transaction) IfAbsent(key string) *Transaction {
	return t.guard(key, &pb.Guard{Test: &pb.Guard_Exists{Exists: false}})
}

// IfEquals requires that the key has this value.
func (t *Transaction) IfEquals(key string, value []byte) *Transaction {
	return t.guard(key, &pb.Guard{Test: &pb.Guard_Equals{Equals: value}})
}

// IfAtLeast requires an integer that is not below the bound. An absent key counts as 0.
func (t *Transaction) IfAtLeast(key string, bound int64) *Transaction {
	return t.guard(key, &pb.Guard{Test: &pb.Guard_AtLeast{AtLeast: bound}})
}

// IfAtMost requires an integer that is not above the bound. An absent key counts as 0.
func (t *Transaction) IfAtMost(key string, bound int64) *Transaction {
	return t.guard(key, &pb.Guard{Test: &pb.Guard_AtMost{AtMost: bound}})
}

// IfVersion requires that the key still has the version that a read returned. An empty version
// means that it is absent.
func (t *Transaction) IfVersion(key string, version Version) *Transaction {
	return t.guard(key, &pb.Guard{Test: &pb.Guard_Version{Version: []byte(version)}})
}

// IfBefore requires that the transaction's timestamp, which comes from the nodes' clocks, is earlier
// than this millisecond. A transaction in doubt may still commit long afterwards: only its outcome
// shows that it never will.
func (t *Transaction) IfBefore(moment time.Time) *Transaction {
	return t.guard("", &pb.Guard{Test: &pb.Guard_BeforeUnixMs{BeforeUnixMs: uint64(max(0, moment.UnixMilli()))}})
}

// Premise is the test of [Transaction.IfVersion], for a key from which the rest was worked out. If it
// fails, the call's error wraps [ErrStale] and the id gets no outcome, so another try may use it.
// [Client.ReadThenWrite] does all of this.
func (t *Transaction) Premise(key string, version Version) *Transaction {
	return t.guard(key, &pb.Guard{Test: &pb.Guard_Premise{Premise: []byte(version)}})
}

// Get reads a key.
func (t *Transaction) Get(key string) *Transaction {
	return t.read(key, &pb.Operation{Kind: &pb.Operation_Get{Get: &pb.Get{Key: []byte(key)}}})
}

// Scan reads one page of a span.
func (t *Transaction) Scan(scan Scan) *Transaction {
	if scan.Limit == 0 {
		scan.Limit = usualScanLimit
	}
	limit := uint32(min(max(0, scan.Limit), math.MaxInt32))
	span := &pb.Scan{Start: []byte(scan.Start), End: []byte(scan.End), Limit: limit, Reverse: scan.Reverse}
	return t.read(scan.Start, &pb.Operation{Kind: &pb.Operation_Scan{Scan: span}})
}

// Put sets a key's value.
func (t *Transaction) Put(key string, value []byte) *Transaction {
	return t.write(key, &pb.Operation{Kind: &pb.Operation_Put{Put: &pb.Put{Key: []byte(key), Value: value}}})
}

// Delete removes a key.
func (t *Transaction) Delete(key string) *Transaction {
	return t.write(key, &pb.Operation{Kind: &pb.Operation_Delete{Delete: &pb.Delete{Key: []byte(key)}}})
}

// Add adds to an integer, and reads the sum. An absent key counts as 0.
func (t *Transaction) Add(key string, delta int64) *Transaction {
	return t.write(key, &pb.Operation{Kind: &pb.Operation_Add{Add: &pb.Add{Key: []byte(key), Delta: delta}}})
}

// AddQuietly adds without reading the sum, and so need not wait for other quiet adds to the key.
func (t *Transaction) AddQuietly(key string, delta int64) *Transaction {
	add := &pb.Add{Key: []byte(key), Delta: delta, Quiet: true}
	return t.write(key, &pb.Operation{Kind: &pb.Operation_Add{Add: add}})
}

// Append adds to the end of a value. An absent key counts as empty.
func (t *Transaction) Append(key string, suffix []byte) *Transaction {
	tail := &pb.Append{Key: []byte(key), Suffix: suffix}
	return t.write(key, &pb.Operation{Kind: &pb.Operation_Append{Append: tail}})
}

// Operations returns how many operations it has so far.
func (t *Transaction) Operations() int { return len(t.operations) }

func (t *Transaction) guard(key string, guard *pb.Guard) *Transaction {
	if t.home == "" && len(t.operations) == 0 {
		t.home = key
	}
	guard.Key = []byte(key)
	t.guards = append(t.guards, guard)
	return t
}

func (t *Transaction) read(key string, operation *pb.Operation) *Transaction {
	if len(t.operations) == 0 {
		t.home = key
	}
	t.operations = append(t.operations, operation)
	return t
}

func (t *Transaction) write(key string, operation *pb.Operation) *Transaction {
	if !t.writes {
		t.home, t.writes = key, true
	}
	t.operations = append(t.operations, operation)
	return t
}

func isPremise(guard *pb.Guard) bool {
	_, is := guard.Test.(*pb.Guard_Premise)
	return is
}

// seal encodes the transaction once, so that every sending is the same request.
func (t *Transaction) seal() (request, error) {
	id := t.id
	if id == nil && t.writes {
		id = new(NewID(t.home))
	} else if id != nil && !t.writes && !slices.ContainsFunc(t.guards, isPremise) {
		return request{}, invalid("a transaction that only reads has no outcome, so give it no id")
	}
	message, home := pb.TransactRequest{Guards: t.guards, Operations: t.operations}, t.home
	if id != nil {
		message.Id, home = id.message(), id.HomeKey
	}
	body, err := proto.Marshal(&message)
	if err != nil {
		return request{}, invalid("%v", err)
	} else if len(body) > requestBytesMax {
		return request{}, invalid("the request has %d bytes, over the limit of %d; split it", len(body), requestBytesMax)
	}
	return request{id: id, inDoubt: t.id != nil, home: home, body: body}, nil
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
