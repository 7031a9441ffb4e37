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

  private final ManagedChannel channel;
  private final ClientCall<FollowRequest, FeedBatch> call;
  private final BlockingQueue<News> news = new LinkedBlockingQueue<>();

  FeedCall(ManagedChannel channel, FollowRequest request) {
    this.channel = channel;
    call = channel.newCall(FeedGrpc.getFollowMethod(), CallOptions.DEFAULT);
    call.start(this, new Metadata());
    call.sendMessage(request);
    call.halfClose();
    call.request(1);
  }

  News next() throws InterruptedException {
    News next = news.poll(SILENT_SECONDS_MAX, SECONDS);
    call.request(1);
    return next == null ? new News(null, Failure.unknown("the server is silent")) : next;
  }

  void close() {
    news.add(new News(null, Failure.unknown("the call was closed")));
    channel.shutdownNow();
  }

  @Override
  public void onMessage(FeedBatch batch) {
    news.add(
        Certificates.hasRole(call.getAttributes(), "feed", "node")
            ? new News(batch, null)
            : new News(null, Failure.unknown("its certificate is not a feed's")));
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    news.add(new News(null, Failure.of(status, trailers)));
  }
}
