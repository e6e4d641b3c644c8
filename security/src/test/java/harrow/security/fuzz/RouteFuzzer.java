package harrow.security.fuzz;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.api.Address;
import harrow.protocol.link.RoutePacket.Relayed;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.List;

/**
 * Routing packets after decryption, from any address: a relay's to a node that uses it, and a
 * device's to both. None may move the node's link to a third, which works.
 */
public final class RouteFuzzer {
  private static final int MAX_PACKETS = 64;

  private RouteFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Choices choices = new Choices(input);
    Mesh mesh = new Mesh(1);
    Host relay = mesh.startRelay("relay");
    Host friend = mesh.start(mesh.enrol("friend", GROUP), "a");
    Host victim = mesh.start(mesh.enrol("victim", GROUP), "b");
    Host rogue = mesh.start(mesh.enrol("rogue", GROUP), "c");
    mesh.runFor(100 * MS);
    List<List<Host>> ways =
        List.of(List.of(relay, victim), List.of(rogue, victim), List.of(rogue, relay));
    for (int i = 0; i < MAX_PACKETS && choices.remain(); i++) {
      List<Host> way = choices.oneOf(ways);
      Address own = way.getFirst().address();
      Address from = choices.oneOf(List.of(own, own.tcp(), friend.address(), Address.v4(i + 1, 9)));
      String device = choices.oneOf(List.of("", "friend", "victim", "rogue", "relay"));
      Writer plain = new Writer(64);
      if (device.isEmpty()) {
        plain.raw(choices.chunk());
      } else {
        byte[] inner = choices.chunk();
        inner = choices.below(2) == 0 ? inner : rogue.sealRouting(victim, inner);
        new Relayed(Relayed.deviceOf(device), inner).write(plain);
      }
      way.getLast().receive(from, way.getFirst().sealRouting(way.getLast(), plain.toBytes()));
      mesh.runFor(choices.below(64) * 4 * MS);
    }
    mesh.runFor(SECOND);
    relay.status();
    victim.status();
    if (!victim.internals().session("friend").address().equals(friend.address())) {
      throw new AssertionError("the link to a third node was moved");
    }
  }
}
