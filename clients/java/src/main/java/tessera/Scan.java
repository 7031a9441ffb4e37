package tessera;

import com.google.protobuf.ByteString;

/**
 * The keys from start up to, but not including, end. An empty bound is open.
 *
 * @param limit the most entries in one answer, up to 10,000
 */
public record Scan(ByteString start, ByteString end, int limit, boolean isReverse) {
  private static final int USUAL_LIMIT = 1000;

  /** Returns a scan of a span, with a limit of 1,000. */
  public static Scan between(String start, String end) {
    return new Scan(
        ByteString.copyFromUtf8(start), ByteString.copyFromUtf8(end), USUAL_LIMIT, false);
  }

  /** Returns a scan of the keys that begin so, with a limit of 1,000. */
  public static Scan prefix(ByteString prefix) {
    byte[] end = prefix.toByteArray();
    int length = end.length;
    while (length > 0 && ++end[length - 1] == 0) {
      length--;
    }
    return new Scan(prefix, ByteString.copyFrom(end, 0, length), USUAL_LIMIT, false);
  }

  /** The same, for text. */
  public static Scan prefix(String prefix) {
    return prefix(ByteString.copyFromUtf8(prefix));
  }

  /** Returns this scan with another limit. */
  public Scan withLimit(int limit) {
    return new Scan(start, end, limit, isReverse);
  }

  /** Returns this scan in the opposite direction. */
  public Scan reversed() {
    return new Scan(start, end, limit, !isReverse);
  }

  /** Returns what is left once everything as far as this key has been read. */
  public Scan beyond(ByteString key) {
    return isReverse
        ? new Scan(start, key, limit, true)
        : new Scan(key.concat(ByteString.copyFrom(new byte[1])), end, limit, false);
  }

  tessera.v1.Scan message() {
    return tessera.v1.Scan.newBuilder()
        .setStart(start)
        .setEnd(end)
        .setLimit(limit)
        .setReverse(isReverse)
        .build();
  }
}
