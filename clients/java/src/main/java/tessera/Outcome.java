package tessera;

/**
 * What became of a transaction.
 *
 * @param failedIndex which guard, or which operation, failed first
 * @param epoch that of the map under which it ran
 * @param version {@link Version#NONE} unless it wrote and committed
 */
public record Outcome(Verdict verdict, int failedIndex, long epoch, Version version) {
  static Outcome of(RequestId id, tessera.v1.Outcome told) {
    return new Outcome(
        verdictOf(id, told.getVerdict()),
        told.getFailedIndex(),
        told.getEpoch(),
        new Version(told.getVersion()));
  }

  static Verdict verdictOf(RequestId id, tessera.v1.Verdict told) {
    return switch (told) {
      case VERDICT_COMMITTED -> Verdict.COMMITTED;
      case VERDICT_GUARD_FAILED -> Verdict.GUARD_FAILED;
      case VERDICT_OPERATION_FAILED -> Verdict.OPERATION_FAILED;
      case VERDICT_CANCELLED -> Verdict.CANCELLED;
      default -> throw Reason.STRANGE.toException(id);
    };
  }

  /** Returns whether the transaction was applied. */
  public boolean isCommitted() {
    return verdict == Verdict.COMMITTED;
  }
}
