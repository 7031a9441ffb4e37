package tessera;

import com.google.protobuf.ByteString;

/** A key, its value, and the greatest version of the transactions that wrote it. */
public record Entry(ByteString key, ByteString value, Version version) {
  static Entry of(tessera.v1.Entry told) {
    return new Entry(told.getKey(), told.getValue(), new Version(told.getVersion()));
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
