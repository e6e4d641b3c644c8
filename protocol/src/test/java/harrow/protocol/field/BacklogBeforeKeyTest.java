package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.SPLIT_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import harrow.protocol.network.Node;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A key comes in time however much is offered. Here that is several times what a link carries. */
class BacklogBeforeKeyTest {
  private static final Payload MESSAGE = new Payload(new byte[30_000], false);
  private static final long SEND_EVERY_US = 100 * MS;

  private final Field field = new Field(1);

  /** Those that send and must agree, best first. */
  private final List<Machine> members = new ArrayList<>();

  private List<String> groups = List.of();
  private int uplinkRate = 625_000;
  private int sends;

  @Test
  void aSiteHasAKeyInTimeWhenItsHeadIsRevoked() {
    loseTheFarHead(8, head -> members.getFirst().revoke(head));
  }

  @Test
  void orLeaves() {
    loseTheFarHead(8, head -> groups.forEach(head::leave));
  }

  /** What they leave to flush is summed, since they share the site's link. */
  @Test
  void howeverManyGroupsThereAre() {
    loseTheFarHead(32, head -> members.getFirst().revoke(head));
  }

  /** B2803: the burst is too young to count as a backlog. */
  @Test
  void orGoesJustAfterABurstOnAnIdleLink() {
    uplinkRate = 250_000;
    form(12, 3, 5);

    revokeTheFarHeadAfterABurst(300 * MS);
  }

  /** Each group then has a limit that would fill it. */
  @Test
  void evenOneThatEachGroupHasHadToItself() {
    uplinkRate = 300_000;
    form(12, 3, 5);
    for (String group : groups) {
      burstIn(List.of(group));
      field.run(2 * SECOND);
    }

    revokeTheFarHeadAfterABurst(0);
  }

  private void revokeTheFarHeadAfterABurst(long leadUs) {
    field.run(12 * SECOND);
    Machine head = farHead();
    burstIn(groups);
    field.run(leadUs);

    members.remove(head);
    members.getFirst().revoke(head);

    field.await(SPLIT_US, "one key without the head", this::haveOneKey);
  }

  private void burstIn(List<String> some) {
    Machine sender = members.get(1);
    for (int i = 0; i < 8 * some.size(); i++) {
      Send send = new Send(++sends, 1, MESSAGE, 2000, 0);
      sender.engine().send(sender.clockUs(), some.get(i % some.size()), send);
    }
  }

  private Machine farHead() {
    return members.stream().filter(each -> each.site.equals("site-1")).findFirst().orElseThrow();
  }

  private void loseTheFarHead(int groupCount, Consumer<Machine> fault) {
    form(groupCount, 3, 5);
    Machine head = farHead();
    offerFor(10 * SECOND);
    assertThat(haveOneKey()).as("whole before the fault").isTrue();

    members.remove(head);
    fault.accept(head);

    assertThat(msUntilOneKey())
        .as("ms until one key without the head")
        .isLessThanOrEqualTo(SPLIT_US / MS);
  }

  @Test
  void allHaveOneKeyInTimeWhenTheirRootResumes() {
    form(4, 2, 2, 2, 2);
    Machine root = members.getFirst();
    offerFor(10 * SECOND);
    members.remove(root);
    root.freeze(true);
    assertThat(msUntilOneKey())
        .as("ms until the root is put out")
        .isLessThanOrEqualTo(SPLIT_US / MS);
    offerFor(3 * SECOND);

    root.freeze(false);
    members.addFirst(root);

    assertThat(msUntilOneKey())
        .as("ms until one key with the root")
        .isLessThanOrEqualTo(HEAL_US / MS);
  }

  /** Sites of those sizes, 60 ms apart, share so many groups whose root is at the first. */
  private void form(int groupCount, int... sizes) {
    field.farUs = 30 * MS;
    for (int site = 0; site < sizes.length; site++) {
      field.uplinkRates.put("site-" + site, uplinkRate);
      for (int i = 0; i < sizes[site]; i++) {
        members.add(field.add("n" + members.size(), "site-" + site));
      }
    }
    groups =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "g" + i)
            .filter(
                group -> members.stream().min(byRank(group)).orElseThrow().site.equals("site-0"))
            .limit(groupCount)
            .toList();
    members.sort(byRank(groups.getFirst()));
    Machine root = members.getFirst().start();
    members.stream().skip(1).forEach(member -> member.start(root));
    members.forEach(member -> groups.forEach(member::join));
    field.run(2 * HEAL_US);
    field.await(0, "one view of each group", this::haveOneKey);
  }

  private static Comparator<Machine> byRank(String group) {
    return Comparator.comparingLong(
        member -> Rank.of(group, new Contact(member.name, member.site, member.address())));
  }

  /** It gives up after three times the longest deadline. */
  private long msUntilOneKey() {
    long beganUs = field.nowUs();
    while (!haveOneKey() && field.nowUs() - beganUs < 3 * HEAL_US) {
      offerFor(SEND_EVERY_US);
    }
    return (field.nowUs() - beganUs) / MS;
  }

  private boolean haveOneKey() {
    return groups.stream().allMatch(group -> Node.shareView(group, members));
  }

  private void offerFor(long forUs) {
    for (long endUs = field.nowUs() + forUs; field.nowUs() < endUs; field.run(SEND_EVERY_US)) {
      for (Machine member : members) {
        String group = groups.get(Math.floorMod(field.entropy.nextLong(), groups.size()));
        member.engine().send(member.clockUs(), group, new Send(++sends, 1, MESSAGE, 30_000, 0));
      }
      field.machines.forEach(Machine::forgetEvents);
    }
  }
}
