package tessera;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tessera.Scripted.COMMITS;
import static tessera.Scripted.FREEZES;
import static tessera.Scripted.IGNORES;
import static tessera.Scripted.endsStream;
import static tessera.Scripted.fails;

import io.grpc.Status.Code;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.Scripted.Step;
import tessera.v1.TaggedRequest;
import tessera.v1.Verdict;

/** The rules for sending again, against nodes that answer as they are told to. */
@Timeout(100)
class ResendsTest {
  private static final Duration AGES = Duration.ofMinutes(2);
  private static final Step EXPIRED = fails(Code.OUT_OF_RANGE);
  private static final Step UNAVAILABLE = fails(Code.UNAVAILABLE);
  private static final Step STALE = fails(Code.FAILED_PRECONDITION);
  private static final Step OVERLOADED = fails(Code.RESOURCE_EXHAUSTED);

  private final Scripted nodes = new Scripted();
  private Client client;

  private static Transaction write() {
    return new Transaction().add("count", 1);
  }

  private static String kind(Runnable call) {
    try {
      call.run();
      return "verdict";
    } catch (RejectedException e) {
      return "rejected";
    } catch (NotAppliedException e) {
      return "not applied";
    } catch (UnknownOutcomeException e) {
      return e.isLasting() ? "lasting" : "unknown";
    }
  }

  private static Arguments story(String name, String kind, Step... steps) {
    return Arguments.argumentSet(name, kind, steps);
  }

  static Stream<Arguments> stories() {
    return Stream.of(
        story("refused", "rejected", EXPIRED),
        story("aborted first", "rejected", fails(Code.ABORTED), EXPIRED),
        story("overloaded first", "rejected", OVERLOADED, EXPIRED),
        story("in another cluster first", "rejected", endsStream(Code.NOT_FOUND, true), EXPIRED),
        story("the stream is denied", "rejected", endsStream(Code.PERMISSION_DENIED, true)),
        story("unavailable first", "lasting", UNAVAILABLE, EXPIRED),
        story("a new code first", "lasting", fails(99), EXPIRED),
        story("a malformed batch", "lasting", endsStream(Code.INVALID_ARGUMENT, true), EXPIRED),
        story("malformed speaks for itself", "lasting", UNAVAILABLE, fails(Code.INVALID_ARGUMENT)),
        story("a used id speaks for all", "rejected", UNAVAILABLE, fails(Code.ALREADY_EXISTS)),
        story("a sending is still open", "lasting", IGNORES, EXPIRED),
        story("stale", "not applied", STALE),
        story("stale beside an open sending", "unknown", IGNORES, STALE),
        story("a new verdict", "lasting", Scripted.gives(99)));
  }

  /** Only a script that needs a hedge or a failover gets one, however slow the machine is. */
  private void script(Step... steps) {
    nodes.steps = List.of(steps);
    Options options = new Options().timeout(AGES);
    if (!nodes.steps.contains(FREEZES)) {
      options.slow(nodes.steps.contains(IGNORES) ? Duration.ofSeconds(1) : AGES);
    }
    client = Client.connect(String.join(",", nodes.addresses), options);
  }

  @AfterEach
  void stop() {
    client.close();
    nodes.server.shutdownNow();
  }

  @ParameterizedTest
  @MethodSource("stories")
  void anExceptionSaysWhetherAnySendingMayHaveRun(String kind, Step[] steps) {
    script(steps);
    assertEquals(kind, kind(() -> client.transact(write())));
  }

  @ParameterizedTest
  @EnumSource
  void noCodeIsTrustedWithoutTheMark(Code code) {
    script(endsStream(code, false), EXPIRED);
    assertEquals("lasting", kind(() -> client.transact(write())));
  }

  @Test
  void everySendingIsTheSameRequestWithTheTimeThatIsLeft() {
    script(UNAVAILABLE, IGNORES, endsStream(Code.INTERNAL, false), OVERLOADED, COMMITS);
    Transaction changedMeanwhile = write();
    CompletableFuture<Receipt> receipt = client.transactAsync(changedMeanwhile);
    changedMeanwhile.delete("count");
    assertTrue(receipt.join().isCommitted());
    List<TaggedRequest> writes = List.copyOf(nodes.writes);
    assertEquals(1, writes.stream().map(TaggedRequest::getRequest).distinct().count());
    assertEquals(1, writes.get(0).getRequest().getOperationsCount());
    int first = writes.get(0).getTimeoutMs();
    int fifth = writes.get(4).getTimeoutMs();
    assertTrue(0 < fifth && fifth < first && first <= AGES.toMillis());
  }

  @Test
  void anInterruptLeavesInDoubtWhatHasBeenSent() {
    Thread caller = Thread.currentThread();
    script(
        (stream, tag) -> {
          caller.interrupt();
          return true;
        });
    var unknown = assertThrows(UnknownOutcomeException.class, () -> client.transact(write()));
    assertTrue(Thread.interrupted());
    assertEquals(nodes.writes.get(0).getRequest().getId(), unknown.id().message());
  }

  @Test
  void whatNeverLeftIsInDoubtOnlyUnderTheCallersId() throws InterruptedException {
    script(COMMITS);
    nodes.server.shutdownNow().awaitTermination();
    Client hasty = client.withTimeout(Duration.ofMillis(200));
    RequestId id = RequestId.create("count");
    assertEquals("not applied", kind(() -> hasty.transact(write())));
    assertEquals("unknown", kind(() -> hasty.transact(new Transaction(id).add("count", 1))));
    assertEquals("unknown", kind(() -> hasty.outcome(id)));
    assertEquals(
        "unknown",
        kind(
            () ->
                hasty.readThenWrite(
                    id, reads -> write().put("copy", reads.get("count").toString()))));
  }

  @Test
  void closingEndsAnOpenCallInDoubt() {
    script(
        (stream, tag) -> {
          client.close();
          return true;
        });
    assertEquals("lasting", kind(() -> client.transact(write())));
    assertEquals("not applied", kind(() -> client.transact(write())));
  }

  @Test
  void theCallbackOfFailedCallsMayWaitForAnother() {
    Semaphore attached = new Semaphore(0);
    script(
        (stream, tag) -> {
          attached.acquireUninterruptibly();
          return UNAVAILABLE.take(stream, tag);
        },
        STALE);
    nodes.outcome = () -> Verdict.VERDICT_COMMITTED;
    CompletableFuture<Outcome> settled =
        client
            .transactAsync(write())
            .handle(
                (receipt, error) ->
                    client.outcome(((UnknownOutcomeException) error.getCause()).id()));
    attached.release();
    assertTrue(settled.join().isCommitted());
  }

  @Test
  void silentConnectionsAreLeftAndReplaced() {
    script(FREEZES, FREEZES, FREEZES, COMMITS);
    assertTrue(client.transact(write()).isCommitted());
  }

  @Test
  void namesAreReachedThoughTheirFirstAddressesAreSilentOrRefuse() throws IOException {
    script(COMMITS);
    int port = nodes.server.getPort();
    InetAddress[] ips = new InetAddress[3];
    for (int i = 0; i < ips.length; i++) {
      ips[i] = InetAddress.getByName("127.0.0." + (3 - i));
    }
    try (ServerSocket silent = new ServerSocket(port, 50, ips[0]);
        Socket refusing = new Socket()) {
      refusing.bind(new InetSocketAddress(ips[1], silent.getLocalPort()));
      Cluster cluster =
          Cluster.connect(List.of("nodes.test:" + port), new Options().timeout(AGES), host -> ips);
      cluster.close();
      assertEquals(client.cluster(), cluster.id());
    }
  }

  @Test
  void anOverloadedClusterGetsBoundedResends() {
    script(OVERLOADED);
    Client hasty = client.withTimeout(Duration.ofSeconds(1));
    long began = Pace.now();
    int calls = 2000;
    Stream.generate(() -> hasty.transactAsync(write()))
        .limit(calls)
        .toList()
        .forEach(call -> assertThrows(CompletionException.class, call::join));
    double earned = Pace.Budget.PER_SECOND * (Pace.now() - began) / Pace.SECOND;
    assertTrue(nodes.writes.size() <= calls + Pace.Budget.SAVED_MAX + earned);
  }

  @Test
  void largeRequestsAreSplitAmongBatches() {
    script(COMMITS);
    String value = "x".repeat(1_000_000);
    Transaction large = new Transaction().put("a", value).put("b", value);
    // The server refuses a batch of over 4 MiB, as a node does.
    Stream.generate(() -> client.transactAsync(large))
        .limit(12)
        .toList()
        .forEach(call -> assertTrue(call.join().isCommitted()));
    assertEquals(12, nodes.writes.size());
    assertEquals("rejected", kind(() -> client.transact(large.put("c", value))));
  }

  @Test
  void failedQuestionsSayNothingOfTheTransaction() {
    script(COMMITS);
    AtomicBoolean wasAsked = new AtomicBoolean();
    nodes.outcome =
        () -> {
          boolean isMarked = wasAsked.getAndSet(true);
          throw Scripted.error(isMarked ? Code.OUT_OF_RANGE : Code.INVALID_ARGUMENT, isMarked);
        };
    assertEquals("lasting", kind(() -> client.outcome(RequestId.create("count"))));
    nodes.outcome = () -> Verdict.VERDICT_NOT_SEEN;
    assertEquals("lasting", kind(() -> client.outcome(RequestId.create("count"))));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void triesInDoubtAreSettledBeforeLaterOnesAreCalledUnpaid(boolean declines, boolean wasPaid) {
    script(UNAVAILABLE, STALE, fails(Code.ALREADY_EXISTS));
    nodes.outcome = () -> wasPaid ? Verdict.VERDICT_COMMITTED : Verdict.VERDICT_CANCELLED;
    RuntimeException tooPoor = new IllegalStateException("too poor");
    Function<Reads, Transaction> decide =
        reads -> {
          reads.get("count");
          if (declines && !nodes.writes.isEmpty()) {
            throw tooPoor;
          }
          return write();
        };
    if (wasPaid) {
      assertTrue(client.readThenWrite(decide).isCommitted());
    } else if (declines) {
      assertSame(tooPoor, assertThrows(RuntimeException.class, () -> client.readThenWrite(decide)));
    } else {
      assertEquals("rejected", kind(() -> client.readThenWrite(decide)));
    }
  }
}
