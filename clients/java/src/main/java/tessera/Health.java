package tessera;

import static tessera.Pace.MILLISECOND;
import static tessera.Pace.SECOND;

/**
 * Judges one link. Lateness alone shuns no node, since a busy key is as late on all of them. It
 * counts time in ticks, so a pause of this process is not held against a node.
 */
final class Health {
  /** From best to worst. */
  enum Standing {
    TRUSTED,
    /** It answers, but has failed most requests, or has yet to pass its probes. */
    SHUNNED,
    /** Better than silent, since a new connection soon shows whether it works. */
    BROKEN,
    SILENT,
    /** Broken or silent, and it has never answered. */
    UNREACHED;

    boolean isInReach() {
      return this == TRUSTED || this == SHUNNED;
    }
  }

  static final long TICK = 5 * MILLISECOND;

  /** The weight of one answer in the running share of failures. */
  private static final double FAILURE_WEIGHT = 1.0 / 32;

  private static final int PROMPT_PROBES_NEEDED = 3;
  private static final long PROBE_PAUSE_MIN = 50 * MILLISECOND;
  private static final long PROBE_PAUSE_MAX = 500 * MILLISECOND;

  /** Behind a balancer, no node's own address ever answers. */
  private static final long UNREACHED_PAUSE_MAX = 10 * SECOND;

  /**
   * A connection that has served nothing for so long is replaced. A balancer may have led it to a
   * node that does not work, or its name may have another IP address by now.
   */
  private static final long FRUITLESS_MAX = 2 * SECOND;

  private Standing standing = Standing.TRUSTED;
  private boolean hasAnswered;
  private long silence;
  private long fruitless;
  private double failureShare;
  private long sinceProbe;
  private long probePause;
  private int promptProbes;

  Standing standing() {
    return standing;
  }

  /** Counts a node's answer, which is a success if the failure is null. */
  void answered(Failure failure) {
    hasAnswered = true;
    silence = 0;
    // Without a floor the share would dwindle into subnormal numbers, which are slow.
    failureShare = Math.max(1e-6, failureShare * (1 - FAILURE_WEIGHT));
    if (failure == null || failure.showsHealth()) {
      fruitless = 0;
    } else {
      failureShare += FAILURE_WEIGHT;
    }
    if (!standing.isInReach() || standing == Standing.TRUSTED && failureShare > 0.5) {
      lower(Standing.SHUNNED);
    }
  }

  void broke() {
    silence = 0;
    fruitless = 0;
    lower(Standing.BROKEN);
  }

  /** Returns whether the link has just been found silent. */
  boolean tick(boolean owes, long quiet) {
    sinceProbe += TICK;
    silence = owes ? silence + TICK : 0;
    if (standing != Standing.TRUSTED) {
      fruitless += TICK;
    }
    boolean isNews = silence > quiet && standing.compareTo(Standing.SILENT) < 0;
    if (isNews) {
      lower(Standing.SILENT);
    }
    return isNews;
  }

  /** Whether to probe now: to make an idle-looking node speak, or to let one win trust back. */
  boolean takeProbe(long quiet) {
    boolean isDue =
        standing == Standing.TRUSTED
            ? silence > quiet / 3
            : sinceProbe >= Math.max(PROBE_PAUSE_MIN, probePause);
    if (isDue) {
      sinceProbe = 0;
    }
    return isDue;
  }

  void probed(boolean hasPassed) {
    long pauseMax = hasAnswered ? PROBE_PAUSE_MAX : UNREACHED_PAUSE_MAX;
    probePause = hasPassed ? 0 : Math.min(pauseMax, Math.max(PROBE_PAUSE_MIN, 2 * probePause));
    promptProbes = hasPassed ? promptProbes + 1 : 0;
    if (promptProbes >= PROMPT_PROBES_NEEDED && standing != Standing.TRUSTED) {
      failureShare = 0;
      standing = Standing.TRUSTED;
    }
  }

  /** True once for each stretch of time in which the link served nothing. */
  boolean hasProvedUseless() {
    boolean isUseless = fruitless > FRUITLESS_MAX;
    if (isUseless) {
      fruitless = 0;
    }
    return isUseless;
  }

  private void lower(Standing to) {
    promptProbes = 0;
    standing = hasAnswered ? to : Standing.UNREACHED;
  }
}
