package tessera;

/** A call ended without a verdict. The subclass says whether anything may have been applied. */
public abstract sealed class TesseraException extends RuntimeException
    permits RejectedException, NotAppliedException, UnknownOutcomeException {
  private static final long serialVersionUID = 1;

  TesseraException(String message) {
    super(message);
  }
}
