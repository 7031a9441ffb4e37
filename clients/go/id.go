package tessera

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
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
	return RequestID{homeKey, uuid.Must(uuid.NewV7())}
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
