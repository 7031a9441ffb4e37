import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import tessera.Client;
import tessera.Entry;
import tessera.Options;
import tessera.Outcome;
import tessera.RequestId;
import tessera.Scan;
import tessera.Transaction;
import tessera.UnknownOutcomeException;
import tessera.Verdict;
import tessera.Version;

/**
 * A wallet: transfers, holds that expire, statements, and what to do after a timeout.
 *
 * <p>All of an account's keys begin alike, so they lie together:
 *
 * <pre>
 * acct/NAME                the balance that can be spent, in cents
 * acct/NAME/hold/UUID      cents set aside, and until when
 * acct/NAME/ledger/ROW     one change of the balance, and why
 * </pre>
 *
 * <p>The newest rows sort first, next to the balance, so a ledger that outgrows its range sheds
 * only old rows. A row is named by the time of its id, but takes effect at its version. Every
 * payment has a deadline that bounds how much later that can be, and so a statement can put the
 * rows in order without reading them all.
 *
 * @param timeout of a payment's first try
 */
public record Wallet(Client client, Duration timeout) {
  private static final int TRIES_MAX = 5;

  /** Statements rely on this for every row ever written, so it may be raised but never lowered. */
  private static final Duration LATENESS_MAX = Duration.ofSeconds(10);

  record Hold(String account, String key, long cents, Instant until) {}

  record Statement(long balance, List<Entry> rows) {}

  record Payment(RequestId id, Transaction steps) {
    /** Never changes a balance without a ledger row of its own. */
    void post(String account, long cents, String memo) {
      String row = id.row(ledger(account), steps.operations());
      steps.addQuietly(account, cents).put(row, (cents < 0 ? "" : "+") + cents + " " + memo);
    }
  }

  boolean deposit(String account, long cents) {
    require(cents > 0, "a deposit must be positive");
    return run(account, payment -> payment.post(account, cents, "deposit"));
  }

  /** Returns false if the payer has too little. */
  boolean transfer(String payer, String payee, long cents, String memo) {
    require(cents > 0 && !payer.equals(payee), "a transfer pays another a positive amount");
    return run(
        payer,
        payment -> {
          payment.steps.ifAtLeast(payer, cents);
          payment.post(payer, -cents, memo);
          payment.post(payee, cents, memo);
        });
  }

  /** Sets money aside, so that nothing else can spend it. It is empty if there is too little. */
  Optional<Hold> hold(String account, long cents, Duration lasts) {
    require(cents > 0, "a hold must be positive");
    String key = account + "/hold/" + UUID.randomUUID();
    Instant until = Instant.now().plus(lasts);
    boolean isDone =
        run(
            account,
            payment -> {
              payment.steps.ifAtLeast(account, cents).put(key, cents + " " + until.toEpochMilli());
              payment.post(account, -cents, "hold");
            });
    return isDone ? Optional.of(new Hold(account, key, cents, until)) : Optional.empty();
  }

  /** Pays out of a hold and gives the rest back. Returns false if it has expired or been paid. */
  boolean capture(Hold hold, String payee, long cents) {
    require(0 <= cents && cents <= hold.cents, "a capture pays out of its hold");
    require(!payee.equals(hold.account), "a capture pays another");
    return run(
        hold.account,
        payment -> {
          payment.steps.ifBefore(hold.until).ifExists(hold.key).delete(hold.key);
          payment.post(payee, cents, "capture");
          payment.post(hold.account, hold.cents - cents, "rest of hold");
        });
  }

  /** Gives all of a hold back. Returns false if it is gone. */
  boolean release(Hold hold) {
    return run(
        hold.account,
        payment -> {
          payment.steps.ifExists(hold.key).delete(hold.key);
          payment.post(hold.account, hold.cents, "release");
        });
  }

  /** Releases the holds that have expired. */
  void sweep(String account) {
    for (Entry entry : client.scan(Scan.prefix(account + "/hold/")).toList()) {
      String[] words = entry.asText().split(" ");
      Instant until = Instant.ofEpochMilli(Long.parseLong(words[1]));
      if (Instant.now().isAfter(until)) {
        release(new Hold(account, entry.key().toStringUtf8(), Long.parseLong(words[0]), until));
      }
    }
  }

  /** Returns the balance and the latest rows that led to it, newest first. */
  Statement statement(String account, int count) {
    require(count > 0, "a statement has at least one row");
    Optional<Entry> balance = client.get(account);
    // The balance has the greatest version of the rows that it counts. Others came meanwhile.
    Version counted = balance.map(Entry::version).orElse(Version.NONE);
    TreeSet<Entry> rows =
        new TreeSet<>(
            Comparator.comparing(Entry::version).thenComparing(row -> row.key().toStringUtf8()));
    for (var unread = client.scan(Scan.prefix(ledger(account))).iterator(); unread.hasNext(); ) {
      Entry row = unread.next();
      String name = row.key().toStringUtf8().substring(ledger(account).length());
      Instant named = Instant.ofEpochMilli(Long.parseLong(name, 0, 12, 16) ^ 0xFFFF_FFFF_FFFFL);
      // Neither this row nor any unread one can be newer than that.
      if (rows.size() == count
          && !rows.first().version().time().isBefore(named.plus(LATENESS_MAX))) {
        break;
      }
      if (row.version().compareTo(counted) <= 0 && rows.add(row) && rows.size() > count) {
        rows.pollFirst();
      }
    }
    return new Statement(balance.map(Entry::asLong).orElse(0L), List.copyOf(rows.descendingSet()));
  }

  /**
   * Applies a payment exactly once, and returns false if it is declined. A new id is taken only
   * when the last one is known to have applied nothing.
   */
  private boolean run(String payer, Consumer<Payment> build) {
    for (int tries = 0; tries < TRIES_MAX; tries++) {
      // A service saves the id with its order here, and after a crash calls settle with it.
      RequestId id = RequestId.inLedger(ledger(payer));
      Transaction steps = new Transaction(id).ifStampedBefore(id.time().plus(LATENESS_MAX));
      build.accept(new Payment(id, steps));
      Outcome outcome;
      try {
        outcome = (tries == 0 ? client.withTimeout(timeout) : client).transact(steps).outcome();
      } catch (UnknownOutcomeException e) {
        outcome = settle(id);
      }
      boolean wasLate = outcome.verdict() == Verdict.GUARD_FAILED && outcome.failedIndex() == 0;
      if (outcome.verdict() != Verdict.CANCELLED && !wasLate) {
        return outcome.isCommitted();
      }
    }
    throw new IllegalStateException(
        "the cluster did not take the payment; check this machine's clock, or try again later");
  }

  /**
   * Asks the cluster, since a timeout is not a failure: the payment may have been made. If even
   * this fails, the order must stay open until its outcome is known.
   */
  private Outcome settle(RequestId id) {
    while (true) {
      try {
        return client.outcome(id);
      } catch (UnknownOutcomeException e) {
        if (e.isLasting() || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
    }
  }

  private static String ledger(String account) {
    return account + "/ledger/";
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }

  private static void say(String what, boolean isDone) {
    System.out.println(what + ": " + (isDone ? "done" : "declined"));
  }

  private void demonstrate(String alice, String bob) {
    say("deposit 10000", deposit(alice, 10_000));
    say("transfer 2500", transfer(alice, bob, 2500, "rent"));
    Optional<Hold> held = hold(alice, 6000, Duration.ofMinutes(1));
    say("hold 6000", held.isPresent());
    say("transfer 2000", transfer(alice, bob, 2000, "books"));
    say("capture 4500", capture(held.orElseThrow(), bob, 4500));
    say("capture again", capture(held.orElseThrow(), bob, 4500));
    Hold brief = hold(alice, 700, Duration.ZERO).orElseThrow();
    say("capture after the hold expired", capture(brief, bob, 700));
    sweep(alice);
    Wallet hasty = new Wallet(client, Duration.ofNanos(200_000));
    say("transfer 300, through a timeout", hasty.transfer(alice, bob, 300, "coffee"));
  }

  /** Takes the cluster from TESSERA_ADDR and TESSERA_CERTS. */
  public static void main(String[] args) {
    String addresses = System.getenv().getOrDefault("TESSERA_ADDR", "127.0.0.1:7401");
    Options options = new Options();
    Optional.ofNullable(System.getenv("TESSERA_CERTS")).map(Path::of).ifPresent(options::certs);
    try (Client client = Client.connect(addresses, options)) {
      Wallet wallet = new Wallet(client, Duration.ofSeconds(10));
      String run = UUID.randomUUID().toString().substring(0, 8);
      wallet.demonstrate("acct/alice-" + run, "acct/bob-" + run);
      for (String name : List.of("alice", "bob")) {
        Statement statement = wallet.statement("acct/" + name + "-" + run, 20);
        System.out.println(name + " has " + statement.balance);
        statement.rows.forEach(row -> System.out.println("  " + row.asText()));
      }
    }
  }
}
