package tessera;

import java.util.concurrent.ThreadLocalRandom;

/**
 * How long to wait for a node, and how many extra sendings the cluster can be asked to bear. All
 * times within the client are nanoseconds.
 */
final class Pace {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  private static final long ORIGIN = System.nanoTime();
  private static final long BACKOFF_MIN = 5 * MILLISECOND;
  private static final long BACKOFF_MAX = 500 * MILLISECOND;

  /** The median moves by one part in this many with each answer. */
  private static final int MEDIAN_INERTIA = 64;

  final Budget retries = new Budget(10);

  /**
   * They are few: a request that is late because its key is busy would join the same queue twice.
   */
  final Budget hedges = new Budget(500);

  final long slow;

  /** Of the waits for answers. Unlike a mean, it is not dragged up by one slow node. */
  private long median;

  Pace(long slow) {
    this.slow = slow;
  }

  static long now() {
    return System.nanoTime() - ORIGIN;
  }

  static long backoff(int failures) {
    long most = Math.min(BACKOFF_MAX, BACKOFF_MIN << Math.min(failures, 10));
    return ThreadLocalRandom.current().nextLong(most / 2, most);
  }

  /** For how long a node may owe answers and give none. */
  long quiet() {
    return slow + median;
  }

  /**
   * A resend that brings an answer pays for more than itself, so each kind multiplies while it
   * mostly helps, and dies out while it does not.
   */
  void answered(long wait, Budget paidFrom) {
    long step = median == 0 ? SECOND : median / MEDIAN_INERTIA + 1000;
    median = Math.min(Math.max(wait, median - step), Math.min(median + step, SECOND));
    retries.earn(retries.perAnswer);
    hedges.earn(hedges.perAnswer);
    if (paidFrom != null) {
      paidFrom.earn(1.5);
    }
  }

  /** Resends are earned by answers, so they are a bounded share of the work that gets done. */
  static final class Budget {
    /** Time lets a client that gets no answers find out that the cluster is back. */
    static final double PER_SECOND = 50;

    static final double SAVED_MAX = 1000;

    private final double perAnswer;
    private double resends = SAVED_MAX;
    private long countedAt;

    private Budget(int answersPerResend) {
      perAnswer = 1.0 / answersPerResend;
    }

    boolean spend(long now) {
      earn(PER_SECOND * (now - countedAt) / SECOND);
      countedAt = now;
      if (resends < 1) {
        return false;
      }
      resends--;
      return true;
    }

    private void earn(double more) {
      resends = Math.min(SAVED_MAX, resends + more);
    }
  }
}
