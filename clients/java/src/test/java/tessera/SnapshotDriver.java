package tessera;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The driver's commands about snapshots. */
final class SnapshotDriver {
  private static final Map<String, Snapshot> OPEN = new ConcurrentHashMap<>();

  private SnapshotDriver() {}

  static String answer(
      Client client, String verb, String name, String keys, String second, String third) {
    return switch (verb) {
      case "snapshot-open" -> {
        var prefixes = Stream.of(keys.split(",")).filter(prefix -> !prefix.equals("-"));
        Duration lifetime = Duration.ofMillis(Long.parseLong(second));
        OPEN.put(name, client.snapshot(prefixes.map(ByteString::copyFromUtf8).toList(), lifetime));
        yield "at " + ChronoUnit.NANOS.between(Instant.EPOCH, OPEN.get(name).at());
      }
      case "snapshot-get" ->
          OPEN.get(name).get(keys).map(it -> "value " + it.asText()).orElse("absent");
      case "snapshot-quit" -> {
        client.close();
        yield "closed";
      }
      case "snapshot-close" -> {
        if (keys.equals("cancelled")) {
          Thread.currentThread().interrupt();
        }
        OPEN.get(name).close();
        if (Thread.interrupted() != keys.equals("cancelled")) {
          throw new AssertionError("the closing has changed the thread's interrupt");
        }
        yield "closed";
      }
      default -> {
        int limit = Integer.parseInt(third);
        Scan scan = Scan.prefix(keys).withLimit(Math.abs(limit));
        String suffix = second.equals("-") ? "" : second;
        yield sum(OPEN.get(name).scan(limit < 0 ? scan.reversed() : scan, suffix).iterator());
      }
    };
  }

  private static String sum(Iterator<Entry> entries) {
    long count = 0;
    long sum = 0;
    ByteString first = ByteString.EMPTY;
    ByteString last = ByteString.EMPTY;
    for (; entries.hasNext(); count++) {
      Entry entry = entries.next();
      sum += entry.asLong();
      last = entry.key();
      first = first.isEmpty() ? last : first;
    }
    return "sum " + count + " " + sum + " " + first.toStringUtf8() + " " + last.toStringUtf8();
  }
}
