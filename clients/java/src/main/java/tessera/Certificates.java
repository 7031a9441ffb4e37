package tessera;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.Arrays;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/** The last contents of a folder of certificates that could be read. */
final class Certificates {
  private final Path folder;
  private volatile SslContext last;

  Certificates(Path folder) {
    this.folder = folder;
    last = load();
  }

  /**
   * This comes on top of the usual checks, since a company's authority certifies other servers too.
   * It holds for a connection without TLS.
   */
  static boolean hasRole(Attributes connection, String... roles) {
    SSLSession session = connection.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    try {
      return session == null
          || new LdapName(session.getPeerPrincipal().getName())
              .getRdns().stream()
                  .map(part -> part.toAttributes().get("OU"))
                  .anyMatch(
                      units -> units != null && Arrays.stream(roles).anyMatch(units::contains));
    } catch (InvalidNameException | SSLException e) {
      return false;
    }
  }

  SslContext current() {
    try {
      last = load();
    } catch (IllegalArgumentException expected) {
      // The files are being replaced, and the next connection reads them again.
    }
    return last;
  }

  private SslContext load() {
    try {
      // Netty's BoringSSL has no Ed25519.
      return GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.JDK)
          .protocols("TLSv1.3")
          .trustManager(folder.resolve("ca.crt").toFile())
          .keyManager(folder.resolve("tls.crt").toFile(), folder.resolve("tls.key").toFile())
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the certificates in " + folder + " cannot be used: " + e.getMessage(), e);
    }
  }
}
