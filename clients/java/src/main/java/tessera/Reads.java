package tessera;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** What one try of {@link Client#readThenWrite} has read. Use it from one thread at a time. */
public final class Reads {
  private final Function<ByteString, Optional<Entry>> read;
  private final Map<ByteString, Optional<Entry>> seen = new LinkedHashMap<>();

  Reads(Function<ByteString, Optional<Entry>> read) {
    this.read = read;
  }

  /**
   * Reads a key. Reading it again gives the same entry. Different keys may be from different
   * moments; if so, the function runs again, whether it returns or throws.
   */
  public Optional<Entry> get(ByteString key) {
    return seen.computeIfAbsent(key, read);
  }

  /** The same, for text. */
  public Optional<Entry> get(String key) {
    return get(ByteString.copyFromUtf8(key));
  }

  Map<ByteString, Version> versions() {
    return Maps.transformValues(seen, entry -> entry.map(Entry::version).orElse(Version.NONE));
  }
}
