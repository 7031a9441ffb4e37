package tessera;

import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that pass, those of unfinished answers too. */
final class Traffic extends ClientStreamTracer.Factory {
  final AtomicLong bytes = new AtomicLong();

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    return new ClientStreamTracer() {
      @Override
      public void inboundWireSize(long size) {
        bytes.addAndGet(size);
      }

      @Override
      public void outboundWireSize(long size) {
        bytes.addAndGet(size);
      }
    };
  }
}
