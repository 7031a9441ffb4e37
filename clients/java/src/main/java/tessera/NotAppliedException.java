package tessera;

/**
 * Nothing was applied, and nothing will be. It is safe to try again. A call under an id that the
 * caller chose never says this, since an earlier call may have run.
 */
public final class NotAppliedException extends TesseraException {
  private static final long serialVersionUID = 1;

  final Reason reason;

  NotAppliedException(Reason reason) {
    super("nothing was applied: " + reason.text());
    this.reason = reason;
  }
}
