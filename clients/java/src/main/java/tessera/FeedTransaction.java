package tessera;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tessera.v1.FeedWrite;

/**
 * A transaction that wrote, or was declined.
 *
 * @param cursor resumes after this transaction
 * @param id empty if the certificate does not cover its home key
 */
public record FeedTransaction(
    String cursor, Version version, Optional<RequestId> id, Verdict verdict, List<Write> writes) {
  /**
   * A key's new value, also after an add or an append. A deleted key has none.
   *
   * @param expires when the row goes, for which the feed has no write
   */
  public record Write(ByteString key, Optional<ByteString> value, Optional<Instant> expires) {
    /** One without a lifetime. */
    public Write(ByteString key, Optional<ByteString> value) {
      this(key, value, Optional.empty());
    }

    static Write of(FeedWrite told) {
      return new Write(
          told.getKey(),
          told.hasValue() ? Optional.of(told.getValue()) : Optional.empty(),
          Entry.expiry(told.getExpiresUnixMs()));
    }
  }

  static FeedTransaction of(tessera.v1.FeedTransaction told) {
    ByteBuffer uuid = told.getId().getUuid().asReadOnlyByteBuffer();
    RequestId id =
        told.hasId()
            ? new RequestId(told.getId().getHomeKey(), new UUID(uuid.getLong(), uuid.getLong()))
            : null;
    return new FeedTransaction(
        told.getCursor(),
        new Version(told.getVersion()),
        Optional.ofNullable(id),
        Outcome.verdictOf(null, told.getVerdict()),
        told.getWritesList().stream().map(Write::of).toList());
  }
}
