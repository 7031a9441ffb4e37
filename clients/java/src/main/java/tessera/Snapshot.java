package tessera;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tessera.v1.CloseSnapshotRequest;
import tessera.v1.OpenSnapshotRequest;
import tessera.v1.OpenSnapshotResponse;
import tessera.v1.ReadSnapshotRequest;
import tessera.v1.ReadSnapshotResponse;
import tessera.v1.SnapshotsGrpc;

/**
 * The rows as they were at one moment. Threads may share it. Once it has ended or is lost, a read
 * throws a {@link RejectedException} with the code OUT_OF_RANGE. What it gave before was right.
 */
public final class Snapshot implements AutoCloseable {
  /** A snapshot ends by itself, so its closing is not tried for longer. */
  private static final long CLOSE_TIMEOUT = 2 * Pace.SECOND;

  private static final Duration LONGEST = Duration.ofMillis(Integer.MAX_VALUE);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Cluster cluster;
  private final long timeout;

  /** All its calls go to the first replica of this key, which reads ahead for them. */
  private final ByteString home;

  private final OpenSnapshotResponse opened;

  Snapshot(Cluster cluster, long timeout, List<ByteString> prefixes, Duration lifetime) {
    if (lifetime.isNegative() || lifetime.isZero()) {
      throw RejectedException.invalid("a snapshot cannot last for " + lifetime);
    }
    this.cluster = cluster;
    this.timeout = timeout;
    home = prefixes.isEmpty() ? cluster.routing().ownPrefix : prefixes.get(0);
    long milliseconds = (lifetime.compareTo(LONGEST) < 0 ? lifetime : LONGEST).toMillis();
    var question = OpenSnapshotRequest.newBuilder().addAllPrefixes(prefixes);
    question.setLifetimeMs((int) Math.max(1, milliseconds));
    byte[] id = new byte[16];
    RANDOM.nextBytes(id);
    question.setOpeningId(ByteString.copyFrom(id));
    try {
      opened = start(SnapshotsGrpc.getOpenMethod(), question.build(), timeout).await();
    } catch (TesseraException e) {
      // A node may have opened it all the same.
      startClosing(CloseSnapshotRequest.newBuilder().setOpening(question));
      throw e;
    }
  }

  /** It has exactly the transactions with earlier timestamps, as an export at this time has. */
  public Instant at() {
    return Instant.EPOCH.plusNanos(opened.getAtUnixNs());
  }

  /** Reads a key. */
  public Optional<Entry> get(ByteString key) {
    return scan(new Scan(key, key.concat(ByteString.copyFrom(new byte[1])), 1, false)).findFirst();
  }

  /** The same, for text. */
  public Optional<Entry> get(String key) {
    return get(copyFromUtf8(key));
  }

  /**
   * Reads a whole span lazily. The first page has at most the scan's limit, and the later ones
   * about 1 MiB.
   */
  public Stream<Entry> scan(Scan scan) {
    return scan(scan, ByteString.EMPTY);
  }

  /** Reads only the keys that end with the suffix, which the nodes pick out. */
  public Stream<Entry> scan(Scan scan, ByteString suffix) {
    return Streams.stream(Iterators.concat(new Pages(scan.message(), suffix))).map(Entry::of);
  }

  /** The same, for text. */
  public Stream<Entry> scan(Scan scan, String suffix) {
    return scan(scan, copyFromUtf8(suffix));
  }

  /**
   * Lets the nodes free it, even if the thread is interrupted. If none can be told, it ends with
   * its lifetime.
   */
  @Override
  public void close() {
    var closing = startClosing(CloseSnapshotRequest.newBuilder().setSnapshot(opened.getSnapshot()));
    if (!cluster.loop.inEventLoop()) {
      closing.join();
    }
  }

  /** What has been read is right, so the result never fails. */
  private CompletableFuture<?> startClosing(CloseSnapshotRequest.Builder question) {
    long patience = Math.min(CLOSE_TIMEOUT, timeout);
    return cluster.keepOpenFor(start(SnapshotsGrpc.getCloseMethod(), question.build(), patience));
  }

  private <Q, A> Call<A> start(MethodDescriptor<Q, A> method, Q question, long patience) {
    return Call.start(cluster, new Request<>(method, question, home, null, false), patience);
  }

  private final class Pages extends AbstractIterator<Iterator<tessera.v1.Entry>> {
    private final ByteString suffix;
    private tessera.v1.Scan rest;

    Pages(tessera.v1.Scan scan, ByteString suffix) {
      this.suffix = suffix;
      rest = scan;
    }

    @Override
    protected Iterator<tessera.v1.Entry> computeNext() {
      if (rest == null) {
        return endOfData();
      }
      var question = ReadSnapshotRequest.newBuilder().setSnapshot(opened.getSnapshot());
      question.setScan(rest).setSuffix(suffix);
      ReadSnapshotResponse page =
          start(SnapshotsGrpc.getReadMethod(), question.build(), timeout).await();
      rest = page.hasRest() ? page.getRest() : null;
      return page.getEntriesList().iterator();
    }
  }
}
