package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.node.store.MachineTime;
import harrow.protocol.api.Address;
import harrow.protocol.api.Payload;
import harrow.store.Had;
import harrow.store.Kept;
import harrow.store.Limits;
import harrow.store.PostReader;
import harrow.store.Unread;
import harrow.store.kept.MessageId;
import harrow.testing.OpenBug;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H11: cy keeps messages while it is cut off, and dan first joins on the other side. */
class LeftOutTest {
  private static final long HOUR_US = 3600 * SECOND;
  private static final String GAP = "may_have_belonged [cy]";

  private final Pair net = new Pair();
  private final Map<String, InlineStore> disks = new HashMap<>();
  private final Switchboard dan = net.add("dan");
  private Switchboard cy = net.add("cy");
  @TempDir private Path directory;
  private Client author;
  private long authorsErrorUs;

  @BeforeEach
  void split() {
    useDisk(net.ana, "ana");
    useDisk(dan, "dan");
    useDisk(cy, "cy");
    net.join(net.ana);
    author = net.join(cy);
    author.awaitMembers(2);
    pass(6);
    net.cutOff.add(cy);
    author.awaitMembers(1);
  }

  @AfterEach
  void closeDisks() {
    disks.values().forEach(InlineStore::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_US, 0, HOUR_US})
  void itGetsWhatWasSentAfterItsJoinAndNothingEarlierWhateverTheClocksSay(long errorUs) {
    authorsErrorUs = errorUs;
    keep("before");
    Client reader = arrive();
    MessageId id = keep("after");
    heal();

    assertThat(toldTo(reader)).containsExactly("after");

    assertThat(kept("cy").receipts().of(id).stored()).containsExactly("ana", "cy", "dan");
  }

  @Test
  void oneThatJoinedAfterTheSendGetsNeitherItNorAGap() {
    authorsErrorUs = HOUR_US;
    keep("before");
    Client reader = arrive();
    heal();

    assertThat(toldTo(reader)).isEmpty();
  }

  @Test
  void norDoesOneThatJoinsTheAuthorAmidKeptMessages() {
    heal();
    keep("before");
    Client reader = follow();
    while (author.await(Notice.View.class).view().members().size() < 3) {
      author.ask(keeping("amid", 3600, null));
      net.runFor(5 * MS);
    }
    keep("amid");
    pass(15);
    assertThat(toldTo(reader)).containsOnly("amid");
  }

  /** The message seems younger than the join, since its age stood still on the way. */
  @Test
  void norOneThatHearsLateOfWhatItsCompanionHadKept() {
    net.cutOff.add(net.ana);
    net.cutOff.remove(cy);
    dan.protocol().seek(net.nowUs, Address.v4(0x0a000004, 7400));
    keep("before");
    Client reader = follow();
    reader.awaitMembers(2);
    for (int step = 0; step < 30; step++) {
      disks.get("dan").hangs = true;
      net.runFor(4 * SECOND);
      disks.get("dan").hangs = false;
      net.runFor(MS);
    }
    pass(15);
    assertThat(toldTo(reader)).isEmpty();
  }

  @Test
  void aLaterMessageWaitsForIt() {
    Client reader = arrive();
    keep("go");
    net.cutOff.clear();
    author.awaitMembers(3);
    keep("cancel");
    pass(15);

    assertThat(toldTo(reader)).containsExactly("go", "cancel");
  }

  /** The witness's word is still on its way 10 s after dan has met the author. */
  @Test
  void andForAWitnessThatComesBackMeanwhile() {
    Client reader = arrive();
    keep("go");
    net.cutOff.add(net.ana);
    net.cutOff.remove(cy);
    dan.protocol().seek(net.nowUs, Address.v4(0x0a000004, 7400));
    author.awaitMembers(2);
    keep("cancel");
    pass(5);
    disks.get("ana").hangs = true;
    net.cutOff.clear();
    long healedUs = net.nowUs;
    author.awaitMembers(3);
    net.runFor(healedUs + 6 * SECOND - net.nowUs);
    disks.get("ana").hangs = false;
    pass(25);

    assertThat(toldTo(reader)).containsExactly("go", "cancel");
  }

  @Test
  void aVehicleCanCarryBothTheWordAndTheMessage() {
    Client reader = arrive();
    keep("order");
    net.apart.add(Set.of(cy, dan));
    for (Switchboard away : List.of(dan, cy)) {
      net.cutOff.clear();
      net.cutOff.add(away);
      pass(20);
    }

    assertThat(toldTo(reader)).containsExactly("order");
  }

  @Test
  void aFileComesWithItsMessage() {
    arrive();
    var part = new Request.Send(GROUP, "part", new Payload(new byte[1000], false));
    author.ask(new Request.ForStore(new KeptRequest.Upload(part, "map", 0, 3600)));
    MessageId id =
        keep(keeping("map", 3600, new KeptRequest.File("map", "map", 1000, new byte[32])));
    heal();

    assertThat(kept("dan").reader().file(id, 0).bytes()).hasSize(1000);
  }

  @Test
  void theExpiryOfAnEarlierMessageIsNoLossToIt() {
    keep(keeping("before", 45, null));
    Client reader = arrive();
    Had had = new Had();
    had.add(keep(keeping("after", 45, null)));
    heal();
    pass(30);

    assertThat(toldTo(reader)).containsExactly("after");
    assertThat(new Unread("").next(kept("dan"), null, had, Long.MAX_VALUE).entries()).isEmpty();
  }

  /** A machine that has been off cannot tell how old its message is. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartOfTheAuthorChangesNothingButARebootLeavesAGap(boolean reboots) {
    Client reader = arrive();
    keep("order");
    disks.get("cy").close();
    net.boot += reboots ? 1 : 0;
    cy = net.restartLast("cy", true);
    useDisk(cy, "cy");
    net.join(cy);
    heal();

    assertThat(toldTo(reader)).containsExactly(reboots ? GAP : "order");
  }

  @Test
  void norDoesBeingIssuedAgain() {
    Client reader = arrive();
    keep("order");
    disks.get("cy").close();
    net.issueAgain("cy");
    cy = net.restartLast("cy", true);
    useDisk(cy, "cy");
    net.join(cy);

    heal();

    assertThat(toldTo(reader)).containsExactly("order");
  }

  @Test
  void aWitnessThatWasRebootedStillCountsTheTimeForWhichItHadKnownIt() {
    Switchboard witness = net.add("wit");
    useDisk(witness, "wit");
    net.join(witness);
    heal();
    net.cutOff.add(cy);
    author.awaitMembers(1);
    keep("before");
    pass(1);
    Client reader = follow();
    reader.awaitMembers(3);
    pass(700);
    net.cutOff.add(net.ana);
    keep("order");
    pass(60);
    disks.get("wit").close();
    net.boot++;
    witness = net.restartLast("wit", true);
    useDisk(witness, "wit");
    net.join(witness);
    net.cutOff.remove(cy);
    pass(40);
    assertThat(toldTo(reader)).containsExactly("order");
  }

  @Test
  void aNewcomerGetsNoGapIfAnyMemberCanShowThatTheMessageIsOlder() {
    heal();
    keep("before");
    pass(1);
    disks.get("cy").close();
    net.boot++;
    cy = net.restartLast("cy", true);
    pass(6);
    // So the newcomer first hears of the message from its author, which does not know its age.
    disks.get("ana").hangs = true;
    Client reader = arrive();
    pass(60);
    useDisk(cy, "cy");
    net.join(cy).awaitMembers(3);
    pass(8);
    disks.get("ana").hangs = false;
    pass(30);
    assertThat(toldTo(reader)).isEmpty();
  }

  @Test
  void norIfTheWordOfItsAgeWaitsForASlowDisk() {
    heal();
    keep("before");
    disks.get("dan").hangs = true;
    Client reader = follow();
    reader.awaitMembers(3);
    // An author that has been in each of its views would have known of it.
    net.cutOff.add(cy);
    reader.awaitMembers(2);
    net.cutOff.clear();
    for (int turn = 0; turn < 30; turn++) {
      pass(3);
      disks.get("dan").hangs = false;
      net.runFor(1);
      disks.get("dan").hangs = true;
    }
    disks.get("dan").hangs = false;
    pass(30);
    assertThat(toldTo(reader)).isEmpty();
  }

  /** The author's disk is the same as if it had kept the message later, and been off for less. */
  @Test
  void oneThatJoinedWhileEveryHolderWasOffIsToldThatItMayHaveBelonged() {
    keep("before");
    disks.get("cy").close();
    net.boot++;
    cy = net.restartLast("cy", true);
    Client reader = arrive();
    pass(60);
    useDisk(cy, "cy");
    net.join(cy);
    heal();
    assertThat(toldTo(reader)).containsExactly(GAP);
  }

  /** That disk is the same again, although here the join came first. */
  @Test
  void soIsOneThatJoinedBeforeALoneAuthorSentAndWasRebooted() {
    Client reader = arrive();
    keep("order");
    disks.get("cy").close();
    net.boot++;
    cy = net.restartLast("cy", true);
    useDisk(cy, "cy");
    net.join(cy);
    heal();
    assertThat(toldTo(reader)).containsExactly(GAP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecipientThatHasStayedOnDatesTheMessageForItsRebootedAuthor(boolean joinsFirst) {
    useDisk(net.bo, "bo");
    net.join(net.bo);
    heal();
    for (Switchboard near : List.of(cy, net.bo)) {
      List.of(net.ana, dan).forEach(far -> net.apart.add(Set.of(near, far)));
    }
    // Their view comes of a roll call, which bounds the age of its messages closely (O17).
    net.cutOff.add(cy);
    pass(10);
    heal();
    Client reader = joinsFirst ? arrive() : null;
    pass(5);
    keep("order");
    pass(5);
    reader = joinsFirst ? reader : arrive();
    disks.get("cy").close();
    net.boot++;
    cy = net.restartLast("cy", true);
    useDisk(cy, "cy");
    net.join(cy);
    net.apart.clear();
    heal();
    assertThat(toldTo(reader)).isEqualTo(joinsFirst ? List.of("order") : List.of());
  }

  /** It could as well be a newcomer that lies about its age. */
  @Test
  void oneThatNoRecipientKnewGetsAGap() {
    net.cutOff.add(dan);
    Client reader = follow();
    reader.awaitMembers(1);
    pass(1);
    keep("order");
    heal();

    assertThat(toldTo(reader)).containsExactly(GAP);
  }

  @Test
  void soDoesOneWhoseAuthorNeverHearsOfItThoughItKnewTheFeed() {
    useDisk(net.bo, "bo");
    net.join(net.bo);
    heal();
    keep("before");
    for (Switchboard one : List.of(cy, net.bo)) {
      List.of(net.ana, dan).forEach(other -> net.apart.add(Set.of(one, other)));
    }
    author.awaitMembers(2);
    Client reader = arrive();
    keep("order");
    net.cutOff.add(cy);
    net.apart.clear();
    pass(30);

    assertThat(toldTo(reader)).containsExactly(GAP);
  }

  @Test
  void anAuthorWithoutAClientStaysUntilItHasAddedIt() {
    Client reader = arrive();
    keep("order");
    author.leave();
    pass(8);
    heal();

    assertThat(toldTo(reader)).containsExactly("order");
    assertThat(reader.await(Notice.View.class).view().members()).hasSize(2);
  }

  @Test
  void itIsAddedAlthoughItComesBackToTheAuthorBeforeItsWitnessDoes() {
    Client reader = arrive();
    reader.leave();
    author.leave();
    pass(8);
    author.heard.clear();
    author.join();
    keep("order");
    net.cutOff.clear();
    net.runFor(MS);
    disks.get("ana").hangs = true;
    pass(8);
    reader.join();
    author.awaitMembers(3);
    disks.get("ana").hangs = false;
    heal();

    assertThat(toldTo(reader)).containsExactly("order");
  }

  /** Only ana knows of eve's first join, and ana is away when eve meets the author. */
  @Test
  @OpenBug(id = "B2257", failsWith = "(?s)what comes first.*but was: \"cancel\"")
  void oneWhoseStateIsFromBeforeItsFirstJoinIsToldOfWhatItSkips() {
    Switchboard eve = net.add("eve");
    useDisk(eve, "eve");
    net.join(eve).awaitMembers(2);
    pass(2);
    keep("go");
    pass(2);
    disks.get("eve").close();
    net.cutOff.add(net.ana);
    net.cutOff.remove(cy);
    eve = net.restartLast("eve", false);
    useDisk(eve, "eve");
    Client reader =
        net.join(eve).ask(new Request.ForStore(new KeptRequest.Follow(GROUP, "follow", null)));
    eve.protocol().seek(net.nowUs, Address.v4(0x0a000004, 7400));
    author.awaitMembers(2);
    keep("cancel");
    pass(30);
    heal();

    assertThat(toldTo(reader)).as("it was owed both").contains("go", "cancel");
    assertThat(toldTo(reader).getFirst()).as("what comes first").isEqualTo(GAP);
  }

  /** Ana's disk cannot testify, but its register answers (G18). */
  @Test
  void itIsIfThatWitnessIsInReach() {
    Switchboard eve = net.add("eve");
    useDisk(eve, "eve");
    net.join(eve).awaitMembers(2);
    pass(2);
    keep("go");
    pass(2);
    disks.get("eve").close();
    disks.get("ana").hangs = true;
    net.cutOff.remove(cy);
    eve = net.restartLast("eve", false);
    useDisk(eve, "eve");
    Client reader =
        net.join(eve).ask(new Request.ForStore(new KeptRequest.Follow(GROUP, "follow", null)));
    author.awaitMembers(3);
    keep("cancel");
    pass(90);
    disks.get("ana").hangs = false;
    heal();

    assertThat(toldTo(reader)).containsExactly(GAP, "cancel", "go");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void itGetsNoGapForWhatHasAllBeenReplaced(int afterS) {
    Client reader = arrive();
    keep(keyed("here"));
    keep(keyed("near"));
    disks.get("ana").hangs = afterS > 0;
    net.cutOff.clear();
    author.awaitMembers(3);
    pass(afterS);
    keep(keyed("there"));
    disks.get("ana").hangs = false;
    pass(60);

    assertThat(toldTo(reader)).endsWith("there").doesNotContain(GAP);
  }

  @Test
  void itsGapEndsWhenItIsAddedThoughAnOlderMessageOfThatFeedIsNotForIt() {
    keep("before");
    Client reader = arrive();
    keep("after");
    disks.get("ana").hangs = true;
    net.cutOff.clear();
    pass(90);
    assertThat(toldTo(reader)).containsExactly(GAP);
    disks.get("ana").hangs = false;
    heal();

    Client later = follow();
    pass(1);
    assertThat(toldTo(later)).containsExactly("after");
  }

  @Test
  void butALaterFollowerIsToldItIfTheOrderStaysBroken() {
    Client reader = arrive();
    keep("go");
    disks.get("ana").hangs = true;
    net.cutOff.clear();
    author.awaitMembers(3);
    keep("cancel");
    pass(90);
    disks.get("ana").hangs = false;
    heal();

    Client later = follow();
    pass(1);
    assertThat(toldTo(later)).isEqualTo(toldTo(reader)).containsExactly(GAP, "cancel", "go");
  }

  private static Request keyed(String text) {
    var send = new Request.Send(GROUP, text, new Payload(text.getBytes(UTF_8), true));
    return new Request.ForStore(new KeptRequest.Keep(send, 3600, "position", null));
  }

  private Client arrive() {
    pass(1);
    Client reader = follow();
    reader.awaitMembers(2);
    pass(1);
    return reader;
  }

  private Client follow() {
    return net.join(dan).ask(new Request.ForStore(new KeptRequest.Follow(GROUP, "follow", null)));
  }

  private void heal() {
    net.cutOff.clear();
    pass(25);
  }

  private void useDisk(Switchboard node, String name) {
    var identity = net.identities.get(name);
    long startedUs = net.nowUs;
    var time =
        new MachineTime(
            () -> net.nowUs - startedUs,
            () -> 2 * HOUR_US + net.nowUs + (name.equals("cy") ? authorsErrorUs : 0),
            "boot " + net.boot,
            startedUs);
    Entropy entropy = Entropy.seeded(name.hashCode() + net.nowUs);
    disks.put(
        name, new InlineStore(directory.resolve(name), identity, time, entropy, Limits.DEFAULT));
    node.useStore(disks.get(name), identity.authority(), entropy);
  }

  private Kept kept(String name) {
    return disks.get(name).replicas.of(GROUP).kept();
  }

  private static Request keeping(String text, int keepS, KeptRequest.File file) {
    var send = new Request.Send(GROUP, text, new Payload(text.getBytes(UTF_8), true));
    return new Request.ForStore(new KeptRequest.Keep(send, keepS, "", file));
  }

  private MessageId keep(String text) {
    return keep(keeping(text, 3600, null));
  }

  private MessageId keep(Request request) {
    int outcomes = author.all(Notice.Outcome.class).size();
    author.ask(request);
    net.runUntil(() -> author.all(Notice.Outcome.class).size() > outcomes);
    return noticesTo(author).stream()
        .map(KeptNotice::news)
        .filter(KeptNotice.Saved.class::isInstance)
        .map(news -> ((KeptNotice.Saved) news).id())
        .toList()
        .getLast();
  }

  private static List<KeptNotice> noticesTo(Client client) {
    return client.heard.stream()
        .<KeptNotice>mapMulti((notice, take) -> {
          if (notice instanceof Notice.FromStore(String _, KeptNotice kept)) {
            take.accept(kept);
          }
        })
        .toList();
  }

  private static List<String> toldTo(Client follower) {
    return noticesTo(follower).stream()
        .filter(each -> "follow".equals(each.ref()) && each.news() instanceof KeptNotice.Told)
        .map(each ->
            switch (((KeptNotice.Told) each.news()).entry()) {
              case PostReader.Message it -> new String(it.post().body().payload().bytes(), UTF_8);
              case PostReader.Gap gap -> gap.reason().text() + " " + gap.authors();
            })
        .toList();
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      net.runFor(SECOND);
    }
  }
}
