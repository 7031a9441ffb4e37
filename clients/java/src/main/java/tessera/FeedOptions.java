package tessera;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import tessera.v1.FollowRequest;

/** Settings for a {@link Feed}. Each method changes them, and returns them. */
public final class FeedOptions {
  final FollowRequest.Builder request = FollowRequest.newBuilder();
  final Options connection = new Options();

  /** Begins with the defaults: all transactions, from the oldest time that can be exported. */
  public FeedOptions() {}

  /** Sets the cursor of the last batch or transaction that was dealt with. It may be empty. */
  public FeedOptions after(String cursor) {
    request.setAfter(cursor);
    return this;
  }

  /** Sets the time of the export to go on from, if there is no cursor. */
  public FeedOptions since(Instant time) {
    checkArgument(!time.isBefore(Instant.EPOCH), "the time must not be before 1970");
    request.setSinceUnixNs(Duration.between(Instant.EPOCH, time).toNanos());
    return this;
  }

  /** Keeps only the writes under the prefixes that are added, and those keys' transactions. */
  public FeedOptions prefix(ByteString prefix) {
    request.addPrefixes(prefix);
    return this;
  }

  /** Adds a prefix that is text. */
  public FeedOptions prefix(String prefix) {
    return prefix(ByteString.copyFromUtf8(prefix));
  }

  /** Keeps only this share of the transactions, counted from 0. */
  public FeedOptions part(int part, int parts) {
    checkArgument(0 <= part && part < parts, "the part must be below the number of parts");
    request.setPart(part).setParts(parts);
    return this;
  }

  /** Turns mutual TLS on, as {@link Options#certs} does. */
  public FeedOptions certs(Path folder) {
    connection.certs(folder);
    return this;
  }

  /** Sets how long the servers are tried once one has failed. The default is 10 s. */
  public FeedOptions timeout(Duration time) {
    connection.timeout(time);
    return this;
  }
}
