package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.serving.Certified;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * The file that a TAK client imports: the server's address, whom to trust, and the person's key.
 */
record DataPackage(String address, Certified client, Certificate authority) {
  /** TAK's usual one. It protects nothing, since the package must name it. */
  private static final String PASSWORD = "atakatak";

  /** Older phones read no newer PKCS #12 algorithms. */
  private static final String CIPHER = "PBEWithSHA1AndDESede";

  private static final String MANIFEST =
      """
      <MissionPackageManifest version="2">
        <Configuration>
          <Parameter name="uid" value="{id}"/>
          <Parameter name="name" value="harrow-{id}"/>
          <Parameter name="onReceiveDelete" value="true"/>
        </Configuration>
        <Contents>
          <Content zipEntry="{id}.pref" ignore="false"><Parameter name="name" value="Server"/></Content>
          <Content zipEntry="{id}-authority.p12" ignore="false"><Parameter name="name" value="Authority"/></Content>
          <Content zipEntry="{id}-client.p12" ignore="false"><Parameter name="name" value="Key"/></Content>
        </Contents>
      </MissionPackageManifest>
      """;

  /** A client moves the keys of every package into its one directory {@code cert}. */
  private static final String PREFERENCES =
      """
      <?xml version="1.0" standalone="yes"?>
      <preferences>
        <preference version="1" name="cot_streams">
          <entry key="count" class="class java.lang.Integer">1</entry>
          <entry key="enabled0" class="class java.lang.Boolean">true</entry>
          <entry key="description0" class="class java.lang.String">Harrow at {address}</entry>
          <entry key="connectString0" class="class java.lang.String">{address}:ssl</entry>
          <entry key="caLocation0" class="class java.lang.String">cert/{id}-authority.p12</entry>
          <entry key="caPassword0" class="class java.lang.String">{password}</entry>
          <entry key="certificateLocation0" class="class java.lang.String">cert/{id}-client.p12</entry>
          <entry key="clientPassword0" class="class java.lang.String">{password}</entry>
        </preference>
      </preferences>
      """;

  DataPackage {
    // So it needs no escaping either.
    if (!address.matches("[\\w.-]{1,253}:[1-9]\\d{0,4}")
        || address.startsWith("0.0.0.0:")
        || Integer.parseInt(address.substring(address.indexOf(':') + 1)) > 65_535) {
      throw new IllegalArgumentException(
          "--address takes the server's HOST:PORT as phones reach it, such as 192.168.1.11:8089");
    }
  }

  byte[] zip() throws IOException, GeneralSecurityException {
    // The JDK has no other way to choose these.
    System.setProperty("keystore.pkcs12.keyProtectionAlgorithm", CIPHER);
    System.setProperty("keystore.pkcs12.certProtectionAlgorithm", CIPHER);
    System.setProperty("keystore.pkcs12.macAlgorithm", "HmacPBESHA1");
    KeyStore trusted = emptyStore();
    trusted.setCertificateEntry("authority", authority);
    KeyStore own = emptyStore();
    own.setKeyEntry(
        "client",
        client.key(),
        PASSWORD.toCharArray(),
        new Certificate[] {client.certificate(), authority});

    String id = UUID.randomUUID().toString();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      add(zip, "MANIFEST/manifest.xml", fill(MANIFEST, id));
      add(zip, id + ".pref", fill(PREFERENCES, id));
      add(zip, id + "-authority.p12", encode(trusted));
      add(zip, id + "-client.p12", encode(own));
    }
    return bytes.toByteArray();
  }

  private byte[] fill(String template, String id) {
    return template
        .replace("{id}", id)
        .replace("{address}", address)
        .replace("{password}", PASSWORD)
        .getBytes(UTF_8);
  }

  private static void add(ZipOutputStream zip, String name, byte[] content) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    zip.write(content);
  }

  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  private static byte[] encode(KeyStore store) throws IOException, GeneralSecurityException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    store.store(bytes, PASSWORD.toCharArray());
    return bytes.toByteArray();
  }
}
