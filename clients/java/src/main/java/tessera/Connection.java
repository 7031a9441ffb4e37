package tessera;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tessera.Pace.MILLISECOND;
import static tessera.Pace.SECOND;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import tessera.v1.RequestBatch;
import tessera.v1.ResponseBatch;
import tessera.v1.StoreGrpc;
import tessera.v1.TaggedRequest;
import tessera.v1.TransactRequest;

/**
 * One stream to one node, from the dialling until it breaks. The channel ends with its stream, so
 * gRPC's resolver, backoff and retries have no say in what is sent where.
 */
final class Connection {
  /** A batch ends with the request that takes it past this, which keeps it within the limit. */
  private static final int BATCH_BYTES = 256 << 10;

  /** Answers do not wait for a turn of the event loop for each batch before them. */
  private static final int BATCHES_AHEAD = 1024;

  /** Far more than probes come to. */
  private static final int MOVING_BYTES_MIN = 32 << 10;

  /** With the handshakes of TLS and HTTP/2. */
  private static final long CONNECT_TIMEOUT = 3 * SECOND;

  /** A name's next IP address is tried after so long, while earlier ones stay open (RFC 8305). */
  private static final long NEXT_ADDRESS_PAUSE = 250 * MILLISECOND;

  private final Cluster cluster;
  private final Link link;
  private final Queue<Supplier<ManagedChannel>> untried = new ArrayDeque<>();
  private final List<Stream> dialling = new ArrayList<>();
  private final Traffic traffic = new Traffic();
  private Stream chosen;
  private boolean willWrite;

  Connection(Cluster cluster, Link link, long pause) {
    this.cluster = cluster;
    this.link = link;
    cluster.after(
        pause,
        () -> cluster.dialer.lookUp(link.address).whenCompleteAsync(this::lookedUp, cluster.loop));
  }

  boolean isArriving() {
    return traffic.isArriving();
  }

  /** Also true while it dials, which has its own time limits. */
  boolean isMoving() {
    return chosen == null || traffic.bytes.getAndSet(0) >= MOVING_BYTES_MIN;
  }

  /** The calls that are queued already go first, so batches grow with the load and add no delay. */
  void writeSoon() {
    if (!willWrite && chosen != null) {
      willWrite = true;
      cluster.loop.execute(this::write);
    }
  }

  void close(Failure failure) {
    if (!link.uses(this)) {
      return;
    }
    stopDialling();
    if (chosen != null) {
      chosen.channel.shutdownNow();
      chosen = null;
    }
    link.broke(failure);
  }

  private void lookedUp(List<Supplier<ManagedChannel>> channels, Throwable error) {
    if (error != null) {
      close(Failure.unknown(Throwables.getRootCause(error).toString()));
    } else if (link.uses(this)) {
      untried.addAll(channels);
      dialNext();
    }
  }

  private void dialNext() {
    if (!untried.isEmpty()) {
      Stream stream = new Stream(untried.remove().get());
      dialling.add(stream);
      stream.call.start(stream, cluster.headers());
      stream.call.request(BATCHES_AHEAD);
      cluster.after(NEXT_ADDRESS_PAUSE, this::dialNext);
      cluster.after(
          CONNECT_TIMEOUT, () -> dialFailed(stream, Failure.unknown("connecting timed out")));
    }
  }

  private void dialFailed(Stream stream, Failure failure) {
    if (dialling.remove(stream)) {
      stream.channel.shutdownNow();
      dialNext();
      if (dialling.isEmpty()) {
        close(failure);
      }
    }
  }

  private void stopDialling() {
    untried.clear();
    dialling.forEach(stream -> stream.channel.shutdownNow());
    dialling.clear();
  }

  private void write() {
    willWrite = false;
    if (chosen == null || !chosen.call.isReady()) {
      return;
    }
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    long now = Pace.now();
    int bytes = 0;
    for (Sending sending; bytes < BATCH_BYTES && (sending = link.takeNext()) != null; ) {
      long left = Math.max(0, sending.deadline - now);
      if (sending.request.body() instanceof TransactRequest body) {
        batch.addRequests(
            TaggedRequest.newBuilder()
                .setTag(sending.tag)
                .setRequest(body)
                .setTimeoutMs(Ints.saturatedCast(left / MILLISECOND + 1))
                .setProbe(sending.asksOnlyIfAlive));
        bytes += body.getSerializedSize();
      } else {
        askUnary(sending, sending.request, left);
      }
    }
    if (batch.getRequestsCount() > 0) {
      chosen.call.sendMessage(batch.build());
    }
    if (bytes >= BATCH_BYTES) {
      writeSoon();
    }
  }

  private <Q, A> void askUnary(Sending sending, Request<Q, A> request, long left) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(left, NANOSECONDS);
    ClientCall<Q, A> call =
        chosen.channel.newCall(request.method(), options.withStreamTracerFactory(traffic));
    sending.unary = call;
    call.start(
        new ClientCall.Listener<>() {
          private A answer;

          @Override
          public void onMessage(A message) {
            answer = message;
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            link.receiveUnary(
                sending, answer, answer == null ? Failure.of(status, trailers) : null);
          }
        },
        cluster.headers());
    call.request(1);
    call.sendMessage(request.body());
    call.halfClose();
  }

  /** The stream to one of the name's IP addresses. The first that is ready is chosen. */
  private final class Stream extends ClientCall.Listener<ResponseBatch> {
    final ManagedChannel channel;
    final ClientCall<RequestBatch, ResponseBatch> call;

    Stream(ManagedChannel channel) {
      this.channel = channel;
      call =
          channel.newCall(
              StoreGrpc.getTransactStreamMethod(),
              CallOptions.DEFAULT.withStreamTracerFactory(traffic));
    }

    @Override
    public void onReady() {
      if (dialling.remove(this)) {
        stopDialling();
        chosen = this;
      }
      write();
    }

    @Override
    public void onMessage(ResponseBatch batch) {
      if (this == chosen) {
        traffic.bytes.set(0);
        call.request(1);
        link.receive(batch);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      Failure failure = Failure.of(status, trailers).forEachRequest();
      if (this == chosen) {
        close(failure);
      } else {
        dialFailed(this, failure);
      }
    }
  }
}
