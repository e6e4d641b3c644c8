package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.attack.Outcomes.assertTrue;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B36: the end of a view comes to a member through a joiner, which never had that view's key. */
class FalseTailTest {
  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = mesh.group("ana", "bo", "cy", "di");
  private final Host sender = members.getFirst();
  private final Host behind = members.getLast();
  private int tails;

  @Test
  void anHonestJoinerCostsNothing() {
    relay(entries -> entries);

    assertThat(sender.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(behind.heard()).isEqualTo(sender.heard()).hasSize(2);
  }

  @Test
  void junkIsNotAcknowledged() {
    relay(entries -> entries.stream().map(_ -> new Entry(0, 9, new byte[40])).toList());

    assertTrue(sender, "evacuate", members);
  }

  @Test
  void norIsAMarkerUnderAMessagesCounter() {
    relay(entries -> entries.stream().map(e -> Entry.marker(e.sender(), e.counter())).toList());

    assertTrue(sender, "evacuate", members);
  }

  @Test
  void theOrderCannotBeChanged() {
    relay(List::reversed);

    assertThat(sender.heard().subList(0, behind.heard().size())).isEqualTo(behind.heard());
  }

  /** The joiner has the best rank, and so stands between the two sides of a cut. */
  private void relay(UnaryOperator<List<Entry>> change) {
    Host joiner = mesh.start(mesh.enrol("mallory", GROUP), siteThatOutranksAll());
    new Implant(behind)
        .rewrite(
            Tail.class,
            tail -> {
              tails++;
              return Fields.with(tail, "entries", change.apply(tail.entries()));
            });
    mesh.runFor(2 * SECOND);
    members.subList(0, 3).forEach(other -> mesh.sever(other, behind));
    sender.send(GROUP, "evacuate");
    mesh.runFor(30 * MS);
    members.get(1).send(GROUP, "stay");
    mesh.runFor(30 * MS);

    joiner.join(GROUP);
    Implant hand = new Implant(joiner);
    for (Host lured : List.of(sender, behind)) {
      hand.say(lured, new Hello(GROUP, new Place(List.of(joiner.rank()), true), true));
    }
    mesh.runFor(30 * SECOND);
    assertThat(tails).isPositive();
  }

  private String siteThatOutranksAll() {
    return IntStream.range(0, 100_000)
        .mapToObj(i -> "site-" + i)
        .filter(
            site -> Rank.of(GROUP, new Contact("mallory", site, Address.v4(0, 0))) < sender.rank())
        .findFirst()
        .orElseThrow();
  }
}
