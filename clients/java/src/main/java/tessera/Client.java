package tessera;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.stream.Stream;
import tessera.v1.GetOutcomeRequest;
import tessera.v1.GetOutcomeResponse;
import tessera.v1.StoreGrpc;
import tessera.v1.TransactResponse;

/**
 * The client of Tessera. Make one for the process, and share it between threads: calls that are
 * open at the same time share a stream to each node, and travel in batches.
 *
 * <p>A transaction goes to a replica of one of its keys. If that node is silent, broken or refuses,
 * it goes to another under the same id, so it still runs at most once. A {@link TesseraException}
 * says whether it may have. That holds for a call whose thread is interrupted too.
 */
public final class Client implements AutoCloseable {
  private final Cluster cluster;
  private final Executor executor;
  private final long timeout;

  private Client(Cluster cluster, Executor executor, long timeout) {
    this.cluster = cluster;
    this.executor = executor;
    this.timeout = timeout;
  }

  /** Connects without TLS, and with the default options. */
  public static Client connect(String addresses) {
    return connect(addresses, new Options());
  }

  /**
   * Learns the map from any one of the addresses, which are those of nodes or of a load balancer.
   * Each is HOST:PORT, with commas between.
   */
  public static Client connect(String addresses, Options options) {
    Cluster cluster = Cluster.connect(Addresses.parse(addresses), options, Dialer::lookUpAnew);
    return new Client(cluster, options.executor, options.timeout);
  }

  /** Returns a cheap view whose calls have another timeout. Closing either one closes both. */
  public Client withTimeout(Duration time) {
    return new Client(cluster, executor, Options.nanoseconds(time));
  }

  /** Runs a transaction. A failed guard is a verdict, not an exception. */
  public Receipt transact(Transaction transaction) {
    return send(transaction.seal());
  }

  /**
   * Runs a transaction without waiting. The future ends within the timeout, and cancelling it stops
   * nothing. The client sets no limit on how many are open.
   */
  public CompletableFuture<Receipt> transactAsync(Transaction transaction) {
    try {
      Request<?, TransactResponse> request = transaction.seal();
      return handOver(
          Call.start(cluster, request, timeout), told -> Receipt.of(request.id(), told));
    } catch (RejectedException e) {
      // Callbacks get every other failure in this wrapper too.
      return CompletableFuture.failedFuture(new CompletionException(e));
    }
  }

  /** Reads a key. */
  public Optional<Entry> get(ByteString key) {
    return commit(new Transaction().get(key)).entry(0);
  }

  /** The same, for text. */
  public Optional<Entry> get(String key) {
    return get(copyFromUtf8(key));
  }

  /** Sets a key's value. */
  public void put(ByteString key, ByteString value) {
    commit(new Transaction().put(key, value));
  }

  /** The same, for text. */
  public void put(String key, String value) {
    put(copyFromUtf8(key), copyFromUtf8(value));
  }

  /** Sets a key's value for a while, as a {@link Transaction} does. */
  public void put(ByteString key, ByteString value, Duration keepFor) {
    commit(new Transaction().put(key, value, keepFor));
  }

  /** The same, for text. */
  public void put(String key, String value, Duration keepFor) {
    put(copyFromUtf8(key), copyFromUtf8(value), keepFor);
  }

  /** Removes a key. */
  public void delete(ByteString key) {
    commit(new Transaction().delete(key));
  }

  /** The same, for text. */
  public void delete(String key) {
    delete(copyFromUtf8(key));
  }

  /** Reads a whole span lazily, in pages of the scan's limit. Writes may fall between two pages. */
  public Stream<Entry> scan(Scan scan) {
    return Streams.stream(Iterators.concat(new Pages(scan)));
  }

  /**
   * Opens a view of one moment for ten minutes. It has every transaction that was answered before,
   * and holds up no writer. It has the keys that begin with one of the prefixes, or else all that
   * the certificate covers.
   */
  public Snapshot snapshot(String... prefixes) {
    return snapshot(
        Stream.of(prefixes).map(ByteString::copyFromUtf8).toList(), Duration.ofMinutes(10));
  }

  /** The same, with a lifetime of up to an hour. */
  public Snapshot snapshot(List<ByteString> prefixes, Duration lifetime) {
    return new Snapshot(cluster, timeout, prefixes, lifetime);
  }

  /**
   * Says what became of a transaction. One that has not run is cancelled, so the answer is final.
   * If the question fails, that is an {@link UnknownOutcomeException}, unless the id is malformed.
   */
  public Outcome outcome(RequestId id) {
    return Outcome.of(id, askOutcome(id, false).await().getOutcome());
  }

  /** Asks for the {@link #outcome} without waiting. */
  public CompletableFuture<Outcome> outcomeAsync(RequestId id) {
    return handOver(askOutcome(id, false), told -> Outcome.of(id, told.getOutcome()));
  }

  /**
   * Returns the {@link #outcome}, if there is one so far. If there is none, it may still commit.
   */
  public Optional<Outcome> peek(RequestId id) {
    return Optional.of(askOutcome(id, true).await().getOutcome())
        .filter(told -> told.getVerdict() != tessera.v1.Verdict.VERDICT_NOT_SEEN)
        .map(told -> Outcome.of(id, told));
  }

  /**
   * Runs {@code decide} on this thread, and commits the transaction that it returns if no key that
   * it read has changed. Otherwise it runs it again, until the timeout, so it must have no other
   * effects. All tries have one id, and at most one is applied.
   */
  public Receipt readThenWrite(Function<Reads, Transaction> decide) {
    return new Tries(this, null, timeout).run(decide);
  }

  /**
   * The same, under an id that the caller has saved. After a crash, ask for its outcome or make
   * this call again. If a try has already run, the receipt is a replay of that, whatever {@code
   * decide} says now. If it throws an exception of its own, the id is cancelled.
   */
  public Receipt readThenWrite(RequestId id, Function<Reads, Transaction> decide) {
    return new Tries(this, Objects.requireNonNull(id), timeout).run(decide);
  }

  /** Returns the id of the cluster that the client keeps to. */
  public String cluster() {
    return cluster.id();
  }

  /** Returns the epoch of the client's map, which follows the cluster's while requests flow. */
  public long epoch() {
    return cluster.routing().epoch;
  }

  /** Ends the connections. Calls that are open fail, and say whether they may have been applied. */
  @Override
  public void close() {
    cluster.close();
  }

  Receipt send(Request<?, TransactResponse> request) {
    return Receipt.of(request.id(), Call.start(cluster, request, timeout).await());
  }

  private Receipt commit(Transaction transaction) {
    Receipt receipt = transact(transaction);
    if (!receipt.isCommitted()) {
      throw new NotAppliedException(
          new Reason("the verdict was " + receipt.outcome().verdict(), false));
    }
    return receipt;
  }

  private Call<GetOutcomeResponse> askOutcome(RequestId id, boolean peek) {
    var body = GetOutcomeRequest.newBuilder().setId(id.message()).setPeek(peek).build();
    // The answer will not tell whether there is a newer map.
    cluster.tryExecute(() -> cluster.refresh(null));
    return Call.start(
        cluster,
        new Request<>(StoreGrpc.getGetOutcomeMethod(), body, id.homeKey(), id, true),
        timeout);
  }

  /** Unlike thenApplyAsync, this takes failures off the event loop too. */
  private <A, T> CompletableFuture<T> handOver(Call<A> call, Function<A, T> read) {
    return call.result.handleAsync(
        (answer, error) -> {
          if (error != null) {
            throw (TesseraException) error;
          }
          return read.apply(answer);
        },
        this::complete);
  }

  /** An executor that is full or shut down must not hide a verdict. */
  private void complete(Runnable completion) {
    try {
      executor.execute(completion);
    } catch (RejectedExecutionException e) {
      completion.run();
    }
  }

  private final class Pages extends AbstractIterator<Iterator<Entry>> {
    private Scan rest;

    Pages(Scan scan) {
      rest = scan;
    }

    @Override
    protected Iterator<Entry> computeNext() {
      if (rest == null) {
        return endOfData();
      }
      Receipt.Result page = commit(new Transaction().scan(rest)).results().get(0);
      boolean isLast = !page.hasMore() || page.entries().isEmpty();
      rest = isLast ? null : rest.beyond(Iterables.getLast(page.entries()).key());
      return page.entries().iterator();
    }
  }
}
