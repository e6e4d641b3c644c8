package harrow.security.fuzz;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.api.Address;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Nothing that a member sends may crash another. Four live engines, near or far, send, leave, split
 * and restart as the input says, and any of them may lie in any frame.
 */
public final class MemberFuzzer {
  private static final List<String> NAMES = List.of("ana", "bo", "cy", "di");
  private static final int MAX_MOVES = 48;
  private static final int MAX_LIES_TO_COME = 8;

  /** Near paths bring in a site's gossip (D5, D6), far ones couriers (O10) and seeking (T7). */
  private record Terrain(long delayUs, int nodesAtASite, boolean thin) {}

  private static final List<Terrain> TERRAINS =
      List.of(
          new Terrain(2 * MS, 2, false),
          new Terrain(20 * MS, 1, true),
          new Terrain(150 * MS, 1, false));

  private final Terrain terrain;
  private final Mesh mesh;
  private final Choices choices;
  private final Forger forger;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Host, Implant> implants = new HashMap<>();

  /** How many honest frames are to pass before each coming lie. */
  private final ArrayDeque<Integer> fuses = new ArrayDeque<>();

  public static void fuzzerTestOneInput(byte[] input) {
    new MemberFuzzer(new Choices(input)).play();
  }

  private MemberFuzzer(Choices choices) {
    this.choices = choices;
    terrain = choices.oneOf(TERRAINS);
    mesh = new Mesh(1, terrain.delayUs);
    mesh.safety.checkOnlyKeys();
    String signed = choices.below(4) == 3 ? GROUP : "none";
    for (String name : NAMES) {
      String site = "site-" + hosts.size() / terrain.nodesAtASite;
      hosts.add(mesh.start(mesh.enrol(name, "ops*"), site, signed));
    }
    List<Address> addresses = new ArrayList<>(hosts.stream().map(Host::address).toList());
    addresses.add(Address.v4(0, 0));
    List<String> texts =
        new ArrayList<>(List.of(GROUP, GROUP, GROUP, "ops-2", "", "site-0", "\n/"));
    texts.addAll(NAMES);
    forger = new Forger(choices, texts, addresses);
    hosts.forEach(this::infect);
    mesh.awaitView(10 * SECOND, hosts);
  }

  private void infect(Host host) {
    Implant implant = new Implant(host.join(GROUP));
    implant.tamper((_, frame) -> pass(frame));
    if (terrain.thin) {
      implant.thinUplink(mesh.nowUs(), 16_000);
    }
    implants.put(host, implant);
  }

  private List<Frame> pass(Frame frame) {
    forger.see(frame);
    if (fuses.isEmpty() || frame instanceof NodeFrame) {
      return List.of(frame);
    }
    int fuse = fuses.removeFirst();
    if (fuse > 0) {
      fuses.addFirst(fuse - 1);
      return List.of(frame);
    }
    return switch (choices.below(8)) {
      case 0 -> List.of();
      case 1 -> List.of(frame, forger.bend(frame));
      case 2 -> List.of(forger.invent(), frame);
      case 3 -> List.of(forger.bend(forger.bend(frame)));
      default -> List.of(forger.bend(frame));
    };
  }

  private void play() {
    for (int move = 0; move < MAX_MOVES && choices.remain(); move++) {
      move(choices.oneOf(hosts));
    }
    mesh.heal();
    mesh.runFor(3 * SECOND);
    hosts.forEach(Host::status);
  }

  private void move(Host host) {
    Implant implant = implants.get(host);
    switch (choices.below(16)) {
      case 0, 1 -> mesh.runFor((1 + choices.below(32)) * MS);
      case 2 -> mesh.runFor(choices.below(32) * 100 * MS);
      case 3 -> host.send(GROUP, "hello");
      case 4 -> chatter(host);
      case 5 -> {
        if (host.isIn(GROUP)) {
          host.leave(GROUP);
        } else {
          host.join(GROUP);
        }
      }
      case 6 -> mesh.split(hosts.stream().filter(_ -> choices.below(2) == 1).toList());
      case 7 -> infect(host.restart(host.disk()));
      case 8, 9 -> {
        if (fuses.size() < MAX_LIES_TO_COME) {
          fuses.add(choices.below(32));
        }
      }
      case 10 -> implant.say(choices.oneOf(hosts), forger.recall());
      case 11 -> implant.say(choices.oneOf(hosts), forger.bend(forger.recall()));
      case 12 -> implant.say(choices.oneOf(hosts), forger.invent());
      case 13 -> implant.loadDice(choices.below(2));
      case 14 -> sealAnything(host, implant);
      default -> host.revoke(mesh.ca.revoke(choices.oneOf(NAMES)).encode());
    }
  }

  /** Enough to make links busy. */
  private void chatter(Host host) {
    for (int i = 0; i < 12; i++) {
      host.send(GROUP, "hello");
      mesh.runFor(25 * MS);
    }
  }

  private void sealAnything(Host host, Implant implant) {
    if (host.status().groups().stream().anyMatch(group -> group.phase().equals("open"))) {
      View view = implant.view(GROUP);
      Entry entry = Implant.seal(view, choices.below(5), choices.below(4), choices.chunk());
      implant.say(choices.oneOf(hosts), new Submit(view.id(), List.of(entry)));
    }
  }
}
