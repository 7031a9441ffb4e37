package tessera;

import static com.google.protobuf.ByteString.fromHex;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamesTest {
  @Test
  void idsNameRowsAndReadAsTheCommandLineDoes() {
    UUID uuid = UUID.fromString("01900000-0001-7000-8000-0000000000ff");
    RequestId id = new RequestId("acct/a", uuid);
    assertEquals("l/fe6ffffffffe8fff7fffffffffffff00", id.row("l/", 0));
    assertEquals("l/fe6ffffffffe8fff7fffffffffffff00/01a2", id.row("l/", 0x1a2));
    assertEquals(0x0190_0000_0001L, id.time().toEpochMilli());
    assertEquals(uuid + " at acct/a", id.toString());
    assertEquals("hex:" + uuid + " at 2d61", new RequestId("-a", uuid).toString());

    RequestId fresh = RequestId.inLedger("l/");
    assertEquals(fresh.row("l/", 0), fresh.homeKey().toStringUtf8());
    assertEquals(List.of(7, 2), List.of(fresh.uuid().version(), fresh.uuid().variant()));
  }

  @Test
  void theHomeKeyIsTheFirstThatIsWrittenOrElseRead() {
    Transaction transaction = new Transaction().ifExists("a").ifExists("b");
    assertEquals("a", transaction.seal().home().toStringUtf8());
    assertEquals("c", transaction.get("c").get("d").seal().home().toStringUtf8());
    assertEquals("e", transaction.delete("e").delete("f").seal().id().homeKey().toStringUtf8());
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "612f, 6130", "61ffff, 62", "ff, ''", "fe, ff", "7f, 80"})
  void prefixesEndAfterTheirLastKey(String prefix, String end) {
    assertEquals(
        new Scan(fromHex(prefix), fromHex(end), 1000, false), Scan.prefix(fromHex(prefix)));
  }

  @Test
  void everyUsualSpellingOfAnAddress() {
    assertEquals(
        List.of("db1:7401", "DB2.:7", "10.0.0.1:9", "[fd00::1]:8", "[::1]:7401", "[::1]:7401"),
        Addresses.parse("db1, DB2.:7,,GRPC://10.0.0.1:9/,[fd00::1]:8,[::1],::1"));
    assertEquals("db1:7", Addresses.certified(HostAndPort.fromString("db1.:7")));
    assertEquals("[fe80::1]:7", Addresses.certified(HostAndPort.fromString("[fe80::1%eth0]:7")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "7401", ":7401", "a:", "a:70000", "a:1:2", "a b", "ftp://a", "a/x"})
  void otherSpellingsAreRefused(String wrong) {
    assertThrows(IllegalArgumentException.class, () -> Addresses.parse(wrong));
  }
}
