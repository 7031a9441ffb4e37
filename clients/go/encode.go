package tessera

// Requests are encoded as they are built. Making generated messages first doubles a transfer's allocations.

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// Of a TransactRequest.
const idField, guardsField, operationsField = 1, 2, 3

// A field holds a varint, or else bytes and their length.
type field struct {
	tag, varint uint64
	bytes       []byte
}

func integer(number protowire.Number, value uint64) field {
	return field{protowire.EncodeTag(number, protowire.VarintType), value, nil}
}

func signed(number protowire.Number, value int64) field {
	return integer(number, protowire.EncodeZigZag(value))
}

func data(number protowire.Number, value []byte) field {
	return field{protowire.EncodeTag(number, protowire.BytesType), uint64(len(value)), value}
}

func (f field) size() int {
	return protowire.SizeVarint(f.tag) + protowire.SizeVarint(f.varint) + len(f.bytes)
}

func sizeOf(fields []field) (size int) {
	for _, f := range fields {
		size += f.size()
	}
	return size
}

func appendFields(encoded []byte, fields []field) []byte {
	for _, f := range fields {
		encoded = append(protowire.AppendVarint(protowire.AppendVarint(encoded, f.tag), f.varint), f.bytes...)
	}
	return encoded
}

// appendHead begins a field of so many bytes.
func appendHead(encoded []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(encoded, number, protowire.BytesType), uint64(size))
}

// appendKeyed adds a message whose first field is a key, as it is in an id, a guard and every operation.
func appendKeyed(encoded []byte, number protowire.Number, key string, rest ...field) []byte {
	encoded = appendHead(encoded, number, sizeKeyed(key, rest))
	return appendFields(append(appendHead(encoded, 1, len(key)), key...), rest)
}

func sizeKeyed(key string, rest []field) int {
	return protowire.SizeTag(1) + protowire.SizeBytes(len(key)) + sizeOf(rest)
}

// appendTagged adds a TaggedRequest to a RequestBatch.
func appendTagged(batch []byte, s *sending, now time.Time) []byte {
	leftMs := min(max(0, (s.deadline.Sub(now)-1).Milliseconds())+1, math.MaxUint32)
	probe := protowire.EncodeBool(s.asksOnlyIfAlive)
	fields := []field{integer(1, s.tag), data(2, s.body), integer(3, uint64(leftMs)), integer(4, probe)}
	return appendFields(appendHead(batch, 1, sizeOf(fields)), fields)
}
