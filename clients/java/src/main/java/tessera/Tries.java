package tessera;

import static tessera.Pace.MILLISECOND;

import io.grpc.Status.Code;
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
      Request<?, TransactResponse> request;
      try {
        Reads reads = new Reads(key -> bounded().get(key));
        request = decide.apply(reads).seal(id, isInDoubt, reads.versions());
      } catch (Exception e) { // Kotlin and Lombok throw checked ones from any function.
        Optional<Receipt> earlier = abandon(e);
        if (earlier.isEmpty()) {
          throw e;
        }
        return earlier.get();
      }
      id = request.id();
      try {
        return bounded().send(request);
      } catch (RejectedException e) {
        // A rejection speaks for this try alone. Only a saved id can be another transaction's.
        if (isSaved && e.code() == Code.ALREADY_EXISTS) {
          throw e;
        }
        return abandon(e).orElseThrow(() -> e);
      } catch (NotAppliedException e) {
        pauseIfStale(e, e.reason, pause);
      } catch (UnknownOutcomeException e) {
        // A premise that a key is absent can come true again, and let a late sending run.
        isInDoubt = true;
        pauseIfStale(e, e.reason, pause);
      }
    }
  }

  private Client bounded() {
    return client.withTimeout(Duration.ofNanos(deadline - Pace.now()));
  }

  private void pauseIfStale(TesseraException failure, Reason reason, long pause) {
    if (!reason.equals(Reason.STALE) || deadline - Pace.now() < 2 * pause) {
      throw failure;
    }
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pause));
  }

  /**
   * Ends a call that cannot make another try. That may be because an earlier one has been applied
   * and has, say, emptied the account. So this cancels the id, or returns that try's receipt.
   */
  private Optional<Receipt> abandon(Exception cause) {
    if (!isInDoubt) {
      return Optional.empty();
    } else if (cause instanceof NotAppliedException failedRead) {
      throw new UnknownOutcomeException(id, failedRead.reason);
    }
    return Optional.of(bounded().outcome(id))
        .filter(outcome -> outcome.verdict() != Verdict.CANCELLED)
        .map(outcome -> new Receipt(outcome, Optional.of(id), true, List.of()));
  }
}
