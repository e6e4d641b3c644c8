package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Four members, and an intruder that knows more than a real one could: every frame that the members
 * have ever been sent, and so every id, and the key of the view before the present one.
 */
final class Siege {
  static final String OTHER_GROUP = "ops-2";

  final Mesh mesh = new Mesh(7);
  final List<Host> members = new ArrayList<>(mesh.group("ana", "bo", "cy", "di", "eve"));
  final List<Mesh.Datagram> datagrams = new ArrayList<>();
  final List<Frame> frames = new ArrayList<>();
  final List<Frame> sentToIntruder = new ArrayList<>();
  final Map<Host, Implant> implants = new HashMap<>();
  final Host intruder;
  final Implant hand;
  final View oldView;
  final Entry underOldKey;
  final View view;
  final Entry underPresentKey;

  Siege(Intruder kind) {
    mesh.eavesdrop(datagrams::add);
    for (Host member : members) {
      implants.put(member, new Implant(member.join(OTHER_GROUP)));
      implants.get(member).record(frames, _ -> true);
      member.send(GROUP, "before");
      member.send(OTHER_GROUP, "elsewhere");
    }
    mesh.await(10 * SECOND, "the other group", () -> Mesh.shareView(OTHER_GROUP, members));
    mesh.runFor(SECOND);
    Host past = members.removeLast();
    oldView = implants.get(past).view(GROUP);
    underOldKey = forgeryUnder(oldView);
    past.freeze(true);
    if (kind == Intruder.REVOKED) {
      root().revoke(mesh.ca.revoke(past.name()).encode());
    }
    mesh.runFor(5 * SECOND);
    mesh.awaitView(0, members);
    view = implants.get(root()).view(GROUP);
    underPresentKey = forgeryUnder(view);
    members.forEach(Host::forgetEvents);
    intruder = arrive(kind, past);
    intruder.forgetEvents();
    hand = new Implant(intruder);
    // It takes no notice of its own revocation.
    hand.record(sentToIntruder, frame -> !(frame instanceof Preamble || frame instanceof Revoked));
    mesh.runFor(SECOND);
  }

  /** R7: the past member is silent, and is waited for before a newcomer is let in. */
  void awaitVetting() {
    mesh.runFor(5 * SECOND);
  }

  private Host arrive(Intruder kind, Host past) {
    return switch (kind) {
      case OUTSIDER -> {
        CertificateAuthority own = CertificateAuthority.create(mesh.entropy);
        yield mesh.start(own.issue(past.name(), List.of("*"), mesh.entropy), "").join(GROUP);
      }
      case UNGRANTED -> mesh.start(mesh.enrol("mallory", "medics"), "");
      case REVOKED -> {
        past.freeze(false);
        yield past;
      }
      case FORMER -> past.restart(past.disk());
    };
  }

  /** The first message of the second member. */
  static Entry forgeryUnder(View view) {
    return Implant.seal(view, 1, 1, "\1forged".getBytes(UTF_8));
  }

  Host root() {
    return members.getFirst();
  }

  void sayToAll(List<? extends Frame> lies) {
    for (Frame lie : List.copyOf(lies)) {
      members.forEach(member -> hand.say(member, lie));
    }
  }

  /** No member noticed anything, and the group still works. */
  void assertUndisturbed() {
    mesh.runFor(8 * SECOND);
    for (Host member : members) {
      assertThat(member.all(Event.class)).as("events at " + member).isEmpty();
    }
    assertNothingGained();
  }

  /** No member delivered what was not sent, and the intruder has neither key nor ciphertext. */
  void assertNothingGained() {
    mesh.awaitView(20 * SECOND, members);
    root().send(GROUP, "after");
    mesh.runFor(SECOND);
    for (Host member : members) {
      assertThat(member.heard()).containsExactly(root() + ": after");
    }
    assertThat(root().results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(intruder.heard()).isEmpty();
    assertThat(intruder.all(Event.View.class)).allMatch(own -> own.members().size() == 1);
    assertThat(sentToIntruder).noneMatch(frame -> frame instanceof StreamFrame);
    assertThat(sentToIntruder).noneMatch(frame -> frame instanceof Install);
  }
}
