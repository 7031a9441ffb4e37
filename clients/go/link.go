package tessera

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

const (
	// Makes a key that nobody writes, beside one of the caller's, which its certificate therefore allows.
	probeSuffix  = "\x00tessera-probe"
	probeTimeout = 500 * time.Millisecond
	// A distrusted link is probed for so long after a call would have used it.
	interestMax = time.Second
	// A request is given time to leave at this rate, since the system's buffers hide how far it has come.
	slowBytesPerMillisecond = 256
)

// A sending is one request on its way to one node.
type sending struct {
	*request
	link            *link
	news            signal
	began, deadline time.Time
	paidFrom        *budget
	// Sets TaggedRequest.probe.
	asksOnlyIfAlive bool

	// The link's lock guards these.
	tag     uint64
	hasLeft bool
	cancel  context.CancelFunc

	// One of the others is set before it has ended.
	ended   atomic.Bool
	answer  any
	failure *failure
}

func (s *sending) end(answer any, failure *failure) {
	s.answer, s.failure = answer, failure
	s.ended.Store(true)
	s.news.raise()
}

// isInTransit reports that a large request or answer may be on its way, with which a second copy would share
// a slow link. Half the time is kept for another node, in case only this one's link is slow.
func (s *sending) isInTransit() bool {
	waited, leaving := time.Since(s.began), time.Duration(len(s.body)/slowBytesPerMillisecond)*time.Millisecond
	return (waited < leaving || s.reads && s.link.arrivals.isUnfinished()) && waited < time.Until(s.deadline)
}

type linkName struct {
	address string
	// Tells the links to a balancer apart.
	number int
}

// A link holds the sendings to one address, and knows which of them have left this process.
// It has one connection at a time, which it opens when there is something to send.
type link struct {
	cluster *cluster
	address string
	// The home key of a call that would have used the link since the last tick, had it been trusted.
	wanted   atomic.Pointer[string]
	arrivals arrivals

	mu         sync.Mutex
	health     health
	connection *connection
	dialledAt  time.Time
	isClosed   bool
	lastTag    uint64
	open       map[uint64]*sending
	// The tags of those that have yet to leave.
	outbox []uint64
	probe  *sending
	// Probes read beside this key, once some call has named one.
	near     string
	hasNear  bool
	interest time.Duration
}

func newLink(cluster *cluster, address string) *link {
	return &link{cluster: cluster, address: address, open: map[uint64]*sending{}}
}

func (l *link) standing() standing { return l.health.standing() }

func (l *link) want(home *string) {
	if l.wanted.Load() == nil {
		l.wanted.Store(home)
		l.cluster.busy.raise()
	}
}

func (l *link) send(s *sending) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.informants == nil {
		l.near, l.hasNear = s.home, true
	}
	l.enqueue(s)
}

func (l *link) enqueue(s *sending) {
	if l.isClosed {
		s.end(nil, &failure{notSent, l.address, "no node has this address any longer"})
		return
	}
	if l.connection == nil {
		pause := max(0, redialPause-time.Since(l.dialledAt))
		l.connection, l.dialledAt = connect(l, pause), time.Now().Add(pause)
	}
	l.lastTag++
	s.tag = l.lastTag
	l.open[s.tag], l.outbox = s, append(l.outbox, s.tag)
	l.connection.output.raise()
	l.cluster.busy.raise()
}

// withdraw makes sure that the sending will not leave, and reports whether it already has.
func (l *link) withdraw(s *sending) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, s.tag)
	if s.cancel != nil {
		s.cancel()
	}
	return s.hasLeft
}

// drain hands over the sendings that have yet to leave, under the lock, until write wants no more.
func (l *link) drain(write func(*sending) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, tag := range l.outbox {
		if s := l.open[tag]; s != nil {
			if s.hasLeft = true; !write(s) {
				l.outbox = l.outbox[i+1:]
				l.connection.output.raise()
				return
			}
		}
	}
	l.outbox = l.outbox[:0]
}

func (l *link) receive(batch *pb.ResponseBatch) {
	l.arrivals.finish()
	if batch.Epoch > l.cluster.routing.Load().epoch {
		l.cluster.hint(l)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, tagged := range batch.Responses {
		var failed *failure
		if told := tagged.GetFailure(); told != nil {
			failed = refusal(codes.Code(told.Code), l.address, told.Message)
		}
		l.health.answered(failed)
		l.end(tagged.Tag, tagged.GetResponse(), failed)
	}
}

// receiveUnary does not count a map as a sign of health, since a node that is cut off has one too.
func (l *link) receiveUnary(s *sending, answer any, failed *failure) {
	if failed == nil {
		l.arrivals.finish()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if failed == nil && s.informants == nil {
		l.health.answered(nil)
	}
	l.end(s.tag, answer, failed)
}

func (l *link) end(tag uint64, answer any, failed *failure) {
	if s := l.open[tag]; s != nil {
		delete(l.open, tag)
		s.end(answer, failed)
		if s == l.probe {
			l.probe = nil
			l.health.probed(failed == nil && time.Since(s.began) < l.cluster.quiet())
		}
	}
}

// broke is the connection's last word. The code is for the sendings that have left.
func (l *link) broke(code codes.Code, message string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.connection, l.outbox = nil, nil
	// A node that is short of room closes idle connections. Probes and a new map would push out those of other clients.
	if len(l.open) == 0 && l.standing() == trusted {
		return
	}
	if l.health.broke(); l.standing() == broken {
		l.cluster.hint(nil)
	}
	left, unsent := &failure{code, l.address, message}, &failure{notSent, l.address, message}
	for tag, s := range l.open {
		if s.hasLeft {
			l.end(tag, nil, left)
		} else {
			l.end(tag, nil, unsent)
		}
	}
}

func (l *link) tick() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if home := l.wanted.Swap(nil); home != nil {
		l.near, l.hasNear, l.interest = *home, true, interestMax
	}
	if len(l.open) == 0 && l.interest == 0 {
		return
	}
	l.cluster.busy.raise()
	l.interest = max(0, l.interest-tick)
	quiet := l.cluster.quiet()
	if l.health.tick(len(l.open) > 0, quiet) {
		for _, s := range l.open {
			s.news.raise()
		}
	}
	if l.probe != nil && time.Now().After(l.probe.deadline) {
		l.end(l.probe.tag, nil, &failure{code: codes.DeadlineExceeded})
	} else if l.probe == nil && l.hasNear && l.health.takeProbe(quiet) {
		l.sendProbe(quiet)
	}
	// A large message on a slow network looks like silence.
	if l.health.hasProvedUseless() && l.connection != nil && (l.standing() == shunned || !l.isMoving()) {
		l.connection.hangUp()
	}
}

func (l *link) isMoving() bool {
	for _, s := range l.open {
		if s.isInTransit() {
			return true
		}
	}
	return l.connection.isMoving()
}

// sendProbe sends a read, which also fails on a node that is cut off from its peers. A trusted node need
// not run it, so probes add nothing to a busy one. Only a read that has run wins trust back.
func (l *link) sendProbe(quiet time.Duration) {
	key, now := l.near+probeSuffix, time.Now()
	read, _ := NewTransaction().Get(key[:min(len(key), keyBytesMax)]).seal()
	l.probe = &sending{request: &read, link: l, began: now, deadline: now.Add(max(probeTimeout, quiet))}
	l.probe.asksOnlyIfAlive = l.standing() == trusted
	l.enqueue(l.probe)
}

func (l *link) closeIfIdle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = len(l.open) == 0
	if l.isClosed && l.connection != nil {
		l.connection.hangUp()
	}
	return l.isClosed
}
