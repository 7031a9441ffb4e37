package tessera;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import tessera.v1.OperationResult;
import tessera.v1.TransactResponse;

/**
 * The answer to a transaction that got a verdict.
 *
 * @param id empty if the transaction only reads
 * @param isReplayed an earlier sending under this id had run it, which may be the client's own
 * @param results one for each operation, if it committed and was not replayed
 */
public record Receipt(
    Outcome outcome, Optional<RequestId> id, boolean isReplayed, List<Result> results) {
  /** What one operation read, and whether a scan's span has further keys. */
  public record Result(List<Entry> entries, boolean hasMore) {
    static Result of(OperationResult told) {
      return new Result(Lists.transform(told.getEntriesList(), Entry::of), told.getMore());
    }
  }

  static Receipt of(RequestId id, TransactResponse told) {
    return new Receipt(
        Outcome.of(id, told.getOutcome()),
        Optional.ofNullable(id),
        told.getReplayed(),
        Lists.transform(told.getResultsList(), Result::of));
  }

  /** Returns whether the transaction was applied. */
  public boolean isCommitted() {
    return outcome.isCommitted();
  }

  /**
   * Returns what the get or the add at this index read. It is also empty if there are no results.
   */
  public Optional<Entry> entry(int operation) {
    return results.isEmpty()
        ? Optional.empty()
        : results.get(operation).entries.stream().findFirst();
  }
}
