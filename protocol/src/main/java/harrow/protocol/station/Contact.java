package harrow.protocol.station;

import harrow.crypto.Names;
import harrow.protocol.api.Address;
import harrow.protocol.api.Whereabouts;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Where a node is said to be. Only a handshake proves it.
 *
 * @param local its address on its own network if peers see it at another, as behind a NAT (D10)
 * @param twoNetworks whether peers see it at both, so that either may be the one to dial
 */
public record Contact(
    String name, String site, Address address, @Nullable Address local, boolean twoNetworks)
    implements Whereabouts {
  /** No address begins with it, so a contact without a local address is none the longer. */
  private static final int LOCAL_FOLLOWS = 0;

  private static final int SECOND_FOLLOWS = 1;

  public Contact(String name, String site, Address address, @Nullable Address local) {
    this(name, site, address, local, false);
  }

  public Contact(String name, String site, Address address) {
    this(name, site, address, null);
  }

  /** The address that is its machine's own, as far as it knows. */
  public Address inner() {
    return local == null || twoNetworks ? address : local;
  }

  /** A node that its own network saw first gives its NAT's address as that of a second network. */
  public boolean mayBeBehindNat() {
    return local != null;
  }

  public Contact inSite(String other) {
    return new Contact(name, other, address, local, twoNetworks);
  }

  public Contact withoutSite() {
    return inSite("");
  }

  public void write(Writer out) {
    out.text(name).text(site);
    if (local != null) {
      out.u8(twoNetworks ? SECOND_FOLLOWS : LOCAL_FOLLOWS).address(local);
    }
    out.address(address);
  }

  public static Contact read(Reader in) {
    String name = readName(in);
    String site = in.text();
    boolean twoNetworks = in.skips(SECOND_FOLLOWS);
    Address local = twoNetworks || in.skips(LOCAL_FOLLOWS) ? in.address() : null;
    return new Contact(name, site, in.address(), local, twoNetworks);
  }

  public static String readName(Reader in) {
    try {
      return Names.checkNode(in.text());
    } catch (IllegalArgumentException _) {
      throw new MalformedException("not a node's name");
    }
  }
}
