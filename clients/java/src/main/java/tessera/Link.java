package tessera;

import static tessera.Pace.MILLISECOND;
import static tessera.Pace.SECOND;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import tessera.Health.Standing;
import tessera.v1.ResponseBatch;
import tessera.v1.TaggedResponse;

/**
 * Holds the sendings to one address, and knows which of them have left this process. It has one
 * connection at a time, which it opens when there is something to send.
 */
final class Link {
  /** Makes a key that nobody writes, beside one that the caller's certificate allows. */
  private static final ByteString PROBE_SUFFIX = ByteString.copyFromUtf8("\0tessera-probe");

  private static final int KEY_BYTES_MAX = 4096;
  private static final long PROBE_TIMEOUT = 500 * MILLISECOND;
  private static final long REDIAL_PAUSE = 50 * MILLISECOND;

  /** A distrusted link is probed for so long after a call would have used it. */
  private static final long INTEREST_MAX = SECOND;

  final String address;
  private final Cluster cluster;
  private final Health health = new Health();
  private final Map<Long, Sending> open = new HashMap<>();

  /** The tags of those that have yet to leave. */
  private final Queue<Long> outbox = new ArrayDeque<>();

  private Connection connection;
  private long mayDialAt;
  private long lastTag;
  private Sending probe;

  /** Probes read beside this key, once some call has named one. */
  private ByteString near;

  private long interest;

  Link(Cluster cluster, String address) {
    this.cluster = cluster;
    this.address = address;
  }

  Standing standing() {
    return health.standing();
  }

  boolean uses(Connection one) {
    return connection == one;
  }

  boolean isArriving() {
    return connection != null && connection.isArriving();
  }

  boolean isIdle() {
    return open.isEmpty() && interest == 0;
  }

  /** A call would have used the link, had it been trusted. */
  void want(ByteString home) {
    near = home;
    interest = INTEREST_MAX;
    cluster.watch();
  }

  void send(Sending sending) {
    if (sending != probe && !sending.request.asksForMap()) {
      near = sending.request.home();
    }
    if (connection == null) {
      long pause = Math.max(0, mayDialAt - sending.began);
      mayDialAt = sending.began + pause + REDIAL_PAUSE;
      connection = new Connection(cluster, this, pause);
    }
    sending.tag = ++lastTag;
    open.put(sending.tag, sending);
    outbox.add(sending.tag);
    connection.writeSoon();
    cluster.watch();
  }

  /** Makes sure that the sending will not leave, unless it already has. */
  void withdraw(Sending sending) {
    open.remove(sending.tag);
    if (sending.unary != null) {
      sending.unary.cancel("the call has ended", null);
    }
  }

  /** Returns the next sending to write, which counts as having left, or null. */
  Sending takeNext() {
    for (Long tag; (tag = outbox.poll()) != null; ) {
      Sending sending = open.get(tag);
      if (sending != null) {
        sending.hasLeft = true;
        return sending;
      }
    }
    return null;
  }

  void receive(ResponseBatch batch) {
    if (batch.getEpoch() > cluster.routing().epoch) {
      cluster.refresh(this);
    }
    for (TaggedResponse tagged : batch.getResponsesList()) {
      Failure failure = null;
      if (tagged.hasFailure()) {
        Status told = Status.fromCodeValue(tagged.getFailure().getCode());
        failure = Failure.ofRequest(told.getCode(), tagged.getFailure().getMessage());
      }
      health.answered(failure);
      end(tagged.getTag(), tagged.getResponse(), failure);
    }
  }

  /** A map is no sign of health, since a node that is cut off has one too. */
  void receiveUnary(Sending sending, Object answer, Failure failure) {
    if (failure == null && !sending.request.asksForMap()) {
      health.answered(null);
    }
    end(sending.tag, answer, failure);
  }

  /** The connection's last word. */
  void broke(Failure failure) {
    connection = null;
    outbox.clear();
    // A node that is short of room closes idle connections. Probes and a new map would push out
    // those of other clients.
    if (open.isEmpty() && standing() == Standing.TRUSTED) {
      return;
    }
    health.broke();
    if (standing() == Standing.BROKEN) {
      cluster.refresh(null);
    }
    List.copyOf(open.keySet()).forEach(tag -> end(tag, null, failure));
  }

  void hangUp() {
    if (connection != null) {
      connection.close(Failure.unknown("the node there does not serve"));
    }
  }

  void tick() {
    if (isIdle()) {
      return;
    }
    cluster.watch();
    interest = Math.max(0, interest - Health.TICK);
    long quiet = cluster.pace.quiet();
    if (health.tick(!open.isEmpty(), quiet)) {
      List.copyOf(open.values()).forEach(sending -> sending.listener.wentSilent());
    }
    if (probe != null && Pace.now() > probe.deadline) {
      end(probe.tag, null, Failure.unknown("the probe timed out"));
    } else if (probe == null && near != null && health.takeProbe(quiet)) {
      sendProbe(quiet);
    }
    // A large message on a slow network looks like silence.
    if (health.hasProvedUseless()
        && connection != null
        && (standing() == Standing.SHUNNED || !isMoving())) {
      hangUp();
    }
  }

  private boolean isMoving() {
    return connection.isMoving() || open.values().stream().anyMatch(Sending::isInTransit);
  }

  private void end(long tag, Object answer, Failure failure) {
    Sending sending = open.remove(tag);
    if (sending != null) {
      sending.listener.ended(sending, answer, failure);
    }
  }

  /**
   * Sends a read, which also fails on a node that is cut off from its peers. A trusted node need
   * not run it, so probes add nothing to a busy one. Only a read that has run wins trust back.
   */
  private void sendProbe(long quiet) {
    ByteString key = near.concat(PROBE_SUFFIX);
    Transaction read = new Transaction().get(key.substring(0, Math.min(key.size(), KEY_BYTES_MAX)));
    long now = Pace.now();
    Sending.Listener judge =
        (sending, answer, failure) -> {
          probe = null;
          health.probed(failure == null && Pace.now() - now < quiet);
        };
    probe = new Sending(read.seal(), judge, this, now, now + Math.max(PROBE_TIMEOUT, quiet));
    probe.asksOnlyIfAlive = standing() == Standing.TRUSTED;
    send(probe);
  }
}
