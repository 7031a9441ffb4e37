package tessera;

import java.time.Instant;
import java.util.List;

/**
 * Whole transactions, in the order of their versions.
 *
 * @param cursor resumes after this batch; store it together with the batch's effects
 * @param resolved every transaction below this time has been given
 * @param obstacle tells people what holds the feed back, if it stands still
 */
public record FeedBatch(
    List<FeedTransaction> transactions, String cursor, Instant resolved, String obstacle) {
  static FeedBatch of(tessera.v1.FeedBatch told) {
    return new FeedBatch(
        told.getTransactionsList().stream().map(FeedTransaction::of).toList(),
        told.getCursor(),
        Instant.EPOCH.plusNanos(told.getResolvedUnixNs()),
        told.getObstacle());
  }
}
