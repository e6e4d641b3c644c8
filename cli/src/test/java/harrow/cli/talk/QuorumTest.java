package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ana publishes. Ben and Cho belong to the group, and Pat is another publisher in passing. */
class QuorumTest {
  private static final Duration LIMIT = Duration.ofMillis(5);

  @Test
  void onlyThoseWhoBelongAndHoldItCount() {
    Quorum two = seeing(new Quorum(2), "ana", "ben", "cho", "pat");
    Quorum three = seeing(new Quorum(3), "ana", "ben", "cho", "pat");
    assertThat(two.holds(reaching("ana"))).isFalse();
    assertThat(two.holds(reaching("ana", "pat"))).isFalse();
    assertThat(two.holds(reaching("ana", "ben"))).isTrue();
    assertThat(three.holds(reaching("ana", "ben", "pat"))).isFalse();
    assertThat(three.holds(reaching("ana", "ben", "cho"))).isTrue();
  }

  @Test
  void itWaitsOnceForEachSpellWithoutThem() throws InterruptedException {
    Quorum quorum = seeing(new Quorum(2), "ana", "pat");
    assertThat(quorum.await(LIMIT)).isGreaterThanOrEqualTo(LIMIT);
    assertThat(quorum.await(LIMIT)).isZero();
    assertThat(seeing(quorum, "ana", "ben").await(LIMIT)).isZero();
    assertThat(seeing(quorum, "ana").await(LIMIT)).isGreaterThanOrEqualTo(LIMIT);
  }

  private static Quorum seeing(Quorum quorum, String... names) {
    List<Member> members = members(names);
    quorum.on(
        new Event.View("g", "v", members.getFirst(), members, List.of(), "k", 1), List.of("pat"));
    return quorum;
  }

  private static Outcome.Confirmed reaching(String... names) {
    return new Outcome.Partial("v", 1, members(names), List.of());
  }

  private static List<Member> members(String... names) {
    return Stream.of(names).map(Member::parse).toList();
  }

  @Test
  void besideAVisitorEachLineHasItsOwnHoldUntilTheNodeGoes() throws InterruptedException {
    Member me = Member.parse("ana/1");
    List<Member> both = List.of(me, Member.parse("ben/1"));
    Quorum two = new Quorum(2);
    two.on(new Event.View("g", "v", me, both, both, "key", 1), List.of("ben"));
    long beganNs = System.nanoTime();
    for (int line = 0; line < 2; line++) {
      var _ = two.holdBesideVisitors(Duration.ofMillis(100));
    }
    assertThat(System.nanoTime() - beganNs).isGreaterThanOrEqualTo(200_000_000);

    Thread.startVirtualThread(two::onLeft);
    assertThat(two.holdBesideVisitors(Duration.ofSeconds(20))).isPositive();
  }
}
