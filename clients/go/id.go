package tessera

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

// RequestID names a transaction that writes. However often it is sent, it runs at most once.
// Save both fields before sending, to be able to ask for the outcome after a crash.
type RequestID struct {
	// HomeKey is the key beside which the outcome is kept. It is fastest if the transaction writes it.
	HomeKey string
	// UUID is of version 7. Its time decides when the outcome expires.
	UUID uuid.UUID
}

// NewID returns a fresh id.
func NewID(homeKey string) RequestID {
	// uuid.NewV7 never goes back, so it would stay ahead once the clock has been.
	unique, tick := uuid.New(), nextTick(time.Now())
	binary.BigEndian.PutUint64(unique[:], uint64(tick/ticksPerMs<<16|0x7000|tick%ticksPerMs))
	return RequestID{homeKey, unique}
}

// The twelve bits after a UUID's version hold a fraction of the millisecond (RFC 9562).
const ticksPerMs = 1 << 12

var lastTick atomic.Int64

// nextTick keeps ids in the order of their making, unless the clock has gone back by a second or more.
func nextTick(now time.Time) int64 {
	for {
		last, tick := lastTick.Load(), now.UnixMilli()*ticksPerMs+int64(now.Nanosecond())%1e6*ticksPerMs/1e6
		if last-tick < 1000*ticksPerMs {
			tick = max(tick, last+1)
		}
		if lastTick.CompareAndSwap(last, tick) {
			return tick
		}
	}
}

// NewLedgerID returns a fresh id that is at home on its own row of a ledger, that of leg 0.
// The outcomes of a busy account are then split along with its ledger, whereas those of one home
// key can never be parted.
func NewLedgerID(prefix string) RequestID {
	id := NewID("")
	id.HomeKey = id.Row(prefix, 0)
	return id
}

// Row returns the prefix and then the complement of the UUID in hex, so that the newest rows sort first.
// Give each leg of a transaction its own number, since two may be in one ledger. Their rows sort by it.
func (id RequestID) Row(prefix string, leg uint16) string {
	for i := range id.UUID {
		id.UUID[i] ^= 0xFF
	}
	name := hex.AppendEncode(make([]byte, 0, 40), id.UUID[:])
	if leg > 0 {
		name = hex.AppendEncode(append(name, '/'), []byte{byte(leg >> 8), byte(leg)})
	}
	return prefix + string(name)
}

// Time returns when the id was made. A deadline that counts from this is the same whenever the
// transaction is built again.
func (id RequestID) Time() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id.UUID[:]) >> 16))
}

var plainKey = regexp.MustCompile(`^([\w/.:][\w/.:-]*)?$`)

// String returns words that `tessera outcome` reads. A key that a shell might change is in hexadecimal.
func (id RequestID) String() string {
	if plainKey.MatchString(id.HomeKey) {
		return fmt.Sprintf("%v at %s", id.UUID, id.HomeKey)
	}
	return fmt.Sprintf("hex:%v at %x", id.UUID, id.HomeKey)
}
