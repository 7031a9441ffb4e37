package tessera;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/** Settings for {@link Client#connect}. Each method changes them, and returns them. */
public final class Options {
  Path certs;
  String cluster;
  String region = "";
  long timeout = 10 * Pace.SECOND;
  long slow = 30 * Pace.MILLISECOND;
  Executor executor = ForkJoinPool.commonPool();

  /** Begins with the defaults. */
  public Options() {}

  /** Cuts it to a year, so that sums of times cannot overflow. */
  static long nanoseconds(Duration time) {
    return Math.max(0, Math.min(NANOSECONDS.convert(time), DAYS.toNanos(365)));
  }

  /**
   * Turns mutual TLS on. The folder has ca.crt, tls.crt and tls.key, as {@code tessera cert} makes
   * it. It is read again for each connection, so renewing needs no restart.
   */
  public Options certs(Path folder) {
    certs = requireNonNull(folder);
    return this;
  }

  /**
   * Sets the id of the only cluster to talk to, as {@code tessera status} shows it. Without it, the
   * client keeps to the cluster of the first node that answers.
   */
  public Options cluster(String id) {
    checkArgument(
        id.matches("[0-9a-f]{16}"),
        "a cluster's id is the 16 hexadecimal digits that `tessera status` shows");
    cluster = id;
    return this;
  }

  /**
   * Sets the region or zone whose replicas are asked first. Without it, the client finds the
   * nearest region, if the cluster has several.
   */
  public Options region(String name) {
    region = requireNonNull(name);
    return this;
  }

  /** Sets how long a call is tried, resends included. The default is 10 s. */
  public Options timeout(Duration time) {
    checkArgument(nanoseconds(time) > 0, "the timeout must be positive");
    timeout = nanoseconds(time);
    return this;
  }

  /**
   * Sets the least time for which a node may answer nothing before its requests go to another. The
   * client adds to it from the waits that it sees. The default is 30 ms.
   */
  public Options slow(Duration time) {
    checkArgument(nanoseconds(time) > 0, "the time after which a node is slow must be positive");
    slow = nanoseconds(time);
    return this;
  }

  /**
   * Sets where futures are completed, and so where their callbacks run. The default is the common
   * pool. {@code Runnable::run} costs less, but then a slow callback holds up every call.
   */
  public Options executor(Executor executor) {
    this.executor = requireNonNull(executor);
    return this;
  }
}
