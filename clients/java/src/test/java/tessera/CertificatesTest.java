package tessera;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificatesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ed25519",
        "rsa:2048",
        "ec -pkeyopt ec_paramgen_curve:P-256",
        "ec -pkeyopt ec_paramgen_curve:P-384"
      })
  void halfDoneRenewalLeavesTheOldFilesInUse(String kind, @TempDir Path used, @TempDir Path renewed)
      throws Exception {
    certify(used, kind);
    certify(renewed, kind);
    Certificates certificates = new Certificates(used, "node");
    Object old = certificates.current();

    Files.copy(renewed.resolve("tls.crt"), used.resolve("tls.crt"), REPLACE_EXISTING);
    assertSame(old, certificates.current());
    assertThrows(IllegalArgumentException.class, () -> new Certificates(used, "node"));

    Files.copy(renewed.resolve("tls.key"), used.resolve("tls.key"), REPLACE_EXISTING);
    assertNotSame(old, certificates.current());
  }

  private static void certify(Path folder, String kind) throws Exception {
    String command = "openssl req -x509 -noenc -keyout tls.key -out tls.crt -subj /CN=a -newkey ";
    ProcessBuilder openssl = new ProcessBuilder((command + kind).split(" "));
    assertEquals(0, openssl.directory(folder.toFile()).start().waitFor());
    Files.copy(folder.resolve("tls.crt"), folder.resolve("ca.crt"));
  }
}
