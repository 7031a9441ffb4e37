package tessera

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
)

const (
	// An answer that is this late is asked of another node too, though the first one answers others.
	patience = time.Second
	// A rejected call waits this long for its other sendings, since until they answer it is in doubt.
	lastRejections = time.Second
)

type request struct {
	// Set if the request writes, or asks about one that does.
	id *RequestID
	// An earlier call may have sent that id.
	inDoubt bool
	// The key whose replicas are asked, unless informants are named.
	home       string
	informants []*link
	// The least and the greatest key that it writes, if any.
	written [2]string
	// Either an encoded TransactRequest, or a call that the stream does not carry.
	body  []byte
	unary func(context.Context, *grpc.ClientConn, grpc.CallOption) (any, error)
	// It has a get or a scan, so its answer may be large.
	reads bool
}

// A call sends one request to one node after another, until there is an answer or its time is up.
// It runs on the caller's goroutine. Of the reasons to send again, only the first is free:
//
//   - Failover: the nodes that have the call are silent, and one that answers is at hand. This moves
//     load without adding to it. So does the first retry after a node fails the call.
//   - Hedge: the answer is late, though the node answers others.
//   - Retry: the node was overloaded, or the call has failed before. It backs off first.
type call struct {
	request
	cluster  *cluster
	deadline time.Time
	// A sending has ended, or its node has gone silent.
	news signal
	open []*sending
	// When to hedge or retry, and whether that will be free.
	due  time.Time
	free bool
	// Some sending has ended in a way that leaves its fate unknown.
	mayHaveRun bool
	failures   int
	lastFailed *sending
	rejection  *failure
	// The links that have failed the call, with the latest last.
	failedAt []*link
}

func (cluster *cluster) call(ctx context.Context, request request) (any, error) {
	now := time.Now()
	c := call{request: request, cluster: cluster, deadline: cluster.deadline(ctx, now), news: newSignal(), free: true}
	defer c.withdraw()
	cluster.calls.Add(1)
	defer cluster.calls.Add(-1)
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for {
		if answered := c.collect(now); answered != nil {
			cluster.pace.answered(now.Sub(answered.began), answered.paidFrom)
			return answered.answer, nil
		} else if cluster.ctx.Err() != nil {
			return nil, c.giveUp(ErrClosed)
		} else if ctx.Err() != nil || !now.Before(c.deadline) {
			return nil, c.giveUp(cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
		timer.Reset(min(c.sendIfDue(now), c.deadline.Sub(now)))
		select {
		case <-c.news:
		case <-timer.C:
		case <-ctx.Done():
		}
		now = time.Now()
	}
}

// collect judges the sendings that have ended, and returns one that has an answer.
func (c *call) collect(now time.Time) *sending {
	for {
		index := slices.IndexFunc(c.open, func(s *sending) bool { return s.ended.Load() })
		if index < 0 {
			return nil
		}
		s := c.open[index]
		c.open = slices.Delete(c.open, index, index+1)
		if s.failure == nil {
			return s
		}
		c.failed(s, now)
	}
}

// failed says when to send again. If that is of no use, it brings the deadline forward.
func (c *call) failed(s *sending, now time.Time) {
	c.mayHaveRun = c.mayHaveRun || !s.failure.isHarmless()
	c.failures++
	c.lastFailed = s
	c.failedAt = append(slices.DeleteFunc(c.failedAt, func(l *link) bool { return l == s.link }), s.link)
	isOverloaded, isLast := s.failure.code == codes.ResourceExhausted, len(c.open) == 0
	if s.failure.isRejection() {
		c.rejection = s.failure
		c.deadline = now.Add(min(lastRejections, c.deadline.Sub(now)))
	}
	// Sent again, it would stand at the end of a line that it has no time to get through.
	isHopeless := isOverloaded && c.deadline.Sub(now) < now.Sub(s.began)
	if c.isDisproved() || isLast && (c.rejection != nil || isHopeless) {
		c.deadline = now
	} else if s.failure.code == codes.FailedPrecondition {
		c.deadline = now
		c.withdraw()
	}
	c.due, c.free = now, c.failures == 1 && isLast && !isOverloaded
	if !c.free {
		c.due = now.Add(backoff(c.failures))
	}
}

// sendIfDue returns how long to wait for news before it is called again.
func (c *call) sendIfDue(now time.Time) time.Duration {
	if c.rejection != nil {
		return lastRejections
	}
	isHeard := func(s *sending) bool { return s.link.standing().isInReach() }
	isStranded := len(c.open) > 0 && !slices.ContainsFunc(c.open, isHeard)
	if !isStranded && now.Before(c.due) {
		return c.due.Sub(now)
	}
	link, budget, rest := c.choose(), &c.cluster.pace.retries, backoff(c.failures+3)
	if len(c.open) > 0 {
		budget, rest = &c.cluster.pace.hedges, c.cluster.options.Slow/3+now.Sub(c.open[0].began)/8
	}
	switch {
	case link == nil, slices.ContainsFunc(c.open, (*sending).isInTransit):
		return rest
	case c.free, isStranded && c.failures <= 1 && link.standing().isInReach():
		budget = nil
	case now.Before(c.due):
		return min(rest, c.due.Sub(now))
	case c.informants != nil:
		// Only one call asks for the map at a time, and the others may depend on it.
		budget = nil
	case !budget.spend(now):
		return rest
	}
	s := &sending{request: &c.request, link: link, news: c.news, began: now, deadline: c.deadline, paidFrom: budget}
	wait := max(patience, c.cluster.options.Slow) << min(len(c.open), 3)
	c.open, c.due, c.free = append(c.open, s), now.Add(wait), false
	link.send(s)
	if !isHeard(s) {
		return rest
	}
	return wait
}

// choose returns the best replica that does not have the call. If none is in reach, the range may have moved,
// or there may be a balancer in between, and any node can coordinate.
func (c *call) choose() *link {
	routing := c.cluster.routing.Load()
	if len(c.open) == 0 && len(c.failedAt) == 0 && c.cluster.calls.Load() >= pairedCallsMin {
		if link := routing.coordinatorOfPair(c.written); link != nil && link.standing() == trusted {
			return link
		}
	}
	var best *link
	consider := func(links []*link) (anyInReach bool) {
		for _, link := range links {
			standing := link.standing()
			anyInReach = anyInReach || standing.isInReach()
			if standing != trusted && c.informants == nil {
				link.want(&c.home)
			}
			if slices.ContainsFunc(c.open, func(s *sending) bool { return s.link == link }) {
				continue
			}
			if best == nil || c.prefers(link, best) {
				best = link
			}
		}
		return anyInReach
	}
	if c.informants != nil {
		consider(c.informants)
	} else if !consider(routing.replicasOf(c.home)) && !consider(routing.seeds) {
		consider(routing.someNodes())
	}
	return best
}

func (c *call) prefers(one, other *link) bool {
	byStanding := cmp.Compare(one.standing(), other.standing())
	byFailure := cmp.Compare(slices.Index(c.failedAt, one), slices.Index(c.failedAt, other))
	if c.informants != nil {
		// This call brings no probes, which would correct the standings.
		return cmp.Or(byFailure, byStanding) < 0
	}
	return cmp.Or(byStanding, byFailure) < 0
}

func (c *call) withdraw() {
	for _, s := range c.open {
		hasLeft := s.link.withdraw(s)
		c.mayHaveRun = c.mayHaveRun || hasLeft
	}
	c.open = nil
}

// isDisproved reports that the rejection shows that no call has run the request, or ever will.
func (c *call) isDisproved() bool {
	switch {
	case c.rejection == nil:
		return false
	case c.rejection.code == codes.InvalidArgument:
		// A node that knows all of a request's steps finds the faults that an earlier call's node would have.
		return !c.mayHaveRun && len(c.open) == 0
	}
	return c.rejection.code == codes.AlreadyExists
}

// giveUp sorts the failure. A refusal speaks only for its own sending, and another may have run.
func (c *call) giveUp(cause error) error {
	c.withdraw()
	isLasting := c.rejection != nil || cause == ErrClosed
	inDoubt := c.id != nil && (c.inDoubt || c.mayHaveRun)
	switch {
	case c.rejection != nil && (c.isDisproved() || !inDoubt):
		return &RejectedError{c.rejection.code, c.rejection.message}
	case c.rejection != nil:
		cause = c.rejection
	case c.lastFailed != nil && c.lastFailed.failure.code == codes.FailedPrecondition:
		cause = ErrStale
	case c.lastFailed != nil:
		cause = fmt.Errorf("%w; the last failure was at %w", cause, c.lastFailed.failure)
	}
	if inDoubt {
		return &UnknownError{*c.id, cause, isLasting}
	}
	return &NotAppliedError{cause}
}

// A signal wakes one goroutine. Several that come before it looks count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
