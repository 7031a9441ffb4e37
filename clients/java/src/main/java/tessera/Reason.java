package tessera;

import java.io.Serializable;

/** Why a call got no verdict. */
record Reason(String text, boolean isLasting) implements Serializable {
  static final Reason LATE = new Reason("no verdict came before the deadline", false);
  static final Reason STALE = new Reason("another transaction changed a key that was read", false);
  static final Reason INTERRUPTED = new Reason("the caller was interrupted", false);
  static final Reason CLOSED = new Reason("the client is closed", true);
  static final Reason STRANGE =
      new Reason("the node's answer is not known to this client; upgrade the client", true);

  /** Takes the id that may have run, or null. */
  TesseraException toException(RequestId inDoubt) {
    return inDoubt == null
        ? new NotAppliedException(this)
        : new UnknownOutcomeException(inDoubt, this);
  }
}
