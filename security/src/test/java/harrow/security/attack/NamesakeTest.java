package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * R3: a stolen device bears the name of its replacement, which is a member. Unless a test says so,
 * no node has been told of the revocation.
 */
class NamesakeTest {
  private final Mesh mesh = new Mesh(7);
  private final List<Host> others = mesh.group("ana", "bo", "cy");
  private final Host root = others.get(0);
  private final Host victim = others.get(1);
  private final Identity stolen = mesh.enrol("eve", GROUP);
  private final byte[] revocation = EarlierAuthority.revoke(mesh.ca, "eve").encode();
  private final Host replacement = mesh.start(mesh.enrol("eve", GROUP), "", GROUP).join(GROUP);
  private final List<Frame> sentToThief = new ArrayList<>();
  private final View view;

  NamesakeTest() {
    List<Host> members = new ArrayList<>(others);
    members.add(replacement);
    mesh.awaitView(10 * SECOND, members);
    mesh.runFor(5 * SECOND);
    members.forEach(Host::forgetEvents);
    view = new Implant(victim).view(GROUP);
    assertThat(view.roster().get(0).name()).isEqualTo(root.name());
  }

  @Test
  void itIsSentNoCiphertext() {
    Implant thief = thief();
    thief.attachTo(victim, view);
    mesh.runFor(100 * MS);
    root.send(GROUP, "secret");
    mesh.runFor(200 * MS);

    assertThat(victim.heard()).hasSize(1);
    assertThat(sentToThief).noneMatch(StreamFrame.class::isInstance);
  }

  @Test
  void itsJunkTakesNoMessagesPlace() {
    thief().say(victim, new Ordered(view.id(), 1, -1, List.of(new Entry(0, 1, new byte[20]))));
    mesh.runFor(100 * MS);
    root.send(GROUP, "real");
    mesh.runFor(SECOND);

    assertThat(victim.heard()).containsExactly(root + ": real");
  }

  @Test
  void itCannotLeaveForItsReplacement() {
    long incarnation = view.roster().get(view.roster().indexOf("eve")).incarnation();
    thief().say(victim, new Gone(GROUP, incarnation, view.id()));
    mesh.runFor(SECOND);

    assertThat(victim.all(Event.class)).isEmpty();
  }

  @Test
  void itConfirmsNoLeave() {
    Implant thief = thief();
    List.of(root, others.getLast(), replacement).forEach(member -> member.freeze(true));
    victim.leave(GROUP);
    mesh.runFor(100 * MS);
    thief.say(victim, new Released(GROUP, view.id(), true, List.of()));
    mesh.runFor(6 * SECOND);

    assertThat(victim.all(Event.Left.class)).map(Event.Left::confirmed).containsExactly(false);
  }

  @Test
  void aMemberCannotSignForTheReplacementWithTheRevokedKey() {
    root.revoke(revocation);
    mesh.runFor(SECOND);
    int place = view.roster().indexOf("eve");
    byte[] signed = ImpersonationTest.firstMessage(view, place, stolen, "forged".getBytes(UTF_8));
    new Implant(victim)
        .say(root, new Submit(view.id(), List.of(Implant.seal(view, place, 1, signed))));
    mesh.runFor(SECOND);

    assertThat(root.heard()).isEmpty();
    assertThat(root.count(Counter.FRAMES_REJECTED)).isOne();
  }

  /** It talks to the victim alone, since the root would notice that its child had changed. */
  private Implant thief() {
    Host thief = mesh.start(stolen, "");
    mesh.sever(thief, root);
    mesh.sever(replacement, victim);
    Implant hand = new Implant(thief);
    hand.record(sentToThief, _ -> false);
    // It is let in once the victim has given the replacement up (L1).
    mesh.await(
        30 * SECOND,
        "the thief has the link",
        () ->
            victim.status().peers().stream()
                .anyMatch(peer -> peer.address().equals(thief.address())));
    mesh.runFor(500 * MS);
    return hand;
  }
}
