package tessera;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import tessera.v1.FeedBatch;
import tessera.v1.FeedGrpc;
import tessera.v1.FollowRequest;

/** One call to one server of the feed. It asks for a batch only once the last has been taken. */
final class FeedCall extends ClientCall.Listener<FeedBatch> {
  /** One of the two is null. */
  record News(FeedBatch batch, Failure failure) {}

  /** A server sends a batch every second. */
  private static final int SILENT_SECONDS_MAX = 5;

  /** So many bytes are part of a batch that is still arriving. */
  private static final int MOVING_BYTES_MIN = 8 << 10;

  private final ManagedChannel channel;
  private final ClientCall<FollowRequest, FeedBatch> call;
  private final Traffic traffic = new Traffic();
  private final BlockingQueue<News> news = new LinkedBlockingQueue<>();

  FeedCall(ManagedChannel channel, FollowRequest request) {
    this.channel = channel;
    call =
        channel.newCall(
            FeedGrpc.getFollowMethod(), CallOptions.DEFAULT.withStreamTracerFactory(traffic));
    call.start(this, new Metadata());
    call.sendMessage(request);
    call.halfClose();
    call.request(1);
  }

  News next() throws InterruptedException {
    News next;
    do {
      traffic.bytes.set(0);
      next = news.poll(SILENT_SECONDS_MAX, SECONDS);
    } while (next == null && traffic.bytes.get() >= MOVING_BYTES_MIN);
    call.request(1);
    return next == null ? new News(null, Failure.unknown("the server is silent")) : next;
  }

  void close() {
    news.add(new News(null, Failure.unknown("the call was closed")));
    channel.shutdownNow();
  }

  @Override
  public void onMessage(FeedBatch batch) {
    news.add(new News(batch, null));
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    news.add(new News(null, Failure.of(status, trailers)));
  }
}
