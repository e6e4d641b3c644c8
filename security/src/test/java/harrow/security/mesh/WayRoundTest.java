package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B93: the one member that joins two halves must not be drawn back to the worse (T9). */
class WayRoundTest {
  private static final long ONE_WAY_US = 140 * MS;

  private final Mesh mesh = new Mesh(1, ONE_WAY_US);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 20 * SECOND));
  private final Host root = hosts.getFirst();
  private final Host other = hosts.get(1);
  private final List<Frame> heard = new ArrayList<>();

  @Test
  void anInvitationCastsNoDoubtOnAParentThatIsTakenAfterIt() {
    Host mover = hosts.getLast();
    Host next = hosts.get(2);
    listen(other, mover);
    Implant hand = new Implant(mover);
    // The better root is made up, which a lead would show.
    hand.record(new ArrayList<>(), frame -> !(frame instanceof Lead));

    Link way = mover.internals().links().to(next.contact());
    way.probe();
    mesh.runFor(4 * ONE_WAY_US);

    // A search probes twice. The second answer is not back when one to the invitation is due.
    way.probe();
    mesh.runFor(ONE_WAY_US);
    hand.hear(other, new Hello(GROUP, new Place(List.of(root.rank(), other.rank()), false), true));
    mesh.runFor(ONE_WAY_US - 20 * MS);
    way.probe();
    hand.hear(next, new Hello(GROUP, new Place(List.of(0L, next.rank()), true), true));
    mesh.runFor(SECOND);

    assertThat(heard).noneMatch(Attach.class::isInstance);
  }

  /** A leaf answers as the call comes, before it has looked at its offers. */
  @Test
  void oneThatHoldsAnInvitationToABetterRootDoesNotAnswer() {
    Implant hand = new Implant(hosts.get(2));
    hand.tamper((_, frame) -> {
      if (frame instanceof Call) {
        hand.hear(other, new Hello(GROUP, new Place(List.of(0L, other.rank()), true), true));
      }
      return List.of(frame);
    });
    listen(root, hosts.get(2));

    hosts.getLast().leave(GROUP);
    mesh.runFor(4 * ONE_WAY_US);

    assertThat(heard).isNotEmpty().noneMatch(Answer.class::isInstance);
  }

  private void listen(Host at, Host to) {
    new Implant(at)
        .tamper((from, frame) -> {
          if (from.equals(to.name())) {
            heard.add(frame);
          }
          return List.of(frame);
        });
  }
}
