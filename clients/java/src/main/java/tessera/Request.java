package tessera;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.util.List;
import tessera.v1.ReadSnapshotRequest;
import tessera.v1.TransactRequest;

/**
 * What a call asks.
 *
 * @param home the key whose replicas are asked, or null if the question is for the map
 * @param id null unless the request writes, or asks about one that does
 * @param isInDoubt an earlier call may have sent that id
 * @param written the least and the greatest key that it writes, or none
 */
record Request<Q, A>(
    MethodDescriptor<Q, A> method,
    Q body,
    ByteString home,
    RequestId id,
    boolean isInDoubt,
    List<ByteString> written) {
  Request(MethodDescriptor<Q, A> method, Q body, ByteString home, RequestId id, boolean isInDoubt) {
    this(method, body, home, id, isInDoubt, List.of());
  }

  boolean asksForMap() {
    return home == null;
  }

  int bytes() {
    return body instanceof TransactRequest steps ? steps.getSerializedSize() : 0;
  }

  /** It has a get or a scan, so its answer may be large. */
  boolean reads() {
    return body instanceof ReadSnapshotRequest
        || (body instanceof TransactRequest steps
            && steps.getOperationsList().stream().anyMatch(it -> it.hasGet() || it.hasScan()));
  }
}
