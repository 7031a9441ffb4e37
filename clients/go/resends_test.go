package tessera

// The rules for sending again, against nodes that answer as they are told to.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

// Only ends a test that would hang.
const ages = 2 * time.Minute

// A step answers one write. An error ends the stream.
type step func(stream pb.Store_TransactStreamServer, tag uint64) error

func gives(verdict pb.Verdict) step {
	return func(stream pb.Store_TransactStreamServer, tag uint64) error {
		result := &pb.TaggedResponse_Response{Response: &pb.TransactResponse{Outcome: &pb.Outcome{Verdict: verdict}}}
		return stream.Send(&pb.ResponseBatch{Responses: []*pb.TaggedResponse{{Tag: tag, Result: result}}})
	}
}

func fails(code codes.Code) step {
	return func(stream pb.Store_TransactStreamServer, tag uint64) error {
		result := &pb.TaggedResponse_Failure{Failure: &pb.Failure{Code: int32(code), Message: code.String()}}
		return stream.Send(&pb.ResponseBatch{Responses: []*pb.TaggedResponse{{Tag: tag, Result: result}}})
	}
}

func endsStream(code codes.Code, isMarked bool) step {
	return func(stream pb.Store_TransactStreamServer, _ uint64) error {
		if isMarked {
			stream.SetTrailer(metadata.Pairs(refusedMark, "1"))
		}
		return status.Error(code, code.String())
	}
}

var commits = gives(pb.Verdict_VERDICT_COMMITTED)

// ignores goes on answering other requests.
var ignores step

func freezes(stream pb.Store_TransactStreamServer, _ uint64) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

// scripted is three nodes with one range. Writes get the steps in turn, and the last from then on.
type scripted struct {
	pb.UnimplementedStoreServer
	pb.UnimplementedAdminServer
	addresses []string

	mu      sync.Mutex
	steps   []step
	writes  []*pb.TaggedRequest
	outcome func(context.Context) (pb.Verdict, error)
}

func script(t *testing.T, steps ...step) (*scripted, *Client) {
	nodes, server := &scripted{steps: steps}, grpc.NewServer()
	pb.RegisterStoreServer(server, nodes)
	pb.RegisterAdminServer(server, nodes)
	t.Cleanup(server.Stop)
	var listeners []net.Listener
	for i := range 3 {
		listeners = append(listeners, must(net.Listen("tcp", "127.0.0.1:0")))
		nodes.addresses = append(nodes.addresses, listeners[i].Addr().String())
	}
	for _, listener := range listeners {
		go server.Serve(listener)
	}
	// Only a script that needs a hedge gets one, however slow the machine is.
	options := Options{Timeout: ages, Slow: ages}
	if slices.ContainsFunc(steps, func(s step) bool { return s == nil }) {
		options.Slow = patience
	}
	client := must(Connect(t.Context(), nodes.addresses, options))
	t.Cleanup(func() { client.Close() })
	return nodes, client
}

func (s *scripted) Routing(context.Context, *pb.RoutingRequest) (*pb.RoutingResponse, error) {
	told := &pb.RoutingResponse{Epoch: 1, Cluster: 0xAB, Ranges: []*pb.RangeRoute{{Id: 1, Replicas: []uint32{0, 1, 2}}}}
	for _, address := range s.addresses {
		told.Nodes = append(told.Nodes, &pb.NodeRoute{Name: address, ClientAddress: address})
	}
	return told, nil
}

func requireClusterName(ctx context.Context) {
	if named := metadata.ValueFromIncomingContext(ctx, "tessera-cluster"); !slices.Equal(named, []string{"00000000000000ab"}) {
		panic(fmt.Sprint("the call names the cluster ", named))
	}
}

func (s *scripted) GetOutcome(ctx context.Context, _ *pb.GetOutcomeRequest) (*pb.GetOutcomeResponse, error) {
	requireClusterName(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	verdict, err := s.outcome(ctx)
	return &pb.GetOutcomeResponse{Outcome: &pb.Outcome{Verdict: verdict}}, err
}

func (s *scripted) TransactStream(stream pb.Store_TransactStreamServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		requireClusterName(stream.Context())
		for _, tagged := range batch.Requests {
			if step := s.next(tagged); step == nil {
				continue
			} else if err := step(stream, tagged.Tag); err != nil {
				return err
			}
		}
	}
}

func (s *scripted) next(tagged *pb.TaggedRequest) step {
	if tagged.Request.Id == nil {
		return commits
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes = append(s.writes, tagged)
	return s.steps[min(len(s.writes), len(s.steps))-1]
}

func (s *scripted) written() []*pb.TaggedRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.writes)
}

func (s *scripted) tellOutcomes(outcome func(context.Context) (pb.Verdict, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outcome = outcome
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// kind names every kind of error that errors.As finds.
func kind[T any](_ T, err error) (kinds string) {
	if _, is := errors.AsType[*RejectedError](err); is {
		kinds += "rejected"
	}
	if _, is := errors.AsType[*NotAppliedError](err); is {
		kinds += "not applied"
	}
	if unknown, is := errors.AsType[*UnknownError](err); is && unknown.Lasting {
		kinds += "unknown for good"
	} else if is {
		kinds += "unknown"
	} else if err == nil {
		return "verdict"
	}
	return kinds
}

func write() *Transaction { return NewTransaction().Add("count", 1) }

func TestEverySendingIsTheSameRequestWithTheTimeThatIsLeft(t *testing.T) {
	t.Parallel()
	nodes, client := script(t, fails(codes.Unavailable), fails(codes.Aborted), ignores,
		endsStream(codes.Internal, false), fails(codes.ResourceExhausted), commits)
	expect(t, must(client.Transact(t.Context(), write())).Verdict, Committed)
	writes := nodes.written()
	for _, tagged := range writes {
		expect(t, proto.Equal(tagged.Request, writes[0].Request), true)
	}
	first, sixth := int64(writes[0].TimeoutMs), int64(writes[5].TimeoutMs)
	expect(t, 0 < sixth && sixth <= first-patience.Milliseconds() && first <= ages.Milliseconds(), true)
}

func TestAnErrorSaysWhetherAnySendingMayHaveRun(t *testing.T) {
	t.Parallel()
	expired := fails(codes.OutOfRange)
	type story struct {
		steps []step
		want  string
	}
	stories := map[string]story{
		"refused":                      {[]step{expired}, "rejected"},
		"aborted first":                {[]step{fails(codes.Aborted), expired}, "rejected"},
		"overloaded first":             {[]step{fails(codes.ResourceExhausted), expired}, "rejected"},
		"in another cluster first":     {[]step{endsStream(codes.NotFound, true), expired}, "rejected"},
		"the stream is denied":         {[]step{endsStream(codes.PermissionDenied, true)}, "rejected"},
		"unavailable first":            {[]step{fails(codes.Unavailable), expired}, "unknown for good"},
		"a new code first":             {[]step{fails(99), expired}, "unknown for good"},
		"the batch is malformed first": {[]step{endsStream(codes.InvalidArgument, true), expired}, "unknown for good"},
		"malformed speaks for itself":  {[]step{fails(codes.Unavailable), fails(codes.InvalidArgument)}, "unknown for good"},
		"a used id speaks for all":     {[]step{fails(codes.Unavailable), fails(codes.AlreadyExists)}, "rejected"},
		"a sending is still open":      {[]step{ignores, expired}, "unknown for good"},
		"stale":                        {[]step{fails(codes.FailedPrecondition)}, "not applied"},
		"stale beside an open sending": {[]step{ignores, fails(codes.FailedPrecondition)}, "unknown"},
		"a new verdict":                {[]step{gives(99)}, "unknown for good"},
	}
	for code := codes.Canceled; code <= codes.Unauthenticated; code++ {
		stories[code.String()+" without the mark"] = story{[]step{endsStream(code, false), expired}, "unknown for good"}
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, client := script(t, story.steps...)
			expect(t, kind(client.Transact(t.Context(), write())), story.want)
		})
	}
}

func TestAContextThatEndsLeavesInDoubtWhatMayHaveBeenSent(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	nodes, client := script(t, func(pb.Store_TransactStreamServer, uint64) error { cancel(); return nil })
	_, err := client.Transact(ctx, write())
	expect(t, errors.Is(err, context.Canceled), true)
	sent := nodes.written()
	expect(t, proto.Equal(err.(*UnknownError).ID.message(), sent[0].Request.Id), true)

	expect(t, kind(client.Transact(ctx, write())), "not applied")
	expect(t, kind(client.Transact(ctx, write().WithID(NewID("count")))), "unknown")
	expect(t, kind(client.Outcome(ctx, NewID("count"))), "unknown")
}

func TestClosingEndsAnOpenCallInDoubt(t *testing.T) {
	t.Parallel()
	arrived := newSignal()
	_, client := script(t, func(pb.Store_TransactStreamServer, uint64) error { arrived.raise(); return nil })
	go func() { <-arrived; client.Close() }()
	expect(t, kind(client.Transact(t.Context(), write())), "unknown for good")
	_, err := client.Transact(t.Context(), write())
	expect(t, err.(*NotAppliedError).Cause, ErrClosed)
}

func TestASilentConnectionIsLeftAndReplaced(t *testing.T) {
	t.Parallel()
	nodes, _ := script(t, freezes, freezes, freezes, commits)
	client := must(Connect(t.Context(), nodes.addresses, Options{Timeout: ages}))
	defer client.Close()
	expect(t, kind(client.Transact(t.Context(), write())), "verdict")
	for _, link := range client.cluster.routing.Load().nodes {
		for began := time.Now(); link.standing() != trusted; time.Sleep(tick) {
			must(client.Get(t.Context(), "count"))
			expect(t, time.Since(began) < ages, true)
		}
	}
}

func TestOnlySilenceOrFailuresShunANode(t *testing.T) {
	const quiet = 6 * tick
	var h health
	for range 100 {
		h.answered(&failure{code: codes.ResourceExhausted})
		for ticks := 1; ticks <= 6; ticks++ {
			expect(t, h.tick(true, quiet), false)
			expect(t, h.takeProbe(quiet), ticks > 2)
		}
	}
	expect(t, h.standing(), trusted)
	expect(t, h.tick(true, quiet), true)
	expect(t, h.standing(), silent)
	for range promptProbesNeeded {
		h.answered(nil)
		expect(t, h.standing(), shunned)
		h.probed(true)
	}
	expect(t, h.standing(), trusted)
	for range 30 {
		h.answered(&failure{code: codes.Unavailable})
	}
	expect(t, h.standing(), shunned)
}

func TestAnOverloadedClusterGetsABoundedNumberOfResends(t *testing.T) {
	const calls = 2000
	nodes, client := script(t, fails(codes.ResourceExhausted))
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var all sync.WaitGroup
	for range calls {
		all.Go(func() { client.Transact(ctx, write()) })
	}
	all.Wait()
	allowed := calls + resendsSavedMax + resendsPerSecond*time.Since(began).Seconds()
	expect(t, float64(len(nodes.written())) <= allowed, true)
}

func TestLargeRequestsAreSplitAmongBatches(t *testing.T) {
	_, client := script(t, commits)
	var all sync.WaitGroup
	failures, value := make([]error, 12), make([]byte, 1_000_000)
	for i := range failures {
		// The server refuses a batch of over 4 MiB, as a node does.
		all.Go(func() {
			_, failures[i] = client.Transact(t.Context(), NewTransaction().Put("a", value).Put("b", value))
		})
	}
	all.Wait()
	expect(t, errors.Join(failures...), nil)
	for _, link := range client.cluster.routing.Load().nodes {
		expect(t, link.standing(), trusted)
	}
	expect(t, kind(client.Transact(t.Context(), write().Put("a", value).Put("b", value).Put("c", value))), "rejected")
}

func TestAFailedQuestionSaysNothingOfTheTransaction(t *testing.T) {
	t.Parallel()
	nodes, client := script(t)
	asked := 0
	nodes.tellOutcomes(func(ctx context.Context) (pb.Verdict, error) {
		if asked++; asked == 1 {
			return 0, status.Error(codes.InvalidArgument, "made up by a proxy")
		}
		grpc.SetTrailer(ctx, metadata.Pairs(refusedMark, "1"))
		return 0, status.Error(codes.OutOfRange, "expired")
	})
	expect(t, kind(client.Outcome(t.Context(), NewID("count"))), "unknown for good")
	nodes.tellOutcomes(func(context.Context) (pb.Verdict, error) { return pb.Verdict_VERDICT_NOT_SEEN, nil })
	expect(t, kind(client.Outcome(t.Context(), NewID("count"))), "unknown for good")
}

func TestATryInDoubtIsSettledBeforeALaterOneIsCalledUnpaid(t *testing.T) {
	t.Parallel()
	tooPoor := errors.New("too poor")
	for _, refusal := range []error{tooPoor, nil} {
		for _, verdict := range []Verdict{Committed, Cancelled} {
			nodes, client := script(t, fails(codes.Unavailable), fails(codes.FailedPrecondition), fails(codes.AlreadyExists))
			nodes.tellOutcomes(func(context.Context) (pb.Verdict, error) { return pb.Verdict(verdict), nil })
			receipt, err := client.ReadThenWrite(t.Context(), func(ctx context.Context, reads *Reads) (*Transaction, error) {
				if len(nodes.written()) > 0 {
					return write(), refusal
				}
				_, err := reads.Get(ctx, "count")
				return write(), err
			})
			expect(t, receipt.Committed(), verdict == Committed)
			expect(t, err == nil, verdict == Committed)
			expect(t, err == tooPoor, verdict == Cancelled && refusal != nil)
		}
	}
}
