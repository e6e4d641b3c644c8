package harrow.security.fuzz;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.session.Sessions;
import harrow.security.mesh.Caller;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.Arrays;

/** Packets after decryption: a granted device finishes a handshake, and then seals any bytes. */
public final class PacketFuzzer {
  private static final int MAX_PACKETS = 64;

  private PacketFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Choices choices = new Choices(input);
    Mesh mesh = new Mesh(1);
    Host victim = mesh.start(mesh.enrol("victim", GROUP), "").join(GROUP);
    byte[] greeting = choices.chunk();
    greeting = Arrays.copyOf(greeting, Math.min(greeting.length, Sessions.MAX_GREETING_BYTES));
    Caller rogue = new Caller(mesh, mesh.enrol("rogue", GROUP), greeting, victim);
    for (int i = 0; i < MAX_PACKETS && choices.remain(); i++) {
      rogue.send(choices.chunk());
      mesh.runFor(choices.below(64) * 4 * MS);
    }
    mesh.runFor(SECOND);
    victim.status();
  }
}
