package tessera

import (
	"sync/atomic"
	"time"
)

const (
	// The weight of one answer in the running share of failures.
	failureWeight      = 1.0 / 32
	promptProbesNeeded = 3
	probePauseMin      = 50 * time.Millisecond
	probePauseMax      = 500 * time.Millisecond
	// Behind a balancer, no node's own address ever answers.
	unreachedPauseMax = 10 * time.Second
	// A connection that has served nothing for so long is replaced. A balancer may have led it to a
	// node that does not work, or its name may have another IP address by now.
	fruitlessMax = 2 * time.Second
)

// A standing is what the client thinks of a link. They are in order, from best to worst.
type standing int32

const (
	trusted standing = iota
	// It answers, but has failed most requests, or has yet to pass its probes.
	shunned
	// Better than silent, since a new connection soon shows whether it works.
	broken
	silent
	// Broken or silent, and it has never answered.
	unreached
)

func (s standing) isInReach() bool { return s <= shunned }

// health judges one link. Lateness alone shuns no node, since a busy key is as late on all of them.
// It counts time in ticks, so a pause of this process is not held against a node.
// Only standing may be called without the link's lock.
type health struct {
	current     atomic.Int32
	hasAnswered bool
	// How long it has owed answers and given none, and how long it has been distrusted and served nothing.
	silence, fruitless time.Duration
	failureShare       float32
	// The latter doubles with each probe that fails.
	sinceProbe, probePause time.Duration
	promptProbes           int
}

func (h *health) standing() standing { return standing(h.current.Load()) }

func (h *health) lower(to standing) {
	if !to.isInReach() && !h.hasAnswered {
		to = unreached
	}
	h.promptProbes = 0
	h.current.Store(int32(to))
}

// answered counts a node's answer, which is a success if the failure is nil.
func (h *health) answered(failure *failure) {
	h.hasAnswered, h.silence = true, 0
	h.failureShare *= 1 - failureWeight
	if failure == nil || failure.showsHealth() {
		h.fruitless = 0
	} else {
		h.failureShare += failureWeight
	}
	// Without a floor the share would dwindle into subnormal numbers, which are slow.
	h.failureShare = max(h.failureShare, 1e-6)
	if now := h.standing(); !now.isInReach() || now == trusted && h.failureShare > 0.5 {
		h.lower(shunned)
	}
}

func (h *health) broke() {
	h.silence, h.fruitless = 0, 0
	h.lower(broken)
}

// tick reports whether the link has just been found silent.
func (h *health) tick(owes bool, quiet time.Duration) bool {
	h.sinceProbe += tick
	if h.silence += tick; !owes {
		h.silence = 0
	}
	if h.standing() != trusted {
		h.fruitless += tick
	}
	isNews := h.silence > quiet && h.standing() < silent
	if isNews {
		h.lower(silent)
	}
	return isNews
}

// takeProbe reports whether to send a probe now: to make an idle-looking node speak, or to let one win trust back.
func (h *health) takeProbe(quiet time.Duration) bool {
	isDue := h.sinceProbe >= max(probePauseMin, h.probePause)
	if h.standing() == trusted {
		isDue = h.silence > quiet/3
	}
	if isDue {
		h.sinceProbe = 0
	}
	return isDue
}

func (h *health) probed(passed bool) {
	if !passed {
		h.promptProbes, h.probePause = 0, min(unreachedPauseMax, max(probePauseMin, 2*h.probePause))
		if h.hasAnswered {
			h.probePause = min(probePauseMax, h.probePause)
		}
		return
	}
	h.probePause = 0
	if h.promptProbes++; h.promptProbes >= promptProbesNeeded && h.standing() != trusted {
		h.failureShare = 0
		h.current.Store(int32(trusted))
	}
}

// hasProvedUseless is true once for each stretch of time in which the link served nothing.
func (h *health) hasProvedUseless() bool {
	isUseless := h.fruitless > fruitlessMax
	if isUseless {
		h.fruitless = 0
	}
	return isUseless
}
