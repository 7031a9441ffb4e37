package tessera;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Attributes;
import io.grpc.ClientTransportFilter;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLSession;

/** Ends a channel within a second once the folder no longer has its server's authority. */
final class Recheck extends ClientTransportFilter {
  private final Certificates certificates;
  private final Executor later;
  private volatile SSLSession session;
  private RoleCheck vouching;

  private Recheck(Certificates certificates, Executor blocking) {
    this.certificates = certificates;
    this.later = delayedExecutor(1, SECONDS, blocking);
  }

  static ManagedChannel build(
      ManagedChannelBuilder<?> builder, Certificates certificates, Executor blocking) {
    Recheck recheck = new Recheck(certificates, blocking);
    ManagedChannel channel = builder.addTransportFilter(recheck).build();
    recheck.watch(channel);
    return channel;
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    session = attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    return attributes;
  }

  private void watch(ManagedChannel channel) {
    if (session != null && isDistrusted()) {
      channel.shutdownNow();
    } else if (!channel.isShutdown()) {
      later.execute(() -> watch(channel));
    }
  }

  private boolean isDistrusted() {
    try {
      RoleCheck before = vouching;
      vouching = certificates.authorities();
      return vouching != before
          && !vouching.vouchesFor((X509Certificate[]) session.getPeerCertificates());
    } catch (IOException | GeneralSecurityException e) {
      // The file is being replaced.
      return false;
    }
  }
}
