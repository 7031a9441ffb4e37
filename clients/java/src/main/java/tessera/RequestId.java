package tessera;

import com.google.protobuf.ByteString;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Names a transaction that writes. However often it is sent, it runs at most once. Save both parts
 * before sending, to be able to ask for the outcome after a crash.
 *
 * @param homeKey the key beside which the outcome is kept; it is fastest if the transaction writes
 *     it
 * @param uuid of version 7; its time decides when the outcome expires
 */
public record RequestId(ByteString homeKey, UUID uuid) implements Serializable {
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern PLAIN_KEY = Pattern.compile("([\\w/.:][\\w/.:-]*)?");

  /** Restores a saved id. */
  public RequestId {
    Objects.requireNonNull(homeKey);
    Objects.requireNonNull(uuid);
  }

  /** Restores a saved id whose home key is text. */
  public RequestId(String homeKey, UUID uuid) {
    this(ByteString.copyFromUtf8(homeKey), uuid);
  }

  /** Returns a fresh id. */
  public static RequestId create(ByteString homeKey) {
    Instant now = Instant.now();
    // The twelve bits after the version hold the fraction of the millisecond (RFC 9562).
    long fraction = now.getNano() % 1_000_000 * 4096L / 1_000_000;
    long time = now.toEpochMilli() << 16 | 0x7000 | fraction;
    return new RequestId(homeKey, new UUID(time, UUID.randomUUID().getLeastSignificantBits()));
  }

  /** Returns a fresh id whose home key is text. */
  public static RequestId create(String homeKey) {
    return create(ByteString.copyFromUtf8(homeKey));
  }

  /**
   * Returns a fresh id that is at home on its own row of a ledger, that of leg 0. The outcomes of a
   * busy account are then split along with its ledger, whereas those of one key cannot be parted.
   */
  public static RequestId inLedger(String prefix) {
    RequestId id = create(ByteString.EMPTY);
    return new RequestId(id.row(prefix, 0), id.uuid);
  }

  /**
   * Returns the prefix and then the complement of the UUID in hex, so that the newest rows sort
   * first. Give each leg of a transaction its own number, up to 65,535. Their rows sort by it.
   */
  public String row(String prefix, int leg) {
    Objects.checkIndex(leg, 1 << 16);
    return prefix
        + HEX.toHexDigits(~uuid.getMostSignificantBits())
        + HEX.toHexDigits(~uuid.getLeastSignificantBits())
        + (leg == 0 ? "" : "/" + HEX.toHexDigits((short) leg));
  }

  /**
   * Returns when the id was made. A deadline that counts from this is the same whenever the
   * transaction is built again.
   */
  public Instant time() {
    return Instant.ofEpochMilli(uuid.getMostSignificantBits() >>> 16);
  }

  /**
   * Returns words that {@code tessera outcome} reads. A key that a shell might change is in hex.
   */
  @Override
  public String toString() {
    String key = homeKey.toStringUtf8();
    return PLAIN_KEY.matcher(key).matches()
        ? uuid + " at " + key
        : "hex:" + uuid + " at " + HEX.formatHex(homeKey.toByteArray());
  }

  tessera.v1.RequestId message() {
    ByteBuffer bytes = ByteBuffer.allocate(16);
    bytes.putLong(uuid.getMostSignificantBits()).putLong(uuid.getLeastSignificantBits());
    return tessera.v1.RequestId.newBuilder()
        .setHomeKey(homeKey)
        .setUuid(ByteString.copyFrom(bytes.array()))
        .build();
  }
}
