package harrow.protocol.link;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.api.Status;
import harrow.protocol.session.Session;
import harrow.protocol.station.Contact;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Who is at the other end of a link: hints at first, and then what a handshake proved. */
final class Peer {
  /** One each from the roster and the directory, which may disagree. Overflow drops the oldest. */
  private static final int MAX_HINTS = 2;

  /** Where others have said that the peer is, since it last proved an address. */
  private final ArrayDeque<Address> hints = new ArrayDeque<>(0);

  private Contact contact;
  private @Nullable Credential credential;

  /** G17: what this run has shown besides, for groups that {@link #credential} no longer grants. */
  private List<Credential> earlier = List.of();

  private long boot;
  private long device;

  /** That of its last handshake. */
  Greeting greeting = Greeting.NONE;

  Peer(Contact contact) {
    this.contact = contact;
  }

  /**
   * No hint changes what the peer has proved (L1). A hint may be older than the proof or newer, and
   * nothing says which, so its address is tried as well. Returns whether that is a new one.
   */
  boolean hinted(Contact hint) {
    Address other = hint.address();
    if (other.equals(Address.UNKNOWN)) {
      return false;
    }
    boolean isNew = !other.equals(contact.address()) && !hints.remove(other);
    if (credential == null) {
      other = contact.address();
      contact = hint;
    }
    if (!other.equals(contact.address()) && !other.equals(Address.UNKNOWN)) {
      hints.add(other);
      if (hints.size() > MAX_HINTS) {
        hints.remove();
      }
    }
    return isNew;
  }

  /** Visits every address that is worth a dial, the proved one first. */
  void forEachAddress(Consumer<Address> visit) {
    if (!contact.address().equals(Address.UNKNOWN)) {
      visit.accept(contact.address());
    }
    hints.forEach(visit);
  }

  /** The peer has answered a challenge there, or has said through a relay that it is there. */
  void movedTo(Address address) {
    contact = new Contact(contact.name(), contact.site(), address);
    hints.remove(address);
  }

  long device() {
    device = device != 0 ? device : RoutePacket.Relayed.deviceOf(contact.name());
    return device;
  }

  /** Whether its last handshake said that it is a relay. */
  boolean isRelay() {
    return greeting.relay();
  }

  void proved(Contact newContact, Credential newCredential, long newBoot) {
    contact = newContact;
    earlier = newBoot == boot ? earlier : List.of();
    // A handshake may have begun before the peer took the wider credential that it has since shown.
    if (credential == null || newBoot != boot || !credential.widens(newCredential)) {
      credential = newCredential;
    }
    boot = newBoot;
    hints.clear();
  }

  /** Whether a handshake is with another process than the last one was. */
  boolean isReplacedBy(Credential newCredential, long newBoot) {
    return credential != null && !isSameRun(newCredential, newBoot);
  }

  private boolean isSameRun(Credential shown, long run) {
    return credential != null
        && run == boot
        && (credential.equals(shown) || credential.widens(shown) || shown.widens(credential));
  }

  void widen(Credential wider) {
    credential = wider;
  }

  List<Credential> earlier() {
    return earlier;
  }

  void setEarlier(List<Credential> shown) {
    earlier = shown;
  }

  /**
   * Whether a namesake may take the link even though this peer might still be running (L1). The
   * later generation has it. Within one, a new run is taken for a restart, if it is granted every
   * group that it could disturb. A run that has lost the link before is running beside this one, so
   * the two are ordered, lest they take it from each other for ever.
   */
  boolean yieldsTo(Session rival, boolean returns, List<String> groups) {
    if (credential == null
        || rival.address().equals(contact.address())
        || isSameRun(rival.credential(), rival.run())) {
      return true;
    }
    Credential theirs = rival.credential();
    if (!theirs.hasKeysOf(credential)) {
      // The lower of two keys is refused before it comes here.
      return true;
    }
    if (theirs.generation() != credential.generation()) {
      return theirs.generation() > credential.generation();
    }
    // Nothing says which of two such is the later, so this node keeps the one that it has use for.
    List<String> held = groups.stream().filter(credential::grants).toList();
    List<String> offered = groups.stream().filter(theirs::grants).toList();
    if (!held.equals(offered)) {
      return offered.containsAll(held);
    }
    return theirs.grantsAllOf(credential)
        && (!returns || rival.run() >= boot || !credential.grantsAllOf(theirs));
  }

  boolean mayJoin(String group) {
    return credential != null
        && (credential.grants(group)
            || (!earlier.isEmpty() && earlier.stream().anyMatch(each -> each.grants(group))));
  }

  Contact contact() {
    return contact;
  }

  @Nullable Credential credential() {
    return credential;
  }

  long boot() {
    return boot;
  }

  Status.Peer status(Status.Reach reach, long roundTripUs, int packetBytes, Status.Way way) {
    return new Status.Peer(
        contact.name(),
        credential == null ? contact.site() : greeting.label(),
        contact.address(),
        reach,
        credential == null ? 0 : roundTripUs,
        credential == null ? 0 : packetBytes,
        credential == null ? List.of() : credential.grants(),
        way);
  }
}
