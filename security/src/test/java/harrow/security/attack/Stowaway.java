package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.crypto.Secret;
import harrow.protocol.api.Address;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.Voucher;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A device that hangs from a member, and answers its calls with a list of its choosing. */
final class Stowaway {
  final Host host;
  final Implant hand;
  final List<Frame> received = new ArrayList<>();
  private final Mesh mesh;

  Stowaway(Mesh mesh, String name) {
    this(mesh, name, GROUP);
  }

  Stowaway(Mesh mesh, String name, String grant) {
    this.mesh = mesh;
    host = mesh.start(mesh.enrol(name, grant), "");
    hand = new Implant(host);
    hand.record(received, _ -> false);
    mesh.runFor(SECOND);
  }

  void board(Host parent, Member... listed) {
    hand.tamper((_, frame) -> {
      received.add(frame);
      if (frame instanceof Call call) {
        hand.say(parent, answer(call.attempt(), Secret.random(mesh.entropy).blind(), listed));
      }
      return List.of();
    });
    hand.say(parent, new Attach(GROUP));
    mesh.runFor(30 * MS);
    if (host.identity().credential().grants(GROUP)) {
      mesh.await(
          3 * SECOND,
          "its parent has vetted it (R7)",
          () -> received.stream().anyMatch(Lead.class::isInstance));
    } else {
      mesh.runFor(3 * SECOND);
    }
  }

  static Answer answer(long attempt, byte[] blinded, Member... listed) {
    Holding nothing = new Holding(0, 0, 0, new BitSet());
    Party party = new Party(nothing, new Delta(0, new BitSet(), List.of(listed)));
    return new Answer(GROUP, attempt, blinded, List.of(party), List.of());
  }

  static Party party(Holding holding, Member member) {
    return new Party(holding, new Delta(0, new BitSet(), List.of(member)));
  }

  /** That device's signature on an entry in an answer. */
  static Voucher voucher(Identity device, long attempt, Holding holding, Member entry) {
    Writer out = new Writer(96).text(GROUP).id(attempt).id(holding.view());
    entry.write(out);
    return new Voucher(
        new Reader(Hash.of("harrow answer", out.toBytes())).id(),
        device.credential().encode(),
        device.sign("harrow answer", out.toBytes()));
  }

  static Member ghost(String name) {
    Contact nowhere = new Contact(name, "", Address.v4(0x0b000001, 1));
    return new Member(GROUP, nowhere, new Incarnation(Long.MAX_VALUE, 0), 0, 0, false);
  }
}
