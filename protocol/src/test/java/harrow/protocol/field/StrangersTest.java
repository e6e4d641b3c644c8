package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** T10: sides that never shared a view miss nobody, and their roots may not reach each other. */
class StrangersTest {
  private final Field field = new Field(1);

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void theyMergeThroughOnePairOfMembers(int newcomers, boolean outranking) {
    List<Machine> all = new ArrayList<>();
    for (int i = 0; i < newcomers + 3; i++) {
      all.add(field.add("n" + i, "site-0"));
    }
    Comparator<Machine> byRank = Comparator.comparingLong(Machine::rank);
    all.sort(outranking ? byRank : byRank.reversed());
    List<Machine> away = all.subList(0, newcomers);
    List<Machine> home = all.subList(newcomers, all.size());
    Machine caller = away.stream().max(byRank).orElseThrow();
    Machine called = home.stream().max(byRank).orElseThrow();
    field.cut((one, other) -> away.contains(one) && home.contains(other));
    for (Machine node : all) {
      node.start(node != caller && away.contains(node) ? caller : called).join(GROUP);
    }
    field.run(MINUTE);
    field.awaitView(0, away);
    field.awaitView(0, home);

    field.cut((one, other) ->
        away.contains(one) && home.contains(other) && (one != caller || other != called));

    field.awaitView(HEAL_US, all);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoesALaptopAtAnotherSite(int place) {
    List<Machine> home = field.group(3, 1);
    Machine called = home.get(place);
    Machine laptop = field.add("laptop", "site-3");
    field.cut((one, _) -> one == laptop);
    laptop.start(called).join(GROUP);
    field.run(MINUTE);

    field.cut((one, other) -> one == laptop && other != called);

    field.awaitView(HEAL_US, field.machines);
  }

  /** Only one member was given a peer in the other team, among others that never answer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9, 12, 15, 18, 21})
  void soDoTwoTeamsAtDifferentSites(int laterS) {
    List<Machine> home = field.group(1, 3);
    List<Machine> away = new ArrayList<>();
    List<Machine> peers = new ArrayList<>(List.of(home.getLast()));
    for (int i = 0; i < 4; i++) {
      away.add(field.add("away" + i, "site-1"));
      peers.add(field.add("off" + i, "site-2"));
    }
    away.sort(Comparator.comparingLong(Machine::rank));
    Machine caller = away.getLast();
    field.cut((one, other) -> away.contains(one) && home.contains(other));
    away.forEach(node ->
        (node == caller ? node.start(peers.toArray(Machine[]::new)) : node.start(caller))
            .join(GROUP));
    field.run(MINUTE + laterS * SECOND);
    field.awaitView(0, away);

    field.cut((one, other) ->
        away.contains(one) && home.contains(other) && (one != caller || other != home.getLast()));

    field.awaitView(HEAL_US, Stream.concat(home.stream(), away.stream()).toList());
  }

  /** It joins out of reach, and only the one that asked it may hear of the other's root. */
  @Test
  void soDoTheyThroughAPeerThatOnceWasNotInTheGroup() {
    for (int seed = 1; seed <= 10; seed++) {
      Field field = new Field(seed);
      List<Machine> home = team(field, "home");
      List<Machine> away = team(field, "away");
      Machine here = home.getLast();
      Machine there = away.getLast();
      BiPredicate<Machine, Machine> across = (one, other) -> !one.site.equals(other.site);
      BiPredicate<Machine, Machine> butThePair =
          (one, other) ->
              across.test(one, other) && !List.of(here, there).containsAll(List.of(one, other));
      field.cut(butThePair);
      home.forEach(node -> node.start(here));
      away.forEach(node -> node.start(node == there ? here : there));
      field.run(10 * SECOND);
      home.forEach(node -> node.join(GROUP));
      field.run(MINUTE);
      field.cut(across);
      field.run(MINUTE);
      away.forEach(node -> node.join(GROUP));
      field.run(MINUTE);

      field.cut(butThePair);

      field.awaitView(HEAL_US, field.machines);
    }
  }

  /** The best first. */
  private static List<Machine> team(Field field, String site) {
    return Stream.of(0, 1, 2)
        .map(i -> field.add(site + i, site))
        .sorted(Comparator.comparingLong(Machine::rank))
        .toList();
  }

  @Test
  void aPeerThatIsNotInTheGroupIsAskedOnce() {
    Machine member = field.add("member", "site-0").start();
    Machine other = field.add("other", "site-0").start(member);
    field.run(MINUTE);
    long idle = bytesInTenMinutes(other);
    member.join(GROUP);
    field.run(MINUTE);

    assertThat(bytesInTenMinutes(other)).isLessThan(idle * 11 / 10);
  }

  private long bytesInTenMinutes(Machine node) {
    long before = node.status().counters().get("bytes_sent");
    field.run(10 * MINUTE);
    return node.status().counters().get("bytes_sent") - before;
  }
}
