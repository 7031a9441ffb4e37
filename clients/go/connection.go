package tessera

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

const (
	// The trailer with which a node marks a call that has applied nothing and never will.
	refusedMark = "tessera-refused"
	redialPause = 50 * time.Millisecond
	// A batch ends with the request that takes it past this, which keeps it within the contract's limit.
	batchBytes = 256 << 10
	// Holds the largest batch of answers, so that flow control never adds a round trip to a scan.
	windowBytes = 8 << 20
	mapBytesMax = 64 << 20
	// Far more than probes and pings come to.
	movingBytesMin = 32 << 10
)

var errUseless = errors.New("the node there does not serve")

// A connection is one socket with one stream on it, from the dialling until either breaks. It never
// connects again, so gRPC's resolver, backoff and retries have no say in what is sent where.
type connection struct {
	link   *link
	cancel context.CancelCauseFunc
	// The link's outbox has something.
	output    signal
	isDialled atomic.Bool
	// Read and written since isMoving was last asked.
	bytes atomic.Int64
}

func connect(link *link, pause time.Duration) *connection {
	ctx, cancel := context.WithCancelCause(link.cluster.ctx)
	c := &connection{link: link, cancel: cancel, output: newSignal()}
	time.AfterFunc(pause, func() {
		code, err := c.run(ctx)
		if cancel(nil); context.Cause(ctx) == errUseless {
			err = errUseless
		}
		link.broke(code, status.Convert(err).Message())
	})
	return c
}

func (c *connection) hangUp() { c.cancel(errUseless) }

// isMoving is also true while it dials, which has its own time limits.
func (c *connection) isMoving() bool { return !c.isDialled.Load() || c.bytes.Swap(0) >= movingBytesMin }

// run returns once nothing more can leave, with what that means for the unanswered requests.
func (c *connection) run(ctx context.Context) (codes.Code, error) {
	socket, err := dial(ctx, c.link.address)
	if err != nil {
		return codes.Unknown, err
	}
	defer socket.Close()
	c.isDialled.Store(true)
	conn, err := speakGRPC(countedConn{watchedConn{socket, &c.link.arrivals}, &c.bytes}, c.link.address, c.link.cluster.certs)
	if err != nil {
		return codes.Unknown, err
	}
	// Closing says goodbye to the node, which can take seconds if that is silent.
	defer func() { go conn.Close() }()
	stream, err := pb.NewStoreClient(conn).TransactStream(ctx)
	if err != nil {
		return codes.Unknown, err
	}
	var writer sync.WaitGroup
	writer.Go(func() { c.write(ctx, conn, stream) })
	defer writer.Wait()
	defer c.cancel(nil)
	for {
		batch, err := stream.Recv()
		if err != nil {
			// Other refusals of a stream, as for a malformed batch, say nothing of each request in it.
			switch code := trustedCode(err, stream.Trailer()); code {
			case codes.NotFound, codes.PermissionDenied, codes.Unauthenticated:
				return code, err
			}
			return codes.Unknown, err
		}
		c.bytes.Store(0)
		c.link.receive(batch)
	}
}

func speakGRPC(socket net.Conn, address string, certs *certificates) (*grpc.ClientConn, error) {
	var isTaken atomic.Bool
	handOver := func(context.Context, string) (net.Conn, error) {
		if isTaken.Swap(true) {
			return nil, net.ErrClosed
		}
		return socket, nil
	}
	return grpc.NewClient("passthrough:///tessera",
		grpc.WithContextDialer(handOver),
		grpc.WithAuthority(certifiedAddress(address)),
		grpc.WithTransportCredentials(certs.credentials()),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(mapBytesMax)))
}

// write sends all that waits as one batch, so batches grow with the load and an idle client adds no delay.
func (c *connection) write(ctx context.Context, conn *grpc.ClientConn, stream pb.Store_TransactStreamClient) {
	var encoded []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.output:
		}
		// Go runs a goroutine that was just woken first, ahead of the callers that would fill the batch.
		runtime.Gosched()
		encoded = encoded[:0]
		now := time.Now()
		c.link.drain(func(s *sending) bool {
			if s.unary != nil {
				s.cancel = c.askUnary(ctx, conn, s)
			} else {
				encoded = appendTagged(encoded, s, now)
			}
			return len(encoded) < batchBytes
		})
		if len(encoded) == 0 {
			continue
		}
		var batch pb.RequestBatch
		batch.ProtoReflect().SetUnknown(encoded)
		if stream.Send(&batch) != nil {
			return // The reader learns why.
		}
	}
}

func (c *connection) askUnary(ctx context.Context, conn *grpc.ClientConn, s *sending) context.CancelFunc {
	ctx, cancel := context.WithDeadline(ctx, s.deadline)
	go func() {
		defer cancel()
		var trailer metadata.MD
		var failed *failure
		answer, err := s.unary(ctx, conn, grpc.Trailer(&trailer))
		if err != nil {
			failed = &failure{trustedCode(err, trailer), c.link.address, status.Convert(err).Message()}
		}
		c.link.receiveUnary(s, answer, failed)
	}()
	return cancel
}

// trustedCode is Unknown without the mark, since gRPC and proxies make up codes for calls that have run.
func trustedCode(err error, trailer metadata.MD) codes.Code {
	if len(trailer[refusedMark]) == 0 {
		return codes.Unknown
	}
	return status.Code(err)
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(buffer []byte) (int, error)  { return c.count(c.Conn.Read(buffer)) }
func (c countedConn) Write(buffer []byte) (int, error) { return c.count(c.Conn.Write(buffer)) }

func (c countedConn) count(bytes int, err error) (int, error) {
	c.bytes.Add(int64(bytes))
	return bytes, err
}
