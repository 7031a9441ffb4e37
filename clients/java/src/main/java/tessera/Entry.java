package tessera;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Optional;

/**
 * A key, its value, and the greatest version of the transactions that wrote it.
 *
 * @param expires when the row goes, unless it is kept for good
 */
public record Entry(ByteString key, ByteString value, Version version, Optional<Instant> expires) {
  /** One that is kept for good. */
  public Entry(ByteString key, ByteString value, Version version) {
    this(key, value, version, Optional.empty());
  }

  static Optional<Instant> expiry(long unixMs) {
    return unixMs == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(unixMs));
  }

  static Entry of(tessera.v1.Entry told) {
    Version version = new Version(told.getVersion());
    return new Entry(told.getKey(), told.getValue(), version, expiry(told.getExpiresUnixMs()));
  }

  /** Returns the value, read as UTF-8. */
  public String asText() {
    return value.toStringUtf8();
  }

  /** Returns the value as an integer, or throws {@link NumberFormatException}. */
  public long asLong() {
    return Long.parseLong(asText());
  }
}
