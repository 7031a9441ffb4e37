package tessera;

import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A private key and the chain of certificates that it belongs to. */
record Holder(PrivateKey key, List<X509Certificate> chain) {
  static Holder read(Path folder) throws IOException, GeneralSecurityException {
    Holder holder = Pem.read(folder);
    if (!holder.fits()) {
      throw new KeyException("tls.key is not the key of tls.crt");
    }
    return holder;
  }

  private boolean fits() throws GeneralSecurityException {
    PublicKey certified = chain.get(0).getPublicKey();
    Signature proof =
        Signature.getInstance(
            switch (certified.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> "EdDSA";
            });
    // The JDK does not sign with Bouncy Castle's form of an elliptic key.
    KeyFactory keys = KeyFactory.getInstance(certified.getAlgorithm());
    proof.initSign(keys.generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded())));
    proof.update((byte) 0);
    byte[] signed = proof.sign();
    proof.initVerify(certified);
    proof.update((byte) 0);
    return proof.verify(signed);
  }

  /** Netty lends its readers of PEM only to subclasses. */
  private abstract static class Pem extends SslContext {
    static Holder read(Path folder) throws IOException, GeneralSecurityException {
      X509Certificate[] chain =
          toX509Certificates(new ByteArrayInputStream(PemFile.read(folder.resolve("tls.crt"))));
      // Some authorities put the holder's own last.
      Arrays.sort(chain, Comparator.comparing(one -> one.getBasicConstraints() >= 0));
      return new Holder(
          toPrivateKey(new ByteArrayInputStream(PemFile.read(folder.resolve("tls.key"))), null),
          List.of(chain));
    }
  }
}
