package tessera

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

const contentionPauseMax = 100 * time.Millisecond

// Reads holds what one try of [Client.ReadThenWrite] has read. Use it from one goroutine at a time.
type Reads struct {
	client   *Client
	seen     map[string]*Entry
	premises *Transaction
}

// Decide works a transaction out from what it reads. It may run many times, so it must have no other effects.
type Decide func(ctx context.Context, reads *Reads) (*Transaction, error)

// Get returns nil if the key is absent. Reading a key again gives the same entry. Different keys may be
// from different moments; if so, the function runs again, even if it fails or panics.
func (r *Reads) Get(ctx context.Context, key string) (*Entry, error) {
	if entry, seen := r.seen[key]; seen {
		return entry, nil
	}
	entry, err := r.client.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	var version Version
	if entry != nil {
		version = entry.Version
	}
	r.seen[key] = entry
	r.premises.Premise(key, version)
	return entry, nil
}

// premised adds the premises. They go last, so that the caller's guards keep their indexes.
func (r *Reads) premised(decided *Transaction, id *RequestID) *Transaction {
	try := *decided
	try.id, try.steps = id, slices.Concat(decided.steps, r.premises.steps)
	try.hasPremise = try.hasPremise || r.premises.hasPremise
	return &try
}

// confirm fails with a [NotAppliedError] if what was read may never have held together,
// and with a [RejectedError] if that cannot be tested.
func (r *Reads) confirm(ctx context.Context) error {
	if len(r.seen) < 2 {
		return nil
	}
	receipt, err := r.client.Transact(ctx, r.premises)
	if err == nil && !receipt.Committed() {
		return invalid("the function has read more than one transaction may")
	}
	return err
}

// ReadThenWrite runs decide, and commits the transaction that it returns if no key that it read has
// changed. Otherwise it runs it again, until the deadline. A failure of one of the transaction's own
// guards is a verdict like any other. All tries have one id, and at most one is applied.
func (c *Client) ReadThenWrite(ctx context.Context, decide Decide) (Receipt, error) {
	return (&tries{client: c}).run(ctx, decide)
}

// ReadThenWriteAs is [Client.ReadThenWrite] under an id that the caller has saved. After a crash, ask for
// its outcome or make this call again. If a try has already run, the receipt is a replay of that, whatever
// decide says now. If decide fails with an error of its own or panics, the id is cancelled.
func (c *Client) ReadThenWriteAs(ctx context.Context, id RequestID, decide Decide) (Receipt, error) {
	return (&tries{client: c, id: &id, isSaved: true, inDoubt: true}).run(ctx, decide)
}

// The tries of one call share an id.
type tries struct {
	client  *Client
	id      *RequestID
	isSaved bool
	// Some sending under the id may have run, or may yet.
	inDoubt bool
}

func (t *tries) run(ctx context.Context, decide Decide) (Receipt, error) {
	deadline := t.client.cluster.deadline(ctx, time.Now())
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for pause := time.Millisecond; ; pause = min(contentionPauseMax, 2*pause) {
		receipt, err := t.try(ctx, decide)
		if failed, is := errors.AsType[*NotAppliedError](err); is && t.inDoubt {
			err = &UnknownError{*t.id, failed.Cause, errors.Is(err, ErrClosed)}
		}
		if errors.Is(err, ErrStale) && t.inDoubt {
			// Keys that keep changing must not hide a try that has run.
			if outcome, decided, err := t.client.Peek(ctx, *t.id); err != nil {
				return Receipt{}, err
			} else if decided && outcome.Verdict != Cancelled {
				return t.replay(outcome), nil
			}
		}
		if !errors.Is(err, ErrStale) || time.Until(deadline) < 2*pause {
			return receipt, err
		}
		select {
		case <-time.After(rand.N(pause)):
		case <-ctx.Done():
			return receipt, err
		}
	}
}

func (t *tries) try(ctx context.Context, decide Decide) (receipt Receipt, err error) {
	reads := &Reads{client: t.client, seen: map[string]*Entry{}, premises: NewTransaction()}
	hasReturned := false
	defer func() {
		if !hasReturned {
			// A panic that is not recovered here goes on with its own stack.
			if receipt, err = t.insteadOfFailing(ctx, reads); err != nil || receipt.Replayed {
				_ = recover()
			}
		}
	}()
	decided, reason := decide(ctx, reads)
	hasReturned = true
	if reason == nil {
		if receipt, reason = t.commit(ctx, decided, reads); reason == nil || isUndecided(reason) {
			return receipt, reason
		}
	}
	if _, hasFailedToRead := errors.AsType[*NotAppliedError](reason); !hasFailedToRead {
		if receipt, err = t.insteadOfFailing(ctx, reads); err != nil || receipt.Replayed {
			return receipt, err
		}
	}
	return Receipt{}, reason
}

// insteadOfFailing returns neither a replay nor an error if a try's failure stands.
func (t *tries) insteadOfFailing(ctx context.Context, reads *Reads) (Receipt, error) {
	unconfirmed := reads.confirm(ctx)
	if isUndecided(unconfirmed) {
		return Receipt{}, unconfirmed
	}
	// It may have failed because an earlier try has been applied and has, say, emptied the account.
	if earlier, err := t.settle(ctx); err != nil || earlier.Replayed {
		return earlier, err
	}
	return Receipt{}, unconfirmed
}

func (t *tries) commit(ctx context.Context, decided *Transaction, reads *Reads) (Receipt, error) {
	if decided == nil {
		return Receipt{}, invalid("the function returned neither a transaction nor an error")
	} else if decided.id != nil && (t.id == nil || *decided.id != *t.id) {
		return Receipt{}, invalid("all tries have one id, so give it to ReadThenWriteAs")
	}
	if !decided.writes && !t.isSaved {
		// Under an earlier try's id, a resend would be a replay, which has no results.
		if earlier, err := t.settle(ctx); err != nil || earlier.Replayed {
			return earlier, err
		}
		t.id, t.inDoubt = nil, false
	}
	request, err := reads.premised(decided, t.id).seal()
	if err != nil {
		return Receipt{}, err
	}
	t.id, request.inDoubt = request.id, t.inDoubt
	var read Receipt
	isReadFirst := !decided.writes && t.isSaved
	if isReadFirst {
		// A resend under the id would be a replay, which has no results.
		if read, err = t.client.Transact(ctx, reads.premised(decided, nil)); err != nil {
			return Receipt{}, err
		}
	}
	receipt, err := t.client.send(ctx, request)
	if _, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
		// A premise that a key is absent can come true again, and let a late sending run.
		t.inDoubt = true
	} else if isReadFirst && receipt.Replayed && receipt.Committed() {
		if !read.Committed() {
			// Its guards have come true in between.
			if read, err = t.client.Transact(ctx, reads.premised(decided, nil)); err != nil {
				return Receipt{}, err
			}
		}
		receipt.Results = read.Results
	}
	return receipt, err
}

// settle returns the replay of a try that has run. If there is none, none ever will.
func (t *tries) settle(ctx context.Context) (Receipt, error) {
	if !t.inDoubt {
		return Receipt{}, nil
	}
	outcome, err := t.client.Outcome(ctx, *t.id)
	if err != nil || outcome.Verdict == Cancelled {
		return Receipt{}, err
	}
	return t.replay(outcome), nil
}

func (t *tries) replay(outcome Outcome) Receipt {
	return Receipt{Outcome: outcome, ID: *t.id, Replayed: true}
}

func isUndecided(err error) bool {
	_, isRejected := errors.AsType[*RejectedError](err)
	return err != nil && !isRejected
}
