package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.sun.management.ThreadMXBean;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Processors;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.network.Computer;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.protocol.station.Agenda;
import harrow.testing.Draw;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Budgets for what one confirmed message costs all members together, on simulated time. Each is a
 * few percent above the worst draw. Lower it when a change gains; docs/testing.md says how.
 */
class MessageCostTest {
  private record Load(int sites, int nodesEach, long delayUs, int groups, int perSecond) {}

  /** The bytes are those that the engines allocate, with one copy of each datagram. */
  private record Cost(double packets, double polls, double bytes) {}

  private static final int PAYLOAD_BYTES = 256;
  private static final int MOST_MESSAGES = 4000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Random arrivals = new Random(1);
  private final List<Member> members = new ArrayList<>();
  private final Network network =
      new Network(1, Network.Weather.calm(0)) {
        @Override
        public void carry(Computer from, Address to, byte[] datagram) {
          packets++;
          long before = allocated();
          super.carry(from, to, datagram);
          bytes -= allocated() - before;
        }
      };
  private double machineBusy;
  private long packets;
  private long polls;
  private long bytes;
  private long sent;
  private long confirmed;

  @Test
  void aQuietGroupOnALocalNetwork() {
    check(new Load(1, 3, MS / 10, 1, 50), new Cost(6.45, 6.75, 29_300));
  }

  @Test
  void aBusyGroupOnALocalNetwork() {
    check(new Load(1, 3, MS / 10, 1, 20_000), new Cost(5.45, 5.45, 20_900));
  }

  /** Each node has about the deliveries of one of relief-300. */
  @Test
  void manyGroupsAcrossSites() {
    check(new Load(4, 4, 40 * MS, 8, 700), new Cost(18.9, 9.15, 102_200));
  }

  /** The same where sequencers number in rounds (O20). */
  @Test
  void manyGroupsOnMachinesThatAreHalfBusy() {
    machineBusy = 0.5;
    check(new Load(4, 4, 40 * MS, 8, 700), new Cost(10.2, 5.6, 75_000));
  }

  private void check(Load load, Cost budget) {
    List<String> groups = IntStream.range(0, load.groups).mapToObj(i -> "g" + i).toList();
    form(load, groups);
    int count = Math.min(MOST_MESSAGES, 5 * load.perSecond);
    // The first messages load classes, make pair keys and open windows.
    offer(load, groups, count / 2);
    Cost before = new Cost(packets, polls, bytes);
    offer(load, groups, count);
    Cost each =
        new Cost(
            (packets - before.packets) / count,
            (polls - before.polls) / count,
            (bytes - before.bytes) / count);
    network.await(5 * SECOND, "every message is confirmed", () -> confirmed == sent);
    System.out.println(load + " " + each);
    assertSoftly(softly -> {
      softly.assertThat(each.packets).as("packets").isLessThanOrEqualTo(budget.packets);
      softly.assertThat(each.polls).as("polls").isLessThanOrEqualTo(budget.polls);
      softly.assertThat(each.bytes).as("allocated bytes").isLessThanOrEqualTo(budget.bytes);
    });
  }

  private void form(Load load, List<String> groups) {
    network.set(Network.Weather.calm(load.delayUs));
    Entropy entropy = Entropy.seeded(Draw.seed(1));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    for (int i = 0; i < load.sites * load.nodesEach; i++) {
      Member member = new Member(Address.v4(10 << 24 | (i + 1), 7400));
      member.boot(
          new Engine.Settings(
              authority.issue("n" + i, groups, entropy),
              member.address(),
              "site" + i / load.nodesEach,
              members.stream().map(Member::address).toList(),
              List.of()),
          Entropy.seeded(entropy.nextLong()));
      groups.forEach(group -> member.engine().join(0, group));
      members.add(member);
    }
    network.run(15 * SECOND);
    assertThat(groups).allMatch(group -> Node.shareView(group, members));
  }

  /** The messages come as a Poisson process, from any member and for any group. */
  private void offer(Load load, List<String> groups, int count) {
    for (int i = 0; i < count; i++) {
      Member sender = members.get(arrivals.nextInt(members.size()));
      String group = groups.get(arrivals.nextInt(groups.size()));
      Send send = new Send(++sent, 1, new Payload(new byte[PAYLOAD_BYTES], false), 10_000, 0);
      long before = allocated();
      sender.engine().send(network.nowUs(), group, send);
      bytes += allocated() - before;
      network.run((long) (arrivals.nextExponential() * SECOND / load.perSecond));
    }
  }

  private static long allocated() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }

  private final class Member extends Node {
    private Agenda agenda;

    Member(Address address) {
      super(MessageCostTest.this.network, "", address);
    }

    @Override
    public Processors processors() {
      return new Processors(0, true, 1, 1, machineBusy);
    }

    @Override
    public void receive(long nowUs, Address from, byte[] datagram) {
      long before = allocated();
      super.receive(nowUs, from, datagram);
      bytes += allocated() - before;
    }

    @Override
    public long advance(long nowUs) {
      agenda = agenda == null ? internals().station().agenda : agenda;
      polls += agenda.wakeUs() <= nowUs ? 1 : 0;
      long before = allocated();
      long nextUs = super.advance(nowUs);
      bytes += allocated() - before;
      return nextUs;
    }

    @Override
    public void emit(Event event) {
      long before = allocated();
      super.emit(event);
      bytes -= allocated() - before;
      if (event instanceof Event.Outcome outcome && outcome.result() instanceof Result.Stable) {
        confirmed++;
      }
    }
  }
}
