package harrow.serving;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERNull;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTCTime;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * An EC or RSA key with its X.509 certificate. Those that are made here are valid from 1970 to
 * 2049, since a camp's clocks may be wrong.
 */
public record Certified(X509Certificate certificate, PrivateKey key) {
  public static Certified selfSigned(String name, KeyPair keys, Extension... extensions)
      throws IOException, GeneralSecurityException {
    return new Certified(
        sign(nameOf(name), keys, name, keys.getPublic(), extensions), keys.getPrivate());
  }

  /** Certifies other keys with this one. */
  public Certified issue(String name, KeyPair keys, Extension... extensions)
      throws IOException, GeneralSecurityException {
    X500Name issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    return new Certified(
        sign(issuer, keys(), name, keys.getPublic(), extensions), keys.getPrivate());
  }

  public KeyPair keys() {
    return new KeyPair(certificate.getPublicKey(), key);
  }

  /** Whether its certificate names its key, as strict verifiers require of an authority's. */
  public boolean hasKeyIdentifier() {
    return certificate.getExtensionValue(Extension.subjectKeyIdentifier.getId()) != null;
  }

  /** Undoes {@link #pem}. */
  public static Certified parse(String text) throws IOException, GeneralSecurityException {
    PemReader pem = new PemReader(new StringReader(text));
    if (!(pem.readPemObject() instanceof PemObject first
        && pem.readPemObject() instanceof PemObject second)) {
      throw new IOException("it is not a PEM certificate and then its key");
    }
    X509Certificate certificate = decode(first.getContent());
    KeyFactory keys = KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm());
    return new Certified(
        certificate, keys.generatePrivate(new PKCS8EncodedKeySpec(second.getContent())));
  }

  /** The certificate, and then the unencrypted key. */
  public String pem() throws IOException, GeneralSecurityException {
    StringWriter text = new StringWriter();
    try (PemWriter pem = new PemWriter(text)) {
      pem.writeObject(new PemObject("CERTIFICATE", certificate.getEncoded()));
      pem.writeObject(new PemObject("PRIVATE KEY", key.getEncoded()));
    }
    return text.toString();
  }

  /** Its SHA-256 fingerprint, as a browser shows it. */
  public static String fingerprint(Certificate certificate) throws GeneralSecurityException {
    byte[] hash = MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded());
    return HexFormat.ofDelimiter(":").withUpperCase().formatHex(hash);
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }

  private static X509Certificate sign(
      X500Name issuer, KeyPair issuersKeys, String name, PublicKey key, Extension[] extensions)
      throws IOException, GeneralSecurityException {
    boolean isRsa = issuersKeys.getPublic().getAlgorithm().equals("RSA");
    var algorithm =
        isRsa
            ? new AlgorithmIdentifier(
                PKCSObjectIdentifiers.sha256WithRSAEncryption, DERNull.INSTANCE)
            : new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);
    var fields = new V3TBSCertificateGenerator();
    fields.setSerialNumber(new ASN1Integer(new BigInteger(120, new SecureRandom())));
    fields.setSignature(algorithm);
    fields.setIssuer(issuer);
    fields.setSubject(nameOf(name));
    fields.setStartDate(new Time(new DERUTCTime("700101000000Z")));
    fields.setEndDate(new Time(new DERUTCTime("491231235959Z")));
    fields.setSubjectPublicKeyInfo(SubjectPublicKeyInfo.getInstance(key.getEncoded()));
    List<Extension> all = new ArrayList<>(List.of(extensions));
    all.add(
        Extension.create(
            Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(idOf(key))));
    all.add(
        Extension.create(
            Extension.authorityKeyIdentifier,
            false,
            new AuthorityKeyIdentifier(idOf(issuersKeys.getPublic()))));
    fields.setExtensions(new Extensions(all.toArray(Extension[]::new)));
    TBSCertificate signed = fields.generateTBSCertificate();
    Signature signer = Signature.getInstance(isRsa ? "SHA256withRSA" : "SHA256withECDSA");
    signer.initSign(issuersKeys.getPrivate());
    signer.update(signed.getEncoded());
    return decode(
        new DERSequence(new ASN1Encodable[] {signed, algorithm, new DERBitString(signer.sign())})
            .getEncoded());
  }

  /** RFC 7093's first method. */
  private static byte[] idOf(PublicKey key) throws GeneralSecurityException {
    byte[] bits = SubjectPublicKeyInfo.getInstance(key.getEncoded()).getPublicKeyData().getBytes();
    return Arrays.copyOf(MessageDigest.getInstance("SHA-256").digest(bits), 20);
  }

  private static X500Name nameOf(String name) {
    return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
  }

  private static X509Certificate decode(byte[] der) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }
}
