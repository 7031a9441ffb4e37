package tessera;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;

/** The part of {@link Driver} that follows the feed. */
final class FeedDriver {
  private FeedDriver() {}

  static void follow(String[] args) {
    FeedOptions options =
        new FeedOptions()
            .timeout(Duration.ofMillis(Long.parseLong(args[1])))
            .certs(Path.of(args[2]))
            .after(args[3])
            .since(Instant.EPOCH.plusNanos(Long.parseLong(args[4])))
            .part(Integer.parseInt(args[5]), Integer.parseInt(args[6]));
    Arrays.stream(args).skip(7).forEach(options::prefix);
    try (Feed feed = new Feed(args[0], options)) {
      show(feed);
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .forEach(line -> show(feed));
    }
  }

  private static void show(Feed feed) {
    try {
      for (FeedBatch batch : feed) {
        batch.transactions().forEach(FeedDriver::print);
        System.out.println(
            "resolved " + Duration.between(Instant.EPOCH, batch.resolved()).toNanos());
      }
    } catch (TesseraException e) {
      System.out.println(Driver.describe(e).replace('\n', ' '));
    }
  }

  private static void print(FeedTransaction it) {
    String id = it.id().map(own -> hex(own.homeKey()) + "/" + own.uuid()).orElse("-");
    StringBuilder line =
        new StringBuilder(
            String.join(" ", it.cursor(), hex(it.version().bytes()), id, it.verdict().name()));
    for (FeedTransaction.Write write : it.writes()) {
      line.append(' ').append(hex(write.key()));
      write.value().ifPresent(value -> line.append('=').append(hex(value)));
      write.expires().ifPresent(expires -> line.append('@').append(expires.toEpochMilli()));
    }
    System.out.println(line);
  }

  private static String hex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }
}
