package tessera

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
)

const contentionPauseMax = 100 * time.Millisecond

// Reads holds what one try of [Client.ReadThenWrite] has read. Use it from one goroutine at a time.
type Reads struct {
	client   *Client
	seen     map[string]*Entry
	premises Transaction
}

// Decide works a transaction out from what it reads. It may run many times, so it must have no other effects.
type Decide func(ctx context.Context, reads *Reads) (*Transaction, error)

// Get returns nil if the key is absent. Reading a key again gives the same entry. Different keys may be
// from different moments; if so, this try will not commit.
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

// ReadThenWrite runs decide, and commits the transaction that it returns if no key that it read has
// changed. Otherwise it runs it again, until the deadline. A failure of one of the transaction's own
// guards is a verdict like any other. All tries have one id, and at most one is applied.
func (c *Client) ReadThenWrite(ctx context.Context, decide Decide) (Receipt, error) {
	return c.tryUntilDecided(ctx, nil, decide)
}

// ReadThenWriteAs is [Client.ReadThenWrite] under an id that the caller has saved. After a crash, ask for
// its outcome or make this call again. If a try has already run, the receipt is a replay of that, whatever
// decide says now. If decide fails with an error of its own, the id is cancelled.
func (c *Client) ReadThenWriteAs(ctx context.Context, id RequestID, decide Decide) (Receipt, error) {
	return c.tryUntilDecided(ctx, &id, decide)
}

func (c *Client) tryUntilDecided(ctx context.Context, saved *RequestID, decide Decide) (Receipt, error) {
	deadline := c.cluster.deadline(ctx, time.Now())
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	id, inDoubt := saved, saved != nil
	for pause := time.Millisecond; ; pause = min(contentionPauseMax, 2*pause) {
		request, err := c.prepareTry(ctx, id, decide)
		if err != nil && inDoubt {
			return c.abandon(ctx, *id, err)
		} else if err != nil {
			return Receipt{}, err
		}
		id, request.inDoubt = request.id, inDoubt
		receipt, err := c.send(ctx, request)
		// A rejection speaks for this try alone. Only a saved id can be another transaction's.
		rejected, isRejected := errors.AsType[*RejectedError](err)
		if isRejected && inDoubt && (saved == nil || rejected.Code != codes.AlreadyExists) {
			return c.abandon(ctx, *id, err)
		} else if !errors.Is(err, ErrStale) || time.Until(deadline) < 2*pause {
			return receipt, err
		}
		// A premise that a key is absent can come true again, and let a late sending run.
		_, inDoubt = errors.AsType[*UnknownError](err)
		select {
		case <-time.After(rand.N(pause)):
		case <-ctx.Done():
		}
	}
}

func (c *Client) prepareTry(ctx context.Context, id *RequestID, decide Decide) (request, error) {
	reads := Reads{client: c, seen: map[string]*Entry{}}
	decided, err := decide(ctx, &reads)
	if err != nil {
		return request{}, err
	} else if decided == nil {
		return request{}, invalid("the function returned neither a transaction nor an error")
	} else if decided.id != nil && (id == nil || *decided.id != *id) {
		return request{}, invalid("all tries have one id, so give it to ReadThenWriteAs")
	}
	// The premises go last, so that the caller's guards keep their indexes.
	try := *decided
	try.id, try.steps = id, slices.Concat(decided.steps, reads.premises.steps)
	try.hasPremise = try.hasPremise || reads.premises.hasPremise
	return try.seal()
}

// abandon ends a call that cannot make another try. That may be because an earlier one has been applied
// and has, say, emptied the account. So the reason is passed on only once the id is cancelled.
func (c *Client) abandon(ctx context.Context, id RequestID, reason error) (Receipt, error) {
	if failed, is := errors.AsType[*NotAppliedError](reason); is {
		return Receipt{}, &UnknownError{id, failed.Cause, errors.Is(reason, ErrClosed)}
	}
	outcome, err := c.Outcome(ctx, id)
	if err != nil {
		return Receipt{}, err
	} else if outcome.Verdict == Cancelled {
		return Receipt{}, reason
	}
	return Receipt{Outcome: outcome, ID: id, Replayed: true}, nil
}
