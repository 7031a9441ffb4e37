package tessera;

import static tessera.Pace.MILLISECOND;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import tessera.v1.TransactResponse;

/** The tries of one {@link Client#readThenWrite}, which share an id. */
final class Tries {
  private static final long PAUSE_MAX = 100 * MILLISECOND;

  private final Client client;
  private final long deadline;
  private final boolean isSaved;
  private RequestId id;
  private boolean isInDoubt;

  /** Takes the id that the caller has saved, or null. */
  Tries(Client client, RequestId saved, long timeout) {
    this.client = client;
    deadline = Pace.now() + timeout;
    id = saved;
    isSaved = saved != null;
    isInDoubt = isSaved;
  }

  Receipt run(Function<Reads, Transaction> decide) {
    for (long pause = MILLISECOND; ; pause = Math.min(PAUSE_MAX, 2 * pause)) {
      TesseraException failure;
      Reason reason;
      try {
        return tryOnce(decide);
      } catch (NotAppliedException e) {
        failure = isInDoubt ? new UnknownOutcomeException(id, e.reason) : e;
        reason = e.reason;
      } catch (UnknownOutcomeException e) {
        failure = e;
        reason = e.reason;
      }
      if (!reason.equals(Reason.STALE)) {
        throw failure;
      }
      // Keys that keep changing must not hide a try that has run.
      Optional<Receipt> earlier =
          isInDoubt ? bounded().peek(id).flatMap(this::replay) : Optional.empty();
      if (earlier.isPresent()) {
        return earlier.get();
      } else if (deadline - Pace.now() < 2 * pause) {
        throw failure;
      }
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pause));
    }
  }

  private Receipt tryOnce(Function<Reads, Transaction> decide) {
    Reads reads = new Reads(key -> bounded().get(key));
    try {
      return commit(decide.apply(reads), reads);
    } catch (Throwable e) { // Kotlin throws checked exceptions from anywhere, and errors too.
      if (e instanceof NotAppliedException
          || e instanceof UnknownOutcomeException unknown && unknown.id().equals(id)) {
        throw e;
      }
      try {
        confirm(reads);
      } catch (RejectedException rejection) {
        return settle().orElseThrow(() -> rejection);
      }
      // It may have failed because an earlier try has been applied and has emptied the account.
      Optional<Receipt> earlier = settle();
      if (earlier.isEmpty()) {
        throw e;
      }
      return earlier.get();
    }
  }

  private Receipt commit(Transaction decided, Reads reads) {
    if (!decided.writes() && !isSaved) {
      // Under an earlier try's id, a resend would be a replay, which has no results.
      Optional<Receipt> earlier = settle();
      if (earlier.isPresent()) {
        return earlier.get();
      }
      id = null;
      isInDoubt = false;
    }
    Request<?, TransactResponse> request = decided.seal(id, isInDoubt, reads.versions());
    // A resend under the id would be a replay, which has no results.
    Receipt read = isSaved && !decided.writes() ? read(decided, reads) : null;
    Receipt receipt = send(request);
    if (read == null || !receipt.isReplayed() || !receipt.isCommitted()) {
      return receipt;
    } else if (!read.isCommitted()) {
      // Its guards have come true in between.
      read = read(decided, reads);
    }
    return new Receipt(receipt.outcome(), receipt.id(), true, read.results());
  }

  private Receipt send(Request<?, TransactResponse> request) {
    id = request.id();
    try {
      return bounded().send(request);
    } catch (UnknownOutcomeException e) {
      // A premise that a key is absent can come true again, and let a late sending run.
      isInDoubt = true;
      throw e;
    }
  }

  private Receipt read(Transaction transaction, Reads reads) {
    return bounded().send(transaction.sealAs(null, false, reads.versions()));
  }

  /** Throws if what was read may never have held together, or if that cannot be tested. */
  private void confirm(Reads reads) {
    if (reads.versions().size() > 1 && !read(new Transaction(), reads).isCommitted()) {
      throw RejectedException.invalid("the function has read more than one transaction may");
    }
  }

  /** Returns the receipt of a try that has run. If there is none, none ever will. */
  private Optional<Receipt> settle() {
    if (!isInDoubt) {
      return Optional.empty();
    }
    return replay(bounded().outcome(id));
  }

  private Optional<Receipt> replay(Outcome outcome) {
    return outcome.verdict() == Verdict.CANCELLED
        ? Optional.empty()
        : Optional.of(new Receipt(outcome, Optional.of(id), true, List.of()));
  }

  private Client bounded() {
    return client.withTimeout(Duration.ofNanos(deadline - Pace.now()));
  }
}
