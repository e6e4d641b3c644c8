package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Memory;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Promised;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** R7: a peer that has a session is asked by one small packet, and searched for only if silent. */
class QueryTest {
  private final Field field = new Field(1);
  private final Machine ana = field.add("ana", "camp");
  private final Machine ben = field.add("ben", "camp");
  private final Machine cho = field.add("cho", "hill");

  @Test
  void aPeerThatHasAgreedBringsTheNewsThatItHearsNext() {
    Link toAna = meetAndPart();

    assertThat(agrees(toAna)).isTrue();
    assertThat(toAna.isInUse()).as("a stream has begun").isFalse();
    ana.revoke(ben);
    field.run(2 * Promised.FADE_US);

    assertThat(cho.internals().station().revocations.count()).isOne();
  }

  @Test
  void aPeerThatKnowsMoreDoesNotAgree() {
    Link toAna = meetAndPart();
    ana.revoke(ben);
    field.run(60 * SECOND);

    assertThat(agrees(toAna)).isFalse();
  }

  /** A bare header is counted as a handshake that was shed. */
  @Test
  void peersThatAnswerOverANarrowUplinkAreNotHailed() {
    field.farUs = 100 * MS;
    List<Machine> others = field.group(5, 1);
    List<Machine> away = List.of(cho, field.add("dan", "hill"));
    for (Machine each : away) {
      each.disk = new Memory(others.stream().map(Machine::address).toList(), List.of());
      each.start().join(GROUP);
    }
    List<Machine> all = Stream.concat(others.stream(), away.stream()).toList();
    field.awaitView(Promised.HEAL_US, all);
    field.run(20 * SECOND);
    field.cut((one, other) -> away.contains(one) && others.contains(other));
    field.run(Promised.SPLIT_US);
    all.forEach(each ->
        each.internals().links().budget().controller.adopt(each.clockUs(), 8000, each.clockUs()));
    long before = shedBy(all);

    field.heal();
    field.awaitView(Promised.HEAL_US, all);

    assertThat(shedBy(all) - before).as("one peer is hailed five times").isLessThan(5);
  }

  private static long shedBy(List<Machine> nodes) {
    return nodes.stream()
        .mapToLong(each -> each.internals().station().counters.get(Counter.HANDSHAKES_SHED))
        .sum();
  }

  private Link meetAndPart() {
    ana.start();
    cho.start();
    linksOfCho().probe(ana.address());
    field.run(Promised.HEAL_US);
    field.cut((_, _) -> true);
    field.run(60 * SECOND);
    return linksOfCho().at(ana.address());
  }

  private boolean agrees(Link peer) {
    field.heal();
    long askedUs = cho.clockUs();
    linksOfCho().queries.ask(peer);
    field.run(3 * field.farUs);
    return linksOfCho().queries.hasAgreed(peer, askedUs);
  }

  private Links linksOfCho() {
    return cho.internals().links();
  }
}
