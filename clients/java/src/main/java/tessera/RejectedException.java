package tessera;

import io.grpc.Status;

/** The request itself is at fault, so sending it again will not help. It applied nothing. */
public final class RejectedException extends TesseraException {
  private static final long serialVersionUID = 1;

  private final Status.Code code;

  RejectedException(Status.Code code, String message) {
    super(message);
    this.code = code;
  }

  static RejectedException invalid(String message) {
    return new RejectedException(Status.Code.INVALID_ARGUMENT, message);
  }

  /** Returns the gRPC status, such as INVALID_ARGUMENT or PERMISSION_DENIED. */
  public Status.Code code() {
    return code;
  }
}
