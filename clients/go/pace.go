package tessera

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	backoffMin = 5 * time.Millisecond
	backoffMax = 500 * time.Millisecond
	// The median moves by one part in this many with each answer.
	medianInertia = 64
	medianMax     = time.Second

	// Resends are earned by answers, so they are a bounded share of the work that gets done. Few are
	// hedges: a request that is late because its key is busy would only join the same queue twice.
	answersPerRetry = 10
	answersPerHedge = 500
	// Time lets a client that gets no answers find out that the cluster is back.
	resendsPerSecond = 50
	resendsSavedMax  = 1000
)

// pace says how long to wait for a node, and how many extra sendings the cluster can be asked to bear.
type pace struct {
	// Of the waits for answers. Unlike a mean, it is not dragged up by one slow node.
	median          atomic.Int64
	retries, hedges budget
}

func newPace() *pace {
	return &pace{retries: budget{price: answersPerRetry}, hedges: budget{price: answersPerHedge}}
}

func (p *pace) usualWait() time.Duration { return time.Duration(p.median.Load()) }

// answered counts an answer. A resend that brings one pays for more than itself, so each kind
// multiplies while it mostly helps, and dies out while it does not.
func (p *pace) answered(wait time.Duration, paidFrom *budget) {
	median := p.usualWait()
	step := median/medianInertia + time.Microsecond
	if median > 0 {
		wait = min(max(wait, median-step), median+step)
	}
	// A step that is lost to another goroutine's does not matter.
	p.median.Store(int64(min(wait, medianMax)))
	p.retries.earned.Add(1)
	p.hedges.earned.Add(1)
	if paidFrom != nil {
		paidFrom.earned.Add(paidFrom.price * 3 / 2)
	}
}

type budget struct {
	// Both are counted in answers.
	price  int64
	earned atomic.Int64

	mu        sync.Mutex
	resends   float64
	countedAt time.Time
}

func (b *budget) spend(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.After(b.countedAt) {
		b.resends += resendsPerSecond * now.Sub(b.countedAt).Seconds()
		b.countedAt = now
	}
	b.resends = min(resendsSavedMax, b.resends+float64(b.earned.Swap(0))/float64(b.price))
	if b.resends < 1 {
		return false
	}
	b.resends--
	return true
}

func backoff(failures int) time.Duration {
	half := min(backoffMax, backoffMin<<min(failures, 10)) / 2
	return half + rand.N(half)
}
