package tessera;

import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that pass, those of unfinished answers too. */
final class Traffic extends ClientStreamTracer.Factory {
  final AtomicLong bytes = new AtomicLong();

  /** When the last bytes of an unfinished answer came, or null if there is none. */
  private volatile Long arrivedAt;

  /** Whether the node is in the middle of a large answer. */
  boolean isArriving() {
    Long last = arrivedAt;
    return last != null && Pace.now() - last < Pace.SECOND;
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    return new ClientStreamTracer() {
      @Override
      public void inboundWireSize(long size) {
        bytes.addAndGet(size);
        arrivedAt = Pace.now();
      }

      @Override
      public void inboundMessageRead(int number, long wireSize, long size) {
        arrivedAt = null;
      }

      @Override
      public void outboundWireSize(long size) {
        bytes.addAndGet(size);
      }
    };
  }
}
