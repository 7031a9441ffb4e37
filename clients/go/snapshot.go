package tessera

import (
	"cmp"
	"context"
	"iter"
	"math"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

// A snapshot ends by itself, so its closing is not tried for longer.
const closeTimeout = 2 * time.Second

// SnapshotOptions are all optional.
type SnapshotOptions struct {
	// Prefixes limits it to the keys that begin with one of them. With none, it has all that the
	// certificate covers.
	Prefixes []string
	// Lifetime is how long it lasts, up to an hour. The default is ten minutes.
	Lifetime time.Duration
}

// Snapshot is the rows as they were at one moment. It is safe for concurrent use. Once it has ended or
// is lost, a read fails with a [RejectedError] whose code is OutOfRange. What it gave before was right.
type Snapshot struct {
	// At is its time. It has exactly the transactions with earlier timestamps, as an export at this time has.
	At time.Time

	cluster *cluster
	name    []byte
	// All its calls go to the first replica of this key, which reads ahead for them.
	home string
}

// Snapshot opens a view of one moment, which has every transaction that was answered before, and holds
// up no writer. The context bounds only this call.
func (c *Client) Snapshot(ctx context.Context, options SnapshotOptions) (*Snapshot, error) {
	if options.Lifetime < 0 {
		return nil, invalid("a snapshot cannot last for %v", options.Lifetime)
	}
	milliseconds := math.Ceil(float64(options.Lifetime) / float64(time.Millisecond))
	s, id := &Snapshot{cluster: c.cluster, home: c.cluster.routing.Load().ownPrefix}, uuid.New()
	question := &pb.OpenSnapshotRequest{LifetimeMs: uint32(min(milliseconds, math.MaxUint32)), OpeningId: id[:]}
	for _, prefix := range options.Prefixes {
		s.home, question.Prefixes = prefix, append(question.Prefixes, []byte(prefix))
	}
	opened, err := askAbout(ctx, s, pb.SnapshotsClient.Open, question)
	if err != nil {
		// A node may have opened it all the same.
		s.cluster.runErrand(func() { _ = s.close(&pb.CloseSnapshotRequest{Opening: question}) })
		return nil, err
	}
	s.At, s.name = time.Unix(0, int64(opened.AtUnixNs)), opened.Snapshot
	return s, nil
}

// Get reads a key. It returns nil if the key was absent.
func (s *Snapshot) Get(ctx context.Context, key string) (*Entry, error) {
	for entry, err := range s.Scan(ctx, Scan{Start: key, End: key + "\x00", Limit: 1}, "") {
		if err != nil {
			return nil, err
		}
		return &entry, nil
	}
	return nil, nil
}

// Scan reads a whole span, or only its keys that end with the suffix, which the nodes pick out. The first
// page has at most the scan's limit, and the later ones about 1 MiB. An error ends the sequence.
func (s *Snapshot) Scan(ctx context.Context, scan Scan, suffix string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		limit := uint32(min(uint(cmp.Or(scan.Limit, usualScanLimit)), math.MaxInt32))
		rest := &pb.Scan{Start: []byte(scan.Start), End: []byte(scan.End), Limit: limit, Reverse: scan.Reverse}
		for rest != nil {
			question := &pb.ReadSnapshotRequest{Snapshot: s.name, Scan: rest, Suffix: []byte(suffix)}
			page, err := askAbout(ctx, s, pb.SnapshotsClient.Read, question)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entryOf(entry), nil) {
					return
				}
			}
			rest = page.Rest
		}
	}
}

// Close lets the nodes free the snapshot. If none can be told, it ends with its lifetime.
func (s *Snapshot) Close() error { return s.close(&pb.CloseSnapshotRequest{Snapshot: s.name}) }

func (s *Snapshot) close(question *pb.CloseSnapshotRequest) error {
	ctx, cancel := context.WithTimeout(context.Background(), min(closeTimeout, s.cluster.options.Timeout))
	defer cancel()
	_, err := askAbout(ctx, s, pb.SnapshotsClient.Close, question)
	return err
}

type snapshotsMethod[Q, A any] = func(pb.SnapshotsClient, context.Context, *Q, ...grpc.CallOption) (*A, error)

func askAbout[Q, A any](ctx context.Context, s *Snapshot, method snapshotsMethod[Q, A], question *Q) (*A, error) {
	ask := func(ctx context.Context, conn *grpc.ClientConn, option grpc.CallOption) (any, error) {
		return method(pb.NewSnapshotsClient(conn), ctx, question, option)
	}
	answer, err := s.cluster.call(ctx, request{home: s.home, unary: ask, reads: true})
	told, _ := answer.(*A)
	return told, err
}
