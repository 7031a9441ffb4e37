package tessera;

import com.google.protobuf.ByteString;
import java.time.Instant;

/** A transaction's place in the serial order. */
public record Version(ByteString bytes) implements Comparable<Version> {
  /** That of an absent key, and of a transaction that wrote nothing. */
  public static final Version NONE = new Version(ByteString.EMPTY);

  /** Returns the transaction's timestamp, which for {@link #NONE} is the start of 1970. */
  public Instant time() {
    return Instant.EPOCH.plusNanos(bytes.isEmpty() ? 0 : bytes.asReadOnlyByteBuffer().getLong());
  }

  @Override
  public int compareTo(Version other) {
    return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
  }
}
