package tessera

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

const (
	// A server sends a batch every second.
	feedSilenceMax  = 5 * time.Second
	feedRedialPause = 200 * time.Millisecond
	// More than handshakes and pings come to. So many bytes are part of a batch that is still arriving.
	feedMovingBytesMin = 8 << 10
)

var errSilent = errors.New("the server is silent")

// FeedOptions are all optional.
type FeedOptions struct {
	// After is the cursor of the last batch or transaction that was dealt with.
	After string
	// Since is the time of the export to go on from, if there is no cursor. The default is the oldest possible.
	Since time.Time
	// Prefixes keeps only the writes to these keys, and the transactions that have such a write or home key.
	Prefixes []string
	// Part keeps only this share of Parts, counted from 0.
	Part, Parts uint32
	// Certs is as in [Options].
	Certs string
	// Timeout is how long the servers are tried once one has failed. The default is 10 s.
	Timeout time.Duration
}

// FeedBatch holds whole transactions, in the order of their versions.
type FeedBatch struct {
	Transactions []FeedTransaction
	// Cursor resumes after this batch. Store it together with the batch's effects.
	Cursor string
	// Resolved is a time below which every transaction has been given.
	Resolved time.Time
	// Obstacle tells people what holds the feed back, if it stands still.
	Obstacle string
}

// FeedTransaction is one that wrote, or was declined.
type FeedTransaction struct {
	// Cursor resumes after this transaction.
	Cursor  string
	Version Version
	// ID is zero if the certificate does not cover its home key.
	ID      RequestID
	Verdict Verdict
	Writes  []FeedWrite
}

// FeedWrite has a key's new value, also after an add or an append.
type FeedWrite struct {
	Key     string
	Value   []byte
	Deleted bool
	// Expires is when the row goes, unless it is zero. The feed has no write for that.
	Expires time.Time
}

// Follow yields the change feed from any of these servers of `tessera feed serve`, and goes on from the same
// place when one fails. A batch comes at least once a second, even if it is empty. It ends only with an error:
// a [RejectedError] if the feed cannot go on, or a [NotAppliedError] if no server answers or the context ends.
// It serves one loop at a time, and another loop goes on after the last batch.
func Follow(ctx context.Context, addresses []string, options FeedOptions) iter.Seq2[FeedBatch, error] {
	turn := 0
	return func(yield func(FeedBatch, error) bool) {
		take := func(batch FeedBatch) bool {
			options.After = batch.Cursor
			return yield(batch, nil)
		}
		if err := follow(ctx, addresses, &turn, options, take); err != nil {
			yield(FeedBatch{}, err)
		}
	}
}

// follow begins with the server whose turn it is, and moves that on at each failure.
func follow(ctx context.Context, addresses []string, turn *int, options FeedOptions, take func(FeedBatch) bool) error {
	servers, err := parseAddresses(addresses)
	if err != nil {
		return err
	}
	certs, err := loadCertificates(options.Certs, "feed", "node")
	if err != nil {
		return err
	}
	request := &pb.FollowRequest{After: options.After, Part: options.Part, Parts: options.Parts}
	if !options.Since.IsZero() {
		request.SinceUnixNs = uint64(max(0, options.Since.UnixNano()))
	}
	for _, prefix := range options.Prefixes {
		request.Prefixes = append(request.Prefixes, []byte(prefix))
	}
	var failedAt time.Time
	for {
		address := servers[*turn%len(servers)]
		err := receiveFeed(ctx, address, certs, request, func(batch *pb.FeedBatch) bool {
			request.After, failedAt = batch.Cursor, time.Time{}
			return take(readBatch(batch))
		})
		if _, isRejected := err.(*RejectedError); isRejected || err == nil {
			return err
		}
		*turn++
		if failedAt = cmp.Or(failedAt, time.Now()); time.Since(failedAt) >= cmp.Or(options.Timeout, defaultTimeout) {
			return &NotAppliedError{&failure{codes.Unknown, address, status.Convert(err).Message()}}
		}
		select {
		case <-ctx.Done():
			return &NotAppliedError{ctx.Err()}
		case <-time.After(feedRedialPause):
		}
	}
}

// receiveFeed makes one call. It returns nil once no more batches are wanted.
func receiveFeed(ctx context.Context, address string, certs *certificates, request *pb.FollowRequest, take func(*pb.FeedBatch) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The lookup and the dialling have their own time limits.
	socket, err := dial(ctx, address)
	if err != nil {
		return err
	}
	defer socket.Close()
	var bytes atomic.Int64
	silence := time.NewTicker(feedSilenceMax)
	defer silence.Stop()
	go func() {
		for ctx.Err() == nil {
			select {
			case <-silence.C:
				if bytes.Swap(0) < feedMovingBytesMin {
					cancel(errSilent)
				}
			case <-ctx.Done():
			}
		}
	}()
	conn, err := speakGRPC(countedConn{socket, &bytes}, address, certs)
	if err != nil {
		return err
	}
	defer func() { go conn.Close() }()
	stream, err := pb.NewFeedClient(conn).Follow(ctx, request)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			if code := trustedCode(err, stream.Trailer()); code != codes.Unknown {
				return &RejectedError{code, status.Convert(err).Message()}
			}
			return cmp.Or(context.Cause(ctx), err)
		}
		if silence.Stop(); !take(batch) {
			return nil
		}
		bytes.Store(0)
		silence.Reset(feedSilenceMax)
	}
}

func readBatch(batch *pb.FeedBatch) FeedBatch {
	transactions := make([]FeedTransaction, len(batch.Transactions))
	for i, told := range batch.Transactions {
		writes := make([]FeedWrite, len(told.Writes))
		for j, write := range told.Writes {
			writes[j] = FeedWrite{string(write.Key), write.Value, write.Value == nil, expiry(write.ExpiresUnixMs)}
		}
		var unique uuid.UUID
		copy(unique[:], told.Id.GetUuid())
		id := RequestID{string(told.Id.GetHomeKey()), unique}
		transactions[i] = FeedTransaction{told.Cursor, Version(told.Version), id, Verdict(told.Verdict), writes}
	}
	return FeedBatch{transactions, batch.Cursor, time.Unix(0, int64(batch.ResolvedUnixNs)), batch.Obstacle}
}
