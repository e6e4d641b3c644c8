package harrow.protocol.link;

import harrow.crypto.Credential;
import harrow.protocol.api.Status;
import harrow.protocol.station.Contact;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who is at the other end of a link: hearsay at first, and then what a handshake proved. */
final class Peer {
  private Contact contact;
  private @Nullable Credential credential;
  private long boot;

  Peer(Contact contact) {
    this.contact = contact;
  }

  /** Only a handshake changes a site that one has proved, since ranks follow from it. */
  void hinted(Contact hint) {
    contact =
        credential == null ? hint : new Contact(contact.name(), contact.site(), hint.address());
  }

  void proved(Contact newContact, Credential newCredential, long newBoot) {
    contact = newContact;
    credential = newCredential;
    boot = newBoot;
  }

  /** Whether a handshake is with another process than the last one was. */
  boolean isReplacedBy(Credential newCredential, long newBoot) {
    return credential != null && (newBoot != boot || !credential.equals(newCredential));
  }

  boolean mayJoin(String group) {
    return credential != null && credential.grants(group);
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

  Status.Peer status(Status.Reach reach, long roundTripUs) {
    return new Status.Peer(
        contact.name(),
        contact.site(),
        contact.address(),
        reach,
        credential == null ? 0 : roundTripUs,
        credential == null ? List.of() : credential.grants());
  }
}
