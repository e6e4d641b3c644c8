package harrow.security.fuzz;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.crypto.Identity;
import harrow.node.state.MemoryFormat;
import harrow.node.udp.Addresses;
import harrow.protocol.api.Memory;
import harrow.security.mesh.Mesh;
import java.util.List;

/** Whatever the state directory holds, a node starts from it and makes a view. */
public final class StateFuzzer {
  private static final Identity IDENTITY = new Mesh(1).enrol("bo", GROUP);

  private StateFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Memory memory = MemoryFormat.decode(input, _ -> {});
    Memory again = MemoryFormat.decode(MemoryFormat.encode(memory), _ -> {});
    if (!again.peers().equals(memory.peers())) {
      throw new AssertionError(memory.peers() + " are read back as " + again.peers());
    }
    Mesh mesh = new Mesh(1);
    mesh.eavesdrop(datagram -> Addresses.toSocket(datagram.to()));
    mesh.awaitView(5 * SECOND, List.of(mesh.start(IDENTITY, "").restart(memory).join(GROUP)));
  }
}
