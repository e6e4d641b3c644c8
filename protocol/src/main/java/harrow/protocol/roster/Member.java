package harrow.protocol.roster;

import harrow.crypto.Credential;
import harrow.protocol.station.Contact;
import harrow.protocol.station.CredentialName;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;

/** One incarnation of a node in one group. Members sort by rank. */
public final class Member implements Comparable<Member> {
  /** The highest serial number of a registration. It is odd, so a join can follow every leave. */
  public static final int MAX_SERIAL = (1 << 27) - 1;

  private static final UplinkClass[] CLASSES = UplinkClass.values();

  private static final int OVERHEAD_BYTES = 288;

  private final Contact contact;
  private final Incarnation origin;
  private final int generation;
  private final long credentialId;
  private final boolean wantsSignatures;
  private final int serial;
  private final UplinkClass uplink;
  private final Machine machine;
  private final long rank;
  private final String label;
  private final byte[] encoded;

  public Member(
      String group,
      Contact contact,
      Incarnation origin,
      Credential credential,
      boolean wantsSignatures) {
    this(group, contact, origin, credential.generation(), credential.shortId(), wantsSignatures);
  }

  /** The generation is that of the node's credential, by which it can be revoked. */
  public Member(
      String group,
      Contact contact,
      Incarnation origin,
      int generation,
      long credentialId,
      boolean wantsSignatures) {
    this(
        Rank.of(group, contact),
        contact,
        origin,
        generation,
        credentialId,
        0,
        UplinkClass.AMPLE,
        Machine.ORDINARY,
        wantsSignatures);
  }

  private Member(
      long rank,
      Contact contact,
      Incarnation origin,
      int generation,
      long credentialId,
      int serial,
      UplinkClass uplink,
      Machine machine,
      boolean wantsSignatures) {
    this.serial = serial;
    this.credentialId = credentialId;
    this.contact = contact;
    this.origin = origin;
    this.generation = generation;
    this.wantsSignatures = wantsSignatures;
    this.uplink = uplink;
    this.machine = machine;
    this.rank = Rank.on(machine, Rank.behind(uplink, rank));
    label = contact.name() + "/" + HexFormat.of().toHexDigits(origin.id());
    Writer out = new Writer(48);
    contact.write(out);
    origin.write(out);
    machine.write(out);
    encoded =
        out.number(generation)
            .fixed(credentialId, Credential.SHORT_ID_BYTES)
            .number(2L * CLASSES.length * serial + 2L * uplink.code() + (wantsSignatures ? 1 : 0))
            .toBytes();
  }

  public static Member read(String group, Reader in) {
    Contact contact = Contact.read(in);
    Incarnation origin = Incarnation.read(in);
    Machine machine = Machine.read(in);
    int generation = in.upTo(Integer.MAX_VALUE);
    long credentialId = in.fixed(Credential.SHORT_ID_BYTES);
    int packed = in.upTo(2 * CLASSES.length * (MAX_SERIAL + 1) - 1);
    return new Member(
        Rank.of(group, contact),
        contact,
        origin,
        generation,
        credentialId,
        packed / 2 / CLASSES.length,
        CLASSES[packed / 2 % CLASSES.length],
        machine,
        packed % 2 == 1);
  }

  public Member withSerial(int other) {
    return new Member(
        rank, contact, origin, generation, credentialId, other, uplink, machine, wantsSignatures);
  }

  public Member behind(UplinkClass other) {
    return new Member(
        rank, contact, origin, generation, credentialId, serial, other, machine, wantsSignatures);
  }

  public Member on(Machine other) {
    return new Member(
        rank, contact, origin, generation, credentialId, serial, uplink, other, wantsSignatures);
  }

  public Machine machine() {
    return machine;
  }

  /** The class of its site's uplink, by its own word. A false one only moves the root. */
  public UplinkClass uplink() {
    return uplink;
  }

  /** The serial number of its device's latest registration (G4), or 0 if that has none. */
  public int serial() {
    return serial;
  }

  /** Whether it says that its device belongs to the group, and is not only passing (G4). */
  public boolean belongs() {
    return serial() % 2 == 1;
  }

  public void write(Writer out) {
    out.raw(encoded);
  }

  public Contact contact() {
    return contact;
  }

  public String name() {
    return contact.name();
  }

  public long incarnation() {
    return origin.id();
  }

  public Incarnation origin() {
    return origin;
  }

  public int generation() {
    return generation;
  }

  /** The {@link Credential#shortId} of its credential. */
  public long credentialId() {
    return credentialId;
  }

  public CredentialName credential() {
    return new CredentialName(name(), generation, credentialId);
  }

  public boolean wantsSignatures() {
    return wantsSignatures;
  }

  /** R3: a stolen device and its replacement share a name, and only the generation tells which. */
  public boolean holds(Credential credential) {
    return name().equals(credential.name())
        && generation == credential.generation()
        && credentialId == credential.shortId();
  }

  /**
   * R4: a copy of a device's key shares its credential too, and only the run tells which. A run may
   * have taken a wider credential since it joined (G11), or be listed under an earlier one (G17).
   */
  public boolean isProvedBy(Credential credential, long run) {
    return origin.run() == run
        && credential.generation() >= generation
        && name().equals(credential.name());
  }

  /** About the memory that they take (O9): each one's text three times over, and nine objects. */
  public static long weightOf(Collection<Member> members) {
    long sum = 0;
    for (Member member : members) {
      sum += 3L * member.encoded.length + OVERHEAD_BYTES;
    }
    return sum;
  }

  public long rank() {
    return rank;
  }

  @Override
  public int compareTo(Member other) {
    return rank != other.rank ? Long.compare(rank, other.rank) : name().compareTo(other.name());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Member member && Arrays.equals(encoded, member.encoded);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(incarnation());
  }

  /** NAME/INCARNATION, as clients see it. */
  @Override
  public String toString() {
    return label;
  }
}
