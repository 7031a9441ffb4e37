package tessera;

import com.google.common.base.Ascii;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Ends the handshake with a server that has none of these roles. This comes on top of the usual
 * checks, since a company's authority certifies other servers too.
 */
final class RoleCheck extends X509ExtendedTrustManager {
  private static final Integer DNS_NAME = 2;

  private final X509ExtendedTrustManager usual;
  private final List<String> roles;

  RoleCheck(byte[] authorities, List<String> roles) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream file = new ByteArrayInputStream(authorities)) {
      for (Certificate root : CertificateFactory.getInstance("X.509").generateCertificates(file)) {
        store.setCertificateEntry(String.valueOf(store.size()), root);
      }
    }
    if (store.size() == 0) {
      throw new CertificateException("ca.crt holds no certificate");
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    this.usual = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    this.roles = roles;
  }

  /** Whether one of the authorities stands behind the chain, whatever its host and role. */
  boolean vouchesFor(X509Certificate[] chain) {
    try {
      // That is the JDK's name for the key exchanges of TLS 1.3.
      usual.checkServerTrusted(chain, "UNKNOWN");
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
      throws CertificateException {
    String host = engine.getPeerHost();
    if (host.contains("_")) {
      // The JDK matches no certificate with such a name.
      usual.checkServerTrusted(chain, kind);
      checkName(chain[0], host);
    } else {
      usual.checkServerTrusted(chain, kind, engine);
    }
    if (!hasRole(chain[0])) {
      throw new CertificateException("its certificate is not a " + roles.get(0) + "'s");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    throw unused();
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return usual.getAcceptedIssuers();
  }

  /** A wildcard stands for the whole first label. */
  private static void checkName(X509Certificate certificate, String host)
      throws CertificateException {
    List<String> spellings = List.of(host, host.replaceFirst("^[^.]+\\.", "*."));
    boolean isNamed =
        Stream.ofNullable(certificate.getSubjectAlternativeNames())
            .flatMap(Collection::stream)
            .filter(name -> DNS_NAME.equals(name.get(0)))
            .map(name -> (String) name.get(1))
            .anyMatch(name -> spellings.stream().anyMatch(it -> Ascii.equalsIgnoreCase(it, name)));
    if (!isNamed) {
      throw new CertificateException("its certificate is not for " + host);
    }
  }

  private boolean hasRole(X509Certificate certificate) throws CertificateException {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .map(part -> part.toAttributes().get("OU"))
              .anyMatch(units -> units != null && roles.stream().anyMatch(units::contains));
    } catch (InvalidNameException e) {
      throw new CertificateException(e);
    }
  }

  private static CertificateException unused() {
    return new CertificateException("only a server is checked, and only through an engine");
  }
}
