package tessera;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tessera.v1.Add;
import tessera.v1.Append;
import tessera.v1.Delete;
import tessera.v1.Get;
import tessera.v1.Guard;
import tessera.v1.Operation;
import tessera.v1.Put;
import tessera.v1.StoreGrpc;
import tessera.v1.TimedPut;
import tessera.v1.TransactRequest;
import tessera.v1.TransactResponse;

/**
 * Guards, which must all hold, and operations, which then run in order. Each method adds to the
 * transaction and returns it, so use it from one thread at a time. It may be run any number of
 * times. Keys and values are bytes, and text is written as UTF-8.
 */
public final class Transaction {
  private static final int REQUEST_BYTES_MAX = 2 << 20;

  private final RequestId id;
  private final TransactRequest.Builder steps = TransactRequest.newBuilder();

  /** The first key that is written, or else the first that is read. */
  private ByteString home = ByteString.EMPTY;

  private boolean writes;

  /** The least and the greatest key that is written, or none. */
  private List<ByteString> written = List.of();

  /** Begins one that gets a fresh id each time that it is run, at home on its first written key. */
  public Transaction() {
    id = null;
  }

  /**
   * Begins one with this id. An earlier call may have sent it, so a call that gets no verdict fails
   * with {@link UnknownOutcomeException}. A transaction that only reads takes no id.
   */
  public Transaction(RequestId id) {
    this.id = Objects.requireNonNull(id);
  }

  /** Requires that the key is there. */
  public Transaction ifExists(ByteString key) {
    return guard(key, Guard.newBuilder().setExists(true));
  }

  /** The same, for text. */
  public Transaction ifExists(String key) {
    return ifExists(copyFromUtf8(key));
  }

  /** Requires that the key is not there. */
  public Transaction ifAbsent(ByteString key) {
    return guard(key, Guard.newBuilder().setExists(false));
  }

  /** The same, for text. */
  public Transaction ifAbsent(String key) {
    return ifAbsent(copyFromUtf8(key));
  }

  /** Requires that the key has this value. */
  public Transaction ifEquals(ByteString key, ByteString value) {
    return guard(key, Guard.newBuilder().setEquals(value));
  }

  /** The same, for text. */
  public Transaction ifEquals(String key, String value) {
    return ifEquals(copyFromUtf8(key), copyFromUtf8(value));
  }

  /** Requires an integer that is not below the bound. An absent key counts as 0. */
  public Transaction ifAtLeast(ByteString key, long bound) {
    return guard(key, Guard.newBuilder().setAtLeast(bound));
  }

  /** The same, for text. */
  public Transaction ifAtLeast(String key, long bound) {
    return ifAtLeast(copyFromUtf8(key), bound);
  }

  /** Requires an integer that is not above the bound. An absent key counts as 0. */
  public Transaction ifAtMost(ByteString key, long bound) {
    return guard(key, Guard.newBuilder().setAtMost(bound));
  }

  /** The same, for text. */
  public Transaction ifAtMost(String key, long bound) {
    return ifAtMost(copyFromUtf8(key), bound);
  }

  /** Requires that the key still has the version that a read returned. */
  public Transaction ifVersion(ByteString key, Version version) {
    return guard(key, Guard.newBuilder().setVersion(version.bytes()));
  }

  /** The same, for text. */
  public Transaction ifVersion(String key, Version version) {
    return ifVersion(copyFromUtf8(key), version);
  }

  /**
   * Requires that the transaction's timestamp, which comes from the nodes' clocks, is earlier than
   * this millisecond. A transaction in doubt may still commit long afterwards: only its outcome
   * shows that it never will.
   */
  public Transaction ifBefore(Instant moment) {
    steps.addGuards(Guard.newBuilder().setBeforeUnixMs(Math.max(0, moment.toEpochMilli())));
    return this;
  }

  /**
   * As {@link #ifBefore}, without its round trip to other clocks. A node whose clock is behind can
   * thus commit a late request, under a timestamp that is early enough. That suits a ledger's rows,
   * but not a hold that expires.
   */
  public Transaction ifStampedBefore(Instant moment) {
    steps.addGuards(Guard.newBuilder().setStampedBeforeUnixMs(Math.max(0, moment.toEpochMilli())));
    return this;
  }

  /** Reads a key. */
  public Transaction get(ByteString key) {
    return operation(key, Operation.newBuilder().setGet(Get.newBuilder().setKey(key)));
  }

  /** The same, for text. */
  public Transaction get(String key) {
    return get(copyFromUtf8(key));
  }

  /** Reads one page of a span. */
  public Transaction scan(Scan scan) {
    return operation(scan.start(), Operation.newBuilder().setScan(scan.message()));
  }

  /** Sets a key's value. */
  public Transaction put(ByteString key, ByteString value) {
    return write(key, Operation.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(value)));
  }

  /** The same, for text. */
  public Transaction put(String key, String value) {
    return put(copyFromUtf8(key), copyFromUtf8(value));
  }

  /**
   * A put whose row goes by itself, a little after {@code keepFor}. Until then an add or an append
   * to it fails, and a plain put keeps it for good.
   */
  public Transaction put(ByteString key, ByteString value, Duration keepFor) {
    long ms = Math.max(0, keepFor.plusNanos(999_999).toMillis());
    TimedPut.Builder put = TimedPut.newBuilder().setKey(key).setValue(value).setKeepForMs(ms);
    return write(key, Operation.newBuilder().setTimedPut(put));
  }

  /** The same, for text. */
  public Transaction put(String key, String value, Duration keepFor) {
    return put(copyFromUtf8(key), copyFromUtf8(value), keepFor);
  }

  /** Removes a key. */
  public Transaction delete(ByteString key) {
    return write(key, Operation.newBuilder().setDelete(Delete.newBuilder().setKey(key)));
  }

  /** The same, for text. */
  public Transaction delete(String key) {
    return delete(copyFromUtf8(key));
  }

  /** Adds to an integer, and reads the sum. An absent key counts as 0. */
  public Transaction add(ByteString key, long delta) {
    return write(key, Operation.newBuilder().setAdd(Add.newBuilder().setKey(key).setDelta(delta)));
  }

  /** The same, for text. */
  public Transaction add(String key, long delta) {
    return add(copyFromUtf8(key), delta);
  }

  /** Adds without reading the sum, and so need not wait for other quiet adds to the key. */
  public Transaction addQuietly(ByteString key, long delta) {
    return write(
        key,
        Operation.newBuilder().setAdd(Add.newBuilder().setKey(key).setDelta(delta).setQuiet(true)));
  }

  /** The same, for text. */
  public Transaction addQuietly(String key, long delta) {
    return addQuietly(copyFromUtf8(key), delta);
  }

  /** Adds to the end of a value. An absent key counts as empty. */
  public Transaction append(ByteString key, ByteString suffix) {
    return write(
        key, Operation.newBuilder().setAppend(Append.newBuilder().setKey(key).setSuffix(suffix)));
  }

  /** The same, for text. */
  public Transaction append(String key, String suffix) {
    return append(copyFromUtf8(key), copyFromUtf8(suffix));
  }

  /** Returns how many operations it has so far. */
  public int operations() {
    return steps.getOperationsCount();
  }

  boolean writes() {
    return writes;
  }

  /** Makes what every sending of one call carries. */
  Request<TransactRequest, TransactResponse> seal() {
    return seal(id, id != null, Map.of());
  }

  /** Makes one try. Its premises go last, so that the caller's guards keep their indexes. */
  Request<TransactRequest, TransactResponse> seal(
      RequestId given, boolean isInDoubt, Map<ByteString, Version> premises) {
    if (id != null && !id.equals(given)) {
      throw RejectedException.invalid("all tries have one id, so give it to readThenWrite");
    }
    return sealAs(given, isInDoubt, premises);
  }

  /** The same, whatever id it has itself. */
  Request<TransactRequest, TransactResponse> sealAs(
      RequestId given, boolean isInDoubt, Map<ByteString, Version> premises) {
    if (given != null && !writes && premises.isEmpty()) {
      throw RejectedException.invalid(
          "a transaction that only reads has no outcome, so give it no id");
    }
    TransactRequest.Builder whole = steps.build().toBuilder();
    premises.forEach(
        (key, read) -> whole.addGuards(Guard.newBuilder().setKey(key).setPremise(read.bytes())));
    RequestId chosen = given == null && writes ? RequestId.create(home) : given;
    TransactRequest body = (chosen == null ? whole : whole.setId(chosen.message())).build();
    if (body.getSerializedSize() > REQUEST_BYTES_MAX) {
      String problem = "the request has %d bytes, over the limit of %d; split it";
      throw RejectedException.invalid(
          problem.formatted(body.getSerializedSize(), REQUEST_BYTES_MAX));
    }
    ByteString key = chosen == null ? home : chosen.homeKey();
    return new Request<>(StoreGrpc.getTransactMethod(), body, key, chosen, isInDoubt, written);
  }

  private Transaction guard(ByteString key, Guard.Builder test) {
    if (home.isEmpty() && operations() == 0) {
      home = key;
    }
    steps.addGuards(test.setKey(key));
    return this;
  }

  private Transaction write(ByteString key, Operation.Builder operation) {
    if (!writes) {
      home = key;
      writes = true;
      written = List.of(key, key);
    }
    var order = ByteString.unsignedLexicographicalComparator();
    written =
        List.of(
            Comparators.min(written.get(0), key, order),
            Comparators.max(written.get(1), key, order));
    return operation(key, operation);
  }

  private Transaction operation(ByteString key, Operation.Builder operation) {
    if (operations() == 0) {
      home = key;
    }
    steps.addOperations(operation);
    return this;
  }
}
