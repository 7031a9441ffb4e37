package tessera;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures this client against a cluster that {@code tessera dev} runs, and audits the money
 * afterwards. It writes to keys under acct/, so give it a cluster of its own. The settings below
 * are system properties, as in {@code -Daddr=127.0.0.1:7401 -Drate=50000}.
 */
final class Load {
  private static final String ADDRESS = requireNonNull(System.getProperty("addr"), "give -Daddr");
  private static final String CERTS = System.getProperty("certs");

  /** One of transfer, get, put-1m, get-1m and scan-10k. */
  private static final String WORK = System.getProperty("work", "transfer");

  private static final int ACCOUNTS = Integer.getInteger("accounts", 100_000);
  private static final int OPEN_MAX = Integer.getInteger("open", 2048);

  /** Calls a second, timed from when each was due. 0 is as fast as answers come. */
  private static final int RATE = Integer.getInteger("rate", 0);

  /** Of each of the rounds. The first ones include the JIT compiler's work. */
  private static final int SECONDS = Integer.getInteger("seconds", 10);

  private static final int ROUNDS = Integer.getInteger("rounds", 3);

  /** Completes the futures on the client's own thread. */
  private static final boolean DIRECT = Boolean.getBoolean("direct");

  private static final long OPENING = 1_000_000_000;

  private final List<String> names =
      IntStream.range(0, ACCOUNTS)
          .mapToObj(it -> "acct/%08d".formatted(it * (100_000_000 / ACCOUNTS)))
          .toList();
  private final long[] changes = new long[ACCOUNTS];
  private final Client client;

  private Load(Client client) {
    this.client = client;
  }

  public static void main(String[] args) {
    Options options = new Options().timeout(Duration.ofMinutes(1));
    if (CERTS != null) {
      options.certs(Path.of(CERTS));
    }
    try (Client client =
        Client.connect(ADDRESS, DIRECT ? options.executor(Runnable::run) : options)) {
      new Load(client).run();
    }
  }

  private static long cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private void run() {
    for (List<String> some : Lists.partition(names, 500)) {
      Transaction fill = new Transaction();
      some.forEach(name -> fill.put(name, Long.toString(OPENING)));
      checkState(client.transact(fill).isCommitted());
    }
    ByteString key = ByteString.copyFromUtf8("acct/large");
    ByteString large = ByteString.copyFrom(new byte[1 << 20]);
    client.put(key, large);
    Supplier<Transaction> work =
        switch (WORK) {
          case "transfer" -> this::transfer;
          case "get" ->
              () -> new Transaction().get(names.get(ThreadLocalRandom.current().nextInt(ACCOUNTS)));
          case "put-1m" -> () -> new Transaction().put(key, large);
          case "get-1m" -> () -> new Transaction().get(key);
          case "scan-10k" -> () -> new Transaction().scan(Scan.prefix("acct/").withLimit(10_000));
          default -> throw new IllegalArgumentException("there is no work " + WORK);
        };
    for (int round = 0; round < ROUNDS; round++) {
      measure(work);
    }
    audit();
  }

  /** Payees are skewed by Zipf's law. Every transfer must commit, so it is counted at once. */
  private Transaction transfer() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int from = random.nextInt(ACCOUNTS);
    long rank = (long) (1.5 * Math.pow(ACCOUNTS / 1.5, random.nextDouble()) - 1.5);
    int to = (int) (rank * 7919 % ACCOUNTS);
    changes[from]--;
    changes[to]++;
    String payer = names.get(from);
    String payee = names.get(to);
    RequestId id = RequestId.inLedger(payer + "/ledger/");
    return new Transaction(id)
        .ifAtLeast(payer, 1)
        .addQuietly(payer, -1)
        .put(id.row(payer + "/ledger/", 0), "-1 payment")
        .addQuietly(payee, 1)
        .put(id.row(payee + "/ledger/", 1), "+1 payment");
  }

  private void measure(Supplier<Transaction> work) {
    Semaphore places = new Semaphore(OPEN_MAX);
    ImmutableLongArray.Builder all = ImmutableLongArray.builder();
    CompletableFuture<Object> failure = new CompletableFuture<>();
    final long cpuBefore = cpuTime();
    long began = Pace.now();
    for (long turn = 0; !failure.isDone(); turn++) {
      places.acquireUninterruptibly();
      long due = RATE > 0 ? began + turn * Pace.SECOND / RATE : Pace.now();
      if (due - began > SECONDS * Pace.SECOND) {
        break;
      }
      while (Pace.now() < due) {
        LockSupport.parkNanos(due - Pace.now());
      }
      client
          .transactAsync(work.get())
          .whenComplete(
              (receipt, error) -> {
                if (error != null || !receipt.isCommitted()) {
                  failure.complete(error != null ? error : receipt);
                }
                synchronized (all) {
                  all.add(Pace.now() - due);
                }
                places.release();
              });
    }
    places.acquireUninterruptibly(OPEN_MAX - 1);
    checkState(!failure.isDone(), failure.getNow(null));
    double seconds = (Pace.now() - began) / 1e9;
    double cpu = cpuTime() - cpuBefore;
    long[] waits = all.build().toArray();
    Arrays.sort(waits);
    int count = waits.length;
    System.out.printf(
        "%s: %.0f a second, p50 %.2f ms, p99 %.2f ms, %.1f us of this process's CPU each%n",
        WORK,
        count / seconds,
        waits[count / 2] / 1e6,
        waits[(int) (count * 0.99)] / 1e6,
        cpu / count / 1e3);
  }

  private void audit() {
    int number = 0;
    for (List<String> some : Lists.partition(names, 500)) {
      Transaction read = new Transaction();
      some.forEach(read::get);
      for (Receipt.Result result : client.transact(read).results()) {
        long has = result.entries().get(0).asLong();
        long should = OPENING + changes[number];
        checkState(
            has == should, "%s has %s, and should have %s", names.get(number++), has, should);
      }
    }
    checkState(number == ACCOUNTS);
    System.out.println("every balance matches its receipts");
  }
}
