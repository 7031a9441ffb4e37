package tessera;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file without byte-order marks. A bundle has one for each file that was joined. */
final class PemFile {
  private static final String MARK_BYTES = "\357\273\277";

  private PemFile() {}

  static byte[] read(Path file) throws IOException {
    return Files.readString(file, ISO_8859_1).replace(MARK_BYTES, "").getBytes(ISO_8859_1);
  }
}
