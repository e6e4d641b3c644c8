package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Promised.LEAST_UPLINK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.network.Endpoint;
import harrow.protocol.network.Network;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.testing.Draw;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B64: as links to a silent site are given up, its next members move up the list. */
class SweepTest {
  private static final long ROUND_TRIP_US = 600 * MS;

  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final Network network = new Network(1, new Network.Weather(MS, 0, 0, 0));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final Endpoint end = endpoint(0, "base");
  private final Sweep sweep = new Sweep(end.station.agenda, end.links, "base");

  @Test
  void theSiteIsWaitedForTwiceAtMost() {
    assertThat(isAwaited(1, "valley")).isTrue();
    assertThat(isAwaited(2, "valley")).isTrue();
    assertThat(isAwaited(3, "valley")).isFalse();
    assertThat(isAwaited(4, "ridge")).isTrue();
  }

  /** B876: one lost probe put a site out of its view. */
  @Test
  void oneThatIsHeardIsWaitedForUntilItHasBeenTriedAgain() {
    Endpoint other = endpoint(1, "valley");
    Link link = end.links.to(contact(1, "valley"));
    link.probe();
    network.run(2 * ROUND_TRIP_US);
    network.cut(contact(0, "base").address(), link.contact().address());
    assertThat(isAwaited(1, "valley")).isTrue();

    other.links.to(contact(0, "base")).probe();
    network.run(200 * MS);

    end.station.agenda.moveTo(network.nowUs());
    assertThat(sweep.isPending(ROUND_TRIP_US)).isTrue();
  }

  /** B1081: so did one lost answer, or one lost dial. */
  @Test
  void soIsOneThatIsNot() {
    assertThat(isAwaited(1, "valley")).isTrue();

    network.run(ROUND_TRIP_US + 200 * MS);
    end.station.agenda.moveTo(network.nowUs());

    assertThat(sweep.isPending(ROUND_TRIP_US)).isTrue();
  }

  /** B1083: a whole group's dials held up the one probe that another group's search needed. */
  @Test
  void aWideSearchQueuesNoMoreDialsThanALimitedUplinkCarries() {
    end.links.setGroups(List.of("ops"));
    long nowUs = end.station.nowUs();
    end.links.budget().controller.adopt(nowUs, LEAST_UPLINK_RATE, nowUs);
    end.links.budget().refill(nowUs);
    List<Member> all = IntStream.range(10, 110).mapToObj(i -> member(i, "site-" + i)).toList();

    for (int wave = 0; wave < 10; wave++) {
      sweep.poll(all, 0, _ -> {});
      network.run(Sweep.WAVE_US);
      end.station.agenda.moveTo(network.nowUs());
    }

    assertThat(sweep.targets())
        .as("dials that wait for the uplink")
        .filteredOn(target -> target.link.answerDueUs(target.sinceUs, 0) == Agenda.NEVER)
        .hasSizeBetween(1, Sweep.NARROW);
    assertThat(sweep.isPending(ROUND_TRIP_US)).isTrue();
  }

  /** One cut set off a wide search in each of a head's forty groups. */
  @Test
  void theSearchesOfManyGroupsShareTheirDepth() {
    end.links.setGroups(List.of("ops"));
    int alone = Sweep.depth(end.links);

    end.links.setGroups(IntStream.range(0, 40).mapToObj(i -> "ops-" + i).toList());

    assertThat(Sweep.depth(end.links)).isBetween(2 * Sweep.NARROW, alone / 2);
  }

  /** Its searches then tried every member of every site, and waited for each. */
  @Test
  void aSlowNodeDoesNotTakeItsSiteForBrokenWhileAnswersWaitForItsNextPoll() {
    List<Link> near =
        IntStream.of(1, 2)
            .mapToObj(i -> end.links.to(endpoint(i, "base").station.contact()))
            .toList();
    near.forEach(Link::probe);
    network.run(ROUND_TRIP_US);
    near.forEach(link -> network.cut(link.contact().address(), end.station.contact().address()));
    end.station.agenda.moveTo(network.nowUs());
    near.forEach(Link::probe);

    assertThat(seemsBrokenToASlowNodeAfter(200 * MS)).isFalse();
    assertThat(seemsBrokenToASlowNodeAfter(300 * MS)).isTrue();
  }

  private boolean seemsBrokenToASlowNodeAfter(long us) {
    network.run(us);
    end.station.agenda.moveTo(network.nowUs());
    end.station.agenda.onOverrun();
    return end.links.isSiteBroken();
  }

  private static Member member(int number, String site) {
    return new Member("ops", contact(number, site), new Incarnation(1, 0), 0, 0, false);
  }

  private Endpoint endpoint(int number, String site) {
    var identity = authority.issue("n" + number, List.of("*"), entropy);
    return new Endpoint(network, identity, contact(number, site), contact(9, "base"), number + 1) {
      @Override
      public void onFrame(Link from, Reader bytes) {}

      @Override
      public byte[] preamble(Link to) {
        return new byte[1];
      }
    };
  }

  private boolean isAwaited(int number, String site) {
    network.run(2 * ROUND_TRIP_US);
    end.station.agenda.moveTo(network.nowUs());
    sweep.poll(List.of(member(number, site)), ROUND_TRIP_US, _ -> {});
    return sweep.isPending(ROUND_TRIP_US);
  }

  private static Contact contact(int number, String site) {
    return new Contact("n" + number, site, Address.v4(number + 1, 7400));
  }
}
