package tessera;

/**
 * The transaction may have been applied, or may yet be. Send it again with this id, or ask {@link
 * Client#outcome}. Sending it under a new id may pay twice.
 */
public final class UnknownOutcomeException extends TesseraException {
  private static final long serialVersionUID = 1;

  final Reason reason;
  private final RequestId id;

  UnknownOutcomeException(RequestId id, Reason reason) {
    super("it is not known whether " + id + " was applied: " + reason.text());
    this.id = id;
    this.reason = reason;
  }

  /** Returns the transaction's id. */
  public RequestId id() {
    return id;
  }

  /**
   * Returns whether asking again would end the same way, as when the id has expired or the
   * certificate does not allow it. A person must then look into it.
   */
  public boolean isLasting() {
    return reason.isLasting();
  }
}
