package harrow.protocol.station;

import harrow.crypto.Names;
import harrow.protocol.api.Address;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** Where a node is said to be. Only a handshake proves it. */
public record Contact(String name, String site, Address address) {
  public void write(Writer out) {
    out.text(name).text(site).address(address);
  }

  public static Contact read(Reader in) {
    try {
      return new Contact(Names.checkNode(in.text()), in.text(), in.address());
    } catch (IllegalArgumentException _) {
      throw new MalformedException("not a node's name");
    }
  }
}
