package tessera;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Lets the clients' conformance suite run this client. testing/acceptance/conformance/drivers.py
 * describes the lines.
 */
record Driver(Client client) {
  public static void main(String[] args) {
    if (args.length > 2) {
      FeedDriver.follow(args);
      return;
    }
    Options options = new Options().timeout(Duration.ofMillis(Long.parseLong(args[1])));
    Optional.ofNullable(System.getenv("TESSERA_CERTS")).map(Path::of).ifPresent(options::certs);
    Optional.ofNullable(System.getenv("TESSERA_REGION")).ifPresent(options::region);
    Driver driver = new Driver(connect(args[0], options));
    ExecutorService threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(line -> line.split(" "))
        .forEach(
            words ->
                threads.execute(
                    () ->
                        System.out.println(
                            words[0] + " " + driver.answer(words).replace('\n', ' '))));
    threads.shutdown();
  }

  private static Client connect(String addresses, Options options) {
    while (true) {
      try {
        return Client.connect(addresses, options);
      } catch (NotAppliedException expected) {
        // No node has answered in time.
      }
    }
  }

  static String describe(Throwable error) {
    if (error instanceof UnknownOutcomeException unknown) {
      return "unknown " + unknown.id().uuid() + " " + error;
    }
    return (error instanceof NotAppliedException ? "not-applied " : "rejected ") + error;
  }

  private String answer(String[] words) {
    try {
      if (words[1].startsWith("snapshot-")) {
        return SnapshotDriver.answer(client, words[1], words[2], words[3], words[4], words[5]);
      }
      return switch (run(words[1], words[2], words[3], words[4], words[5]).verdict()) {
        case COMMITTED -> "committed";
        case CANCELLED -> "cancelled";
        case GUARD_FAILED, OPERATION_FAILED -> "declined";
      };
    } catch (CompletionException e) {
      return describe(e.getCause());
    } catch (RuntimeException e) {
      return describe(e);
    }
  }

  private Outcome run(String verb, String payer, String payee, String counter, String saved) {
    RequestId id = saved.equals("-") ? null : new RequestId(payer, UUID.fromString(saved));
    Function<Transaction, Transaction> transfer =
        it -> it.ifAtLeast(payer, 1).addQuietly(payer, -1).addQuietly(payee, 1);
    Function<Reads, Transaction> decide =
        reads -> {
          Function<String, String> read = key -> reads.get(key).map(Entry::asText).orElse("");
          int browsed = verb.startsWith("browse-") ? Integer.parseInt(read.apply(counter)) : 0;
          for (int number = 0; number < browsed; number++) {
            read.apply(counter + number);
          }
          if (verb.equals("read-then-pay")) {
            return transfer.apply(new Transaction()).put(counter, read.apply(counter) + "x");
          } else if (verb.equals("open-or-look")) {
            Transaction look = new Transaction().get(payer);
            return read.apply(counter).isEmpty() ? look.put(counter, "x") : look;
          } else if (verb.equals("look-if-open")) {
            read.apply(payee);
            return new Transaction().ifExists(counter).get(payer);
          } else if (verb.equals("pay-unread") || read.apply(payer).equals(read.apply(payee))) {
            return transfer.apply(new Transaction()).append(counter, "x");
          } else if (verb.endsWith("pay-or-crash")) {
            throw new AssertionError("they differ");
          }
          throw new IllegalStateException("they differ");
        };
    if (verb.equals("outcome")) {
      return client.outcome(id);
    } else if (verb.equals("keep")) {
      Instant began = Instant.now();
      Receipt kept =
          client.transact(new Transaction().put(counter, "x", Duration.ofHours(1)).get(counter));
      Instant expires = kept.entry(1).flatMap(Entry::expires).orElse(began);
      if (Duration.between(began, expires).toHours() != 1) {
        throw new IllegalStateException("wrong expiry");
      }
      return kept.outcome();
    } else if (Set.of("pay", "pay-in-time", "pay-from-copy").contains(verb)) {
      // Java has no way to copy a transaction.
      Transaction payment = transfer.apply(id == null ? new Transaction() : new Transaction(id));
      if (verb.equals("pay-in-time")) {
        payment.ifBefore(Instant.parse("2100-01-01T00:00:00Z"));
      }
      return client.transactAsync(payment.append(counter, "x")).join().outcome();
    }
    Receipt receipt = id == null ? client.readThenWrite(decide) : client.readThenWrite(id, decide);
    if (verb.contains("look") && receipt.entry(0).isEmpty()) {
      throw new IllegalStateException("no results");
    }
    return receipt.outcome();
  }
}
