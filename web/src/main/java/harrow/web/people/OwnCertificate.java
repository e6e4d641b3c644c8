package harrow.web.people;

import java.io.InputStream;
import java.security.cert.CertificateFactory;
import harrow.serving.Certified;
import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.util.HexFormat;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTCTime;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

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
      TextFiles.writePrivate(file, Certified.selfSigned("Harrow", generator.generateKeyPair()).pem());
    }
    return file;
  }

  /** Returns the SHA-256 fingerprint that a browser shows for that file's certificate. */
  public static String fingerprint(Path file) throws IOException, GeneralSecurityException {
    try (InputStream pem = Files.newInputStream(file)) {
      return Certified.fingerprint(CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
  }
}
