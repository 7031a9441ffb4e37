package tessera;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;

/** The last contents of a folder of certificates that could be read and fitted together. */
final class Certificates {
  private final Path folder;
  private final List<String> roles;
  private volatile SslContext last;
  private byte[] encodedAuthorities;
  private RoleCheck authorities;

  /** A server must have one of these roles. */
  Certificates(Path folder, String... roles) {
    this.folder = folder;
    this.roles = List.of(roles);
    last = load();
  }

  SslContext current() {
    try {
      last = load();
    } catch (IllegalArgumentException expected) {
      // The files are being replaced, and the next connection reads them again.
    }
    return last;
  }

  /** The same object until the file changes. */
  synchronized RoleCheck authorities() throws IOException, GeneralSecurityException {
    byte[] encoded = PemFile.read(folder.resolve("ca.crt"));
    if (!Arrays.equals(encoded, encodedAuthorities)) {
      authorities = new RoleCheck(encoded, roles);
      encodedAuthorities = encoded;
    }
    return authorities;
  }

  private SslContext load() {
    try {
      Holder holder = Holder.read(folder);
      // Netty's BoringSSL has no Ed25519.
      return GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.JDK)
          .protocols("TLSv1.3")
          .trustManager(authorities())
          // The default type takes only a chain in which each certificate issued the one before it.
          .keyStoreType("JKS")
          .keyManager(holder.key(), holder.chain())
          .build();
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the certificates in " + folder + " cannot be used: " + e.getMessage(), e);
    }
  }
}
