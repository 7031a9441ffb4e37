package tessera;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.Status.Code;

/** What ends one sending. Its code is the node's own, or else UNKNOWN. */
record Failure(Code code, String message) {
  /** The trailer with which a node marks a call that has applied nothing and never will. */
  static final Metadata.Key<String> REFUSED =
      Metadata.Key.of("tessera-refused", Metadata.ASCII_STRING_MARSHALLER);

  /** So ends the INVALID_ARGUMENT of a node that does not know a guard or an operation. */
  private static final String UNKNOWN_STEP = "is missing; set one";

  /** A node that is too old for the request is passed over, as another cluster's is. */
  static Failure ofRequest(Code code, String message) {
    return code == Code.INVALID_ARGUMENT && message.endsWith(UNKNOWN_STEP)
        ? new Failure(Code.NOT_FOUND, "its release is too old for this request (" + message + ")")
        : new Failure(code, message);
  }

  static Failure unknown(String message) {
    return new Failure(Code.UNKNOWN, message);
  }

  /**
   * Trusts no code without the mark, since gRPC and proxies make some up for calls that have run.
   */
  static Failure of(Status status, Metadata trailers) {
    String message =
        status.getDescription() == null ? status.getCode().name() : status.getDescription();
    if (status.getCause() != null) {
      message += ": " + status.getCause().getMessage();
    }
    return trailers.containsKey(REFUSED)
        ? new Failure(status.getCode(), message)
        : unknown(message);
  }

  /** Some refusals of a stream, as for a malformed batch, say nothing of each request in it. */
  Failure forEachRequest() {
    return switch (code) {
      case NOT_FOUND, PERMISSION_DENIED, UNAUTHENTICATED -> this;
      default -> unknown(message);
    };
  }

  /** It is of no use to ask another node. */
  boolean isRejection() {
    return code == Code.INVALID_ARGUMENT
        || code == Code.ALREADY_EXISTS
        || code == Code.OUT_OF_RANGE
        || code == Code.PERMISSION_DENIED
        || code == Code.UNAUTHENTICATED;
  }

  /** The node works, though it did not take this request. */
  boolean showsHealth() {
    return isRejection() || code == Code.RESOURCE_EXHAUSTED || code == Code.FAILED_PRECONDITION;
  }

  /** This sending applied nothing and never will. */
  boolean isHarmless() {
    return showsHealth() || code == Code.ABORTED || code == Code.NOT_FOUND;
  }
}
