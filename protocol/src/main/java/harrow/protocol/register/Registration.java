package harrow.protocol.register;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import harrow.protocol.station.CredentialName;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A device's own signed word that it has joined a group, or left it (G4). Each has a serial number,
 * which is odd for a join and even for a leave. Parsing one does not check its signature.
 */
public final class Registration {
  private static final String LABEL = "harrow registration";
  private static final int SIGNATURE_BYTES = 64;

  /** The serial number of a lapse. No device signs it. */
  private static final int LAPSE = 0;

  /** The fingerprint settles a tie, as between two that a device signed before and after a wipe. */
  private static final Comparator<Registration> ORDER =
      Comparator.<Registration>comparingInt(each -> each.credential.generation())
          .thenComparingInt(Registration::rank)
          .thenComparingLong(Registration::fingerprint);

  private final byte[] encoded;
  private final CredentialName credential;
  private final int serial;
  private final long run;
  private final int lastJoin;
  private final long fingerprint;

  /** Keeps the array. Throws {@link harrow.protocol.wire.MalformedException}. */
  public Registration(byte[] encoded) {
    this.encoded = encoded;
    Reader in = new Reader(encoded);
    String device = Contact.read(in).name();
    credential =
        new CredentialName(device, in.upTo(Integer.MAX_VALUE), in.fixed(Credential.SHORT_ID_BYTES));
    serial = in.upTo(Member.MAX_SERIAL);
    run = isJoin() ? 0 : in.id();
    lastJoin = !isJoin() && in.remaining() > SIGNATURE_BYTES ? in.upTo(Integer.MAX_VALUE) : 0;
    require(in.remaining() == SIGNATURE_BYTES, "not a registration");
    fingerprint = new Reader(Hash.of(LABEL, fields())).id();
  }

  /** A leave also names the run that signs it. */
  public static Registration sign(
      Identity device, String group, Contact contact, int serial, long run) {
    return sign(device, group, contact, serial, run, 0);
  }

  /** A leave also numbers that run's last join that led to a view, unless that is 0 (V25). */
  static Registration sign(
      Identity device, String group, Contact contact, int serial, long run, int lastJoin) {
    Credential credential = device.credential();
    Writer out = new Writer(128);
    contact.write(out);
    out.number(credential.generation())
        .fixed(credential.shortId(), Credential.SHORT_ID_BYTES)
        .number(serial);
    if (!isJoin(serial)) {
      out.id(run);
      if (lastJoin > 0) {
        out.number(lastJoin);
      }
    }
    return new Registration(out.raw(device.sign(LABEL, statement(group, out.toBytes()))).toBytes());
  }

  /**
   * A leave that anybody can write for a device that has lost its grant (G16). In place of a
   * signature it names the later credential.
   */
  static Registration lapseOf(CredentialName ended, CredentialName successor) {
    Writer out = new Writer(128);
    new Contact(ended.device(), "", Address.UNKNOWN).write(out);
    out.number(ended.generation())
        .fixed(Integer.toUnsignedLong(ended.id()), Credential.SHORT_ID_BYTES);
    ByteBuffer proof = ByteBuffer.allocate(SIGNATURE_BYTES);
    proof.putInt(successor.generation()).putInt(successor.id());
    return new Registration(out.number(LAPSE).id(0).raw(proof.array()).toBytes());
  }

  boolean isLapse() {
    return serial == LAPSE;
  }

  /** The credential that is needed to check it. */
  CredentialName proof() {
    ByteBuffer proof = ByteBuffer.wrap(encoded, encoded.length - SIGNATURE_BYTES, SIGNATURE_BYTES);
    return isLapse()
        ? new CredentialName(device(), proof.getInt() & Integer.MAX_VALUE, proof.getInt())
        : credential;
  }

  /** Its place among those of one generation. A lapse is the last. */
  int rank() {
    return isLapse() ? Integer.MAX_VALUE : serial;
  }

  boolean isSignedBy(Credential holder, String group) {
    byte[] signature =
        Arrays.copyOfRange(encoded, encoded.length - SIGNATURE_BYTES, encoded.length);
    return holder.grants(group) && holder.verify(LABEL, statement(group, fields()), signature);
  }

  private static byte[] statement(String group, byte[] fields) {
    return new Writer(128).text(group).raw(fields).toBytes();
  }

  private byte[] fields() {
    return Arrays.copyOf(encoded, encoded.length - SIGNATURE_BYTES);
  }

  public String device() {
    return credential.device();
  }

  CredentialName credential() {
    return credential;
  }

  int serial() {
    return serial;
  }

  boolean isJoin() {
    return isJoin(serial);
  }

  static boolean isJoin(int serial) {
    return serial % 2 == 1;
  }

  boolean isLeaveBy(long signer) {
    return !isJoin() && run == signer;
  }

  /** Whether it is a leave from the run of that membership, which had no view in a later one. */
  boolean showsNoViewAfter(Incarnation membership) {
    return isLeaveBy(membership.run()) && lastJoin <= membership.join();
  }

  /** Where the device was when it signed, so that members that never met it can look for it. */
  Contact contact() {
    return Contact.read(new Reader(encoded));
  }

  /** Stands in for the device in a search. It is of no run that a link could prove. */
  Member asMemberOf(String group) {
    long id = Integer.toUnsignedLong(credential.id());
    return new Member(group, contact(), new Incarnation(0, 0), credential.generation(), id, false)
        .withSerial(serial);
  }

  long fingerprint() {
    return fingerprint;
  }

  boolean isLaterThan(Registration other) {
    return ORDER.compare(this, other) > 0;
  }

  /** The array is shared, and must not be changed. */
  public byte[] encoded() {
    return encoded;
  }
}
