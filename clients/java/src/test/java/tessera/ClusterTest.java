package tessera;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status.Code;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Needs the real cluster that testing/acceptance/test_java_client.py starts for it. */
@EnabledIfEnvironmentVariable(named = "COORDINATORS", matches = ".+")
class ClusterTest {
  private static final String ADDRESSES = System.getenv("TESSERA_ADDR");

  @AutoClose private final Client client = Client.connect(ADDRESSES, as("admin"));

  private static Path certsOf(String holder) {
    return Path.of(System.getenv("TESSERA_CERTS")).resolveSibling(holder);
  }

  private static Options as(String holder) {
    return new Options()
        .certs(certsOf(holder))
        .timeout(Duration.ofMinutes(2))
        .slow(Duration.ofMinutes(1));
  }

  private static Code rejection(Executable call) {
    return assertThrows(RejectedException.class, call).code();
  }

  private static void copyCerts(String holder, Path folder) throws IOException {
    for (String file : List.of("ca.crt", "tls.crt", "tls.key")) {
      Files.copy(certsOf(holder).resolve(file), folder.resolve(file), REPLACE_EXISTING);
    }
  }

  @Test
  void guardsAndOperations() {
    client.put("g/a", "5");
    client.put("g/gone", "é");
    Version version = client.get("g/a").orElseThrow().version();
    Transaction all =
        new Transaction()
            .ifExists("g/a")
            .ifAbsent("g/b")
            .ifEquals("g/gone", "é")
            .ifAtLeast("g/a", 5)
            .ifAtMost("g/a", 5)
            .ifVersion("g/a", version)
            .ifBefore(Instant.now().plusSeconds(600))
            .ifStampedBefore(Instant.now().plusSeconds(600))
            .add("g/a", -7)
            .addQuietly("g/n", 1)
            .append("g/b", "x")
            .delete("g/gone")
            .get("g/b")
            .scan(Scan.between("g/", "g0"));
    Receipt receipt = client.transact(all);
    assertEquals(-2, receipt.entry(0).orElseThrow().asLong());
    assertEquals(Optional.empty(), receipt.entry(1));
    assertEquals("x", receipt.entry(4).orElseThrow().asText());
    assertEquals(
        List.of("-2", "x", "1"),
        Lists.transform(receipt.results().get(5).entries(), Entry::asText));
    assertTrue(version.compareTo(receipt.outcome().version()) < 0);

    Outcome again = client.transact(all).outcome();
    assertEquals(List.of(Verdict.GUARD_FAILED, 1), List.of(again.verdict(), again.failedIndex()));
    assertEquals(
        Verdict.OPERATION_FAILED,
        client.transact(new Transaction().add("g/b", 1)).outcome().verdict());
    assertEquals(Code.INVALID_ARGUMENT, rejection(() -> client.delete("")));
  }

  @Test
  void anIdRunsAtMostOnce() {
    RequestId id = RequestId.create("once");
    assertEquals(Optional.empty(), client.peek(id));
    Receipt first = client.transact(new Transaction(id).add("once", 1));
    assertFalse(first.isReplayed());
    assertTrue(client.transact(new Transaction(id).add("once", 1)).isReplayed());
    assertEquals(first.outcome(), client.outcomeAsync(id).join());
    assertEquals(
        Code.ALREADY_EXISTS, rejection(() -> client.transact(new Transaction(id).add("once", 2))));

    RequestId late = RequestId.create("once");
    assertEquals(Verdict.CANCELLED, client.outcome(late).verdict());
    assertFalse(client.transact(new Transaction(late).add("once", 1)).isCommitted());
    assertEquals(1, client.get("once").orElseThrow().asLong());
  }

  @Test
  void pagesCrossRangesInBothDirections() {
    List<String> keys = IntStream.range(10, 100).mapToObj(it -> "acct/" + it + "000000").toList();
    Transaction fill = new Transaction();
    keys.forEach(key -> fill.put(key, key));
    client.transact(fill);
    Scan scan = Scan.prefix("acct/").withLimit(7);
    assertEquals(keys, client.scan(scan).map(Entry::asText).toList());
    assertEquals(Lists.reverse(keys), client.scan(scan.reversed()).map(Entry::asText).toList());
  }

  @Test
  void readThenWriteLosesNoUpdate() {
    Runnable mark =
        () ->
            client.readThenWrite(
                reads ->
                    new Transaction()
                        .put("marks", reads.get("marks").map(Entry::asText).orElse("") + "x"));
    Stream.generate(() -> CompletableFuture.runAsync(mark, task -> new Thread(task).start()))
        .limit(20)
        .toList()
        .forEach(CompletableFuture::join);
    assertEquals("x".repeat(20), client.get("marks").orElseThrow().asText());
  }

  @Test
  void newCertificatesAreTakenUpOnTheNextConnection(@TempDir Path folder) throws IOException {
    Options options = as("admin").certs(folder);
    assertThrows(IllegalArgumentException.class, () -> Client.connect(ADDRESSES, options));
    copyCerts("admin", folder);
    try (Client renewed = Client.connect(ADDRESSES, options)) {
      copyCerts("wallet", folder);
      assertEquals(Code.PERMISSION_DENIED, rejection(() -> renewed.get("other")));
      assertEquals(Optional.empty(), renewed.get("acct/nobody"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ec", "rsa", "ed25519"})
  void everyKindOfKeyIsRead(String holder) {
    try (Client other = Client.connect(ADDRESSES, as(holder))) {
      assertEquals(Optional.empty(), other.get("acct/nobody"));
    }
  }

  @Test
  void onlyNodesOfTheRightClusterAreReached() {
    assertEquals(System.getenv("TESSERA_CLUSTER"), client.cluster());
    Client.connect(ADDRESSES, as("admin").cluster(client.cluster())).close();
    assertRefused("", ADDRESSES, new Options());
    assertRefused("cluster", ADDRESSES, as("admin").cluster("0123456789abcdef"));
    assertRefused("not a node's", System.getenv("OTHER_SERVER"), as("admin"));
  }

  @Test
  void coordinatorsAreThoseOfTheOtherClients() {
    Cluster cluster =
        Cluster.connect(Addresses.parse(ADDRESSES), as("admin"), InetAddress::getAllByName);
    cluster.close();
    for (String range : System.getenv("COORDINATORS").split(";")) {
      List<String> words = List.of(range.split(" "));
      List<Link> replicas = cluster.routing().replicasOf(ByteString.fromHex(words.get(0)));
      assertEquals(words.subList(1, words.size()), Lists.transform(replicas, link -> link.address));
    }
  }

  /** On a slow machine the deadline may come before the cause is known, so it then waits longer. */
  private static void assertRefused(String cause, String addresses, Options options) {
    for (int ms = 200; ; ms *= 2) {
      options.timeout(Duration.ofMillis(ms));
      String told =
          assertThrows(NotAppliedException.class, () -> Client.connect(addresses, options))
              .getMessage();
      if (told.contains(cause)) {
        return;
      }
      assertTrue(ms < 20_000, told);
    }
  }
}
