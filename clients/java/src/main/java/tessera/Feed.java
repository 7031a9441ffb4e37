package tessera;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import io.grpc.ManagedChannel;
import io.grpc.Status.Code;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.FeedCall.News;
import tessera.v1.FollowRequest;

/**
 * Follows the change feed of {@code tessera feed serve}, and goes on from the same place when a
 * server fails. One thread reads it, and any may close it.
 */
public final class Feed implements Iterable<FeedBatch>, AutoCloseable {
  private static final int REDIAL_PAUSE_MILLISECONDS = 200;

  private final Iterator<String> addresses;
  private final FollowRequest.Builder request;
  private final long timeout;
  private final Dialer dialer;

  /** The further IP addresses of the name that was looked up last. */
  private final Queue<Supplier<ManagedChannel>> untried = new ArrayDeque<>();

  private String address;
  private volatile FeedCall call;
  private volatile boolean isClosed;

  /**
   * Takes the HOST:PORT of any number of servers, with commas between. It connects when it is first
   * read.
   */
  public Feed(String addresses, FeedOptions options) {
    this.addresses = Iterators.cycle(Addresses.parse(addresses));
    request = options.request.clone();
    timeout = options.connection.timeout;
    dialer = Dialer.start(options.connection, Dialer::lookUpAnew, "feed", "node");
  }

  /**
   * Waits for the next batch. One comes at least once a second, even if it is empty.
   *
   * @throws RejectedException if the feed cannot go on
   * @throws NotAppliedException if no server answers in time; another call then skips and repeats
   *     nothing
   */
  public FeedBatch next() {
    try {
      News news = receive();
      for (long failedAt = System.nanoTime(); news.batch() == null; news = receive()) {
        hangUp();
        Failure failure = news.failure();
        if (failure.code() != Code.UNKNOWN) {
          throw new RejectedException(failure.code(), failure.message());
        } else if (System.nanoTime() - failedAt >= timeout) {
          throw new NotAppliedException(new Reason(address + ": " + failure.message(), false));
        }
        Thread.sleep(REDIAL_PAUSE_MILLISECONDS);
      }
      return read(news.batch());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new NotAppliedException(Reason.INTERRUPTED);
    }
  }

  /** Gives what {@link #next} does, and ends only by its exceptions. */
  @Override
  public Iterator<FeedBatch> iterator() {
    return Stream.generate(this::next).iterator();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    hangUp();
    dialer.loop().parent().shutdownGracefully();
  }

  private FeedBatch read(tessera.v1.FeedBatch told) {
    try {
      FeedBatch batch = FeedBatch.of(told);
      request.setAfter(batch.cursor());
      return batch;
    } catch (RuntimeException e) {
      // The call has passed this batch, and the cursor has not.
      hangUp();
      throw e;
    }
  }

  private News receive() throws InterruptedException {
    try {
      if (call == null && untried.isEmpty() && !isClosed) {
        address = addresses.next();
        untried.addAll(dialer.lookUp(address).get());
      }
    } catch (ExecutionException e) {
      return new News(null, Failure.unknown(Throwables.getRootCause(e).toString()));
    }
    return openCall().next();
  }

  private synchronized FeedCall openCall() {
    if (isClosed) {
      throw new NotAppliedException(Reason.CLOSED);
    } else if (call == null) {
      call = new FeedCall(untried.remove().get(), request.build());
    }
    return call;
  }

  private synchronized void hangUp() {
    if (call != null) {
      call.close();
      call = null;
    }
  }
}
