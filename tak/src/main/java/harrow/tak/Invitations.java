package harrow.tak;

import harrow.crypto.Names;
import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import harrow.serving.Certified;
import harrow.serving.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.UUID;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;

/**
 * One group's authority for TLS, and the people whom it has invited. The directory holds the
 * authority's key, and for each person the fingerprint of their one certificate that stands.
 */
public record Invitations(Path directory) {
  /** RSA of this size is what TAK's own servers give their clients. */
  private static final int KEY_BITS = 2048;

  /** A new certificate for this machine's present addresses, so that none needs renewing. */
  public Tls tls() throws IOException, GeneralSecurityException {
    GeneralName[] addresses =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .map(InetAddress::getAddress)
            .map(bytes -> new GeneralName(GeneralName.iPAddress, new DEROctetString(bytes)))
            .toArray(GeneralName[]::new);
    Certified authority = authority();
    Certified server =
        authority.issue(
            "Harrow TAK server",
            newKeys(),
            onlyFor(KeyPurposeId.id_kp_serverAuth),
            Extension.create(Extension.subjectAlternativeName, false, new GeneralNames(addresses)));
    return Tls.mutual(server, authority.certificate());
  }

  /** Writes a person's package, which replaces their earlier one. The address is HOST:PORT. */
  public void invite(String name, String address, Path out)
      throws IOException, GeneralSecurityException {
    Path record = recordOf(name);
    Certified authority = authority();
    Certified client = authority.issue(name, newKeys(), onlyFor(KeyPurposeId.id_kp_clientAuth));
    TextFiles.writePrivate(out, new DataPackage(address, client, authority.certificate()).zip());
    TextFiles.writePrivate(record, Certified.fingerprint(client.certificate()) + "\n");
  }

  public void withdraw(String name) throws IOException {
    if (Files.notExists(recordOf(name))) {
      throw new IOException(name + " has no invitation in " + directory);
    }
    // Unlike a deletion it is synced, so no power cut lets them in again.
    TextFiles.writePrivate(recordOf(name), "withdrawn\n");
  }

  /** Takes a certificate that the authority has signed. In doubt, the answer is no. */
  boolean stands(Certificate certificate) {
    String name = nameOf((X509Certificate) certificate);
    try {
      return SavedText.read(recordOf(name)).strip().equals(Certified.fingerprint(certificate));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException _) {
      return false;
    }
  }

  private static String nameOf(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", "");
  }

  private Path recordOf(String name) {
    return directory.resolve("people").resolve(Names.checkPerson(name));
  }

  private Certified authority() throws IOException, GeneralSecurityException {
    Path file = directory.resolve("authority.pem");
    if (Files.notExists(file)) {
      TextFiles.createDirectories(directory);
      try (var _ = TextFiles.lock(directory.resolve("authority.lock"))) {
        if (Files.notExists(file)) {
          TextFiles.writePrivate(file, newAuthority().pem());
        }
      }
    }
    try {
      Certified saved = Certified.parse(SavedText.read(file));
      // Under the same name and key it is the same authority, to the packages that it has issued.
      return saved.hasKeyIdentifier()
          ? saved
          : asAuthority(nameOf(saved.certificate()), saved.keys());
    } catch (IOException | GeneralSecurityException | IllegalStateException e) {
      throw new IOException("cannot use " + file + ": " + e.getMessage(), e);
    }
  }

  private static Certified newAuthority() throws IOException, GeneralSecurityException {
    // A client that is invited to several sites finds each one's authority by its name.
    return asAuthority("Harrow TAK authority " + UUID.randomUUID(), newKeys());
  }

  private static Certified asAuthority(String name, KeyPair keys)
      throws IOException, GeneralSecurityException {
    return Certified.selfSigned(
        name,
        keys,
        Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
        Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  /** So no person's certificate passes for the server's. */
  private static Extension onlyFor(KeyPurposeId purpose) throws IOException {
    return Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(KEY_BITS);
    return generator.generateKeyPair();
  }
}
