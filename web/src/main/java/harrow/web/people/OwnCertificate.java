package harrow.web.people;

import harrow.crypto.TextFiles;
import harrow.serving.Certified;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.spec.ECGenParameterSpec;

/**
 * A self-signed certificate, for a camp that has no other. A phone's owner accepts it once, so it
 * is made once, and depends on no address and no clock.
 */
public final class OwnCertificate {
  private OwnCertificate() {}

  /** Returns the PEM file with the certificate and then its key, making it if there is none. */
  public static Path in(Path state) throws IOException, GeneralSecurityException {
    Path file = state.resolve("tls.pem");
    if (Files.notExists(file)) {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      TextFiles.writePrivate(
          file, Certified.selfSigned("Harrow", generator.generateKeyPair()).pem());
    }
    return file;
  }

  /** Returns the SHA-256 fingerprint that a browser shows for that file's certificate. */
  public static String fingerprint(Path file) throws IOException, GeneralSecurityException {
    try (InputStream pem = Files.newInputStream(file)) {
      return Certified.fingerprint(
          CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
  }
}
