package tessera;

import io.grpc.ClientCall;

/** One request on its way to one node. */
final class Sending {
  /** Whoever waits for a sending. */
  interface Listener {
    /** Gets either the answer, or a failure that is not null. */
    void ended(Sending sending, Object answer, Failure failure);

    default void wentSilent() {}
  }

  /** A request gets time to leave at this rate, since the system's buffers hide its progress. */
  private static final int SLOW_BYTES_PER_MILLISECOND = 256;

  final Request<?, ?> request;
  final Listener listener;
  final Link link;
  final long began;
  final long deadline;
  long tag;

  /** Null if the sending was free. */
  Pace.Budget paidFrom;

  /** Sets TaggedRequest.probe. */
  boolean asksOnlyIfAlive;

  /** It has been handed to gRPC. Until then it cannot have run. */
  boolean hasLeft;

  /** Null if it goes on the stream. */
  ClientCall<?, ?> unary;

  Sending(Request<?, ?> request, Listener listener, Link link, long began, long deadline) {
    this.request = request;
    this.listener = listener;
    this.link = link;
    this.began = began;
    this.deadline = deadline;
  }

  /**
   * Whether a large request or answer may be on its way, with which a second copy would share a
   * slow link. Half the time is kept for another node, in case only this one's link is slow.
   */
  boolean isInTransit() {
    long waited = Pace.now() - began;
    long leaving = request.bytes() / SLOW_BYTES_PER_MILLISECOND * Pace.MILLISECOND;
    return (waited < leaving || link.isArriving() && request.reads())
        && waited < deadline - Pace.now();
  }
}
