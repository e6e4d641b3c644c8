package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.Had;
import harrow.store.Kept;
import harrow.store.PostReader;
import harrow.store.Unread;
import harrow.store.kept.Cursor;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept message counts as had only on its consumer's own word (H6). */
class ConsumersTest {
  private final Pair pair = new Pair();
  @AutoClose private InlineStore disk;
  @AutoClose private InlineStore sendersDisk;
  private Client sender;

  @BeforeEach
  void meet(@TempDir Path directory) {
    disk = useStore(pair.ana, "ana", directory);
    sendersDisk = useStore(pair.bo, "bo", directory);
    pair.ana.stayIn(0, GROUP);
    sender = pair.join(pair.bo);
    sender.awaitMembers(2);
    pair.runFor(6 * SECOND);
  }

  @Test
  void whatIsToldLateAndNotAcknowledgedIsToldToTheNextClient() {
    keep(60, "one", "two", "three");
    Client first = consumer("sub");
    acknowledge(first, "two");
    pair.runFor(6 * SECOND);

    assertThat(textsOf(first)).containsExactly("one", "two", "three");
    assertThat(textsOf(consumer("sub"))).containsExactly("one", "three");
  }

  @Test
  void andSoIsWhatIsToldLive() {
    Client first = consumer("sub");
    keep(60, "one", "two");
    acknowledge(first, "one");

    assertThat(textsOf(first)).containsExactly("one", "two");
    assertThat(textsOf(consumer("sub"))).containsExactly("two");
  }

  @Test
  void oneConsumersWordCountsForNoOther() {
    keep(60, "one");
    acknowledge(consumer("chat"), "one");

    assertThat(textsOf(consumer("sub"))).containsExactly("one");
    assertThat(textsOf(consumer(""))).containsExactly("one");
    assertThat(textsOf(consumer("chat"))).isEmpty();
  }

  @Test
  void theSlowerOfTwoClientsUnderOneNameIsToldEverythingToo() {
    // Many pages of them.
    String[] orders = IntStream.range(0, 12).mapToObj("%-60000d"::formatted).toArray(String[]::new);
    keep(60, orders);
    Client slow = pair.new Client(pair.ana);
    slow.ask(new Request.Join(GROUP, Optional.empty(), false, true, "sub", null));
    pair.runUntil(() -> !textsOf(slow).isEmpty());
    slow.backlogBytes = PageFeed.roomOf(slow.session) + 1;
    Client quick = consumer("sub");
    List.of(orders).forEach(order -> acknowledge(quick, order));
    assertThat(textsOf(slow).size()).isLessThan(orders.length);
    slow.backlogBytes = 0;
    pair.runFor(SECOND);

    assertThat(textsOf(slow).size()).isEqualTo(orders.length);
  }

  @Test
  void andSoIsTheOneThatComesBackLater() {
    Cursor reached = lastCursorOf(consumer("sub").leave());
    Client quick = consumer("sub");
    for (String text : List.of("one", "two")) {
      keep(60, text);
      acknowledge(quick, text);
      Client back = pair.new Client(pair.ana);
      back.ask(new Request.Join(GROUP, Optional.empty(), false, true, "sub", reached));
      pair.runFor(SECOND);

      assertThat(textsOf(back)).containsExactly(text);
      reached = lastCursorOf(back.leave());
    }
  }

  @Test
  void aClientWithoutANameIsToldNothingTwiceOnOneConnection() {
    keep(60, "one");
    Client client = consumer("");
    keep(60, "two");
    client.leave();
    keep(60, "three");
    join(client, "");

    assertThat(textsOf(client)).containsExactly("one", "two", "three");
  }

  @Test
  void whatExpiresIsAGapForThoseAloneWhoHadNotHadItUntilTheyAcknowledgeThat() {
    keep(5, "one");
    acknowledge(consumer("chat"), "one");
    pair.runFor(6 * SECOND);
    assertThat(gapsOf(consumer("chat"))).isEmpty();
    assertThat(gapsOf(consumer("sub"))).hasSize(1);

    Client again = consumer("sub");
    acknowledgeGap(again);
    pair.runFor(SECOND);
    assertThat(gapsOf(consumer("sub"))).isEmpty();
  }

  @Test
  void aGapCountsAsHadOnlyWithAllThatWasToldBeforeIt() {
    keep(20, "order");
    keep(1, "ping");
    pair.runFor(2 * SECOND);
    acknowledgeGap(consumer("sub"));
    Client thorough = consumer("chat");
    acknowledgeGap(thorough);
    acknowledge(thorough, "order");
    pair.runFor(9 * SECOND);
    pair.runFor(9 * SECOND);
    assertThat(gapsOf(consumer("sub"))).hasSize(1);
    assertThat(gapsOf(consumer("chat"))).isEmpty();
  }

  @Test
  void manyClientsOfManyFeedsTakeBoundedMemoryAndMissNothing() {
    Had had = new Had();
    IntStream.range(0, 1000).forEach(feed -> had.add(new MessageId("cy", feed, 1)));
    disk.write(
        replicas -> {
          Unread.acknowledge(replicas.of(GROUP).kept(), "sub", had);
          return true;
        },
        _ -> {});
    keep(60, "one");
    long before = heapInUse();
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      clients.add(consumer("sub"));
    }
    assertThat(heapInUse() - before).isLessThan(35 << 20);
    keep(600, "two");
    assertThat(clients).allMatch(client -> Collections.frequency(textsOf(client), "two") == 1);
  }

  private static long heapInUse() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Test
  void whatWasHadWhileTheDiskWasFullComesNoSecondTime() {
    Client first = consumer("sub");
    keep(60, "one");
    disk.fault = InlineStore.Fault.FULL;
    keep(60, "two");
    acknowledge(first, "one");
    acknowledge(first, "two");
    Client meanwhile = consumer("sub");
    disk.fault = InlineStore.Fault.NONE;
    pair.runFor(9 * SECOND);

    assertThat(textsOf(consumer("chat"))).containsExactly("one", "two");
    assertThat(textsOf(first)).containsExactly("one", "two");
    assertThat(textsOf(meanwhile)).isEmpty();
    assertThat(textsOf(consumer("sub"))).isEmpty();
  }

  @Test
  void norDoesWhatWasAcknowledgedBeforeItsFeedReachedTheDisk() {
    Client first = consumer("sub");
    disk.fault = InlineStore.Fault.FULL;
    keep(60, "one");
    acknowledge(first, "one");
    sendersDisk.hangs = true;
    disk.fault = InlineStore.Fault.NONE;
    pair.runFor(3 * SECOND);
    Client next = consumer("sub");
    sendersDisk.hangs = false;
    pair.runFor(9 * SECOND);
    assertThat(textsOf(consumer("chat"))).containsExactly("one");
    assertThat(textsOf(next)).isEmpty();
  }

  @Test
  void aStoppingNodeSavesTheAcknowledgementsThatItsDiskHadRefused() {
    Client first = consumer("sub");
    keep(60, "one");
    disk.fault = InlineStore.Fault.FULL;
    acknowledge(first, "one");
    disk.fault = InlineStore.Fault.NONE;
    pair.ana.stop(pair.nowUs);
    pair.runFor(100 * MS);
    Kept kept = disk.replicas.of(GROUP).kept();
    assertThat(new Unread("chat").next(kept, null, new Had(), 1000).entries()).hasSize(1);
    assertThat(new Unread("sub").next(kept, null, new Had(), 1000).entries()).isEmpty();
  }

  @Test
  void aFollowerAtAVisitorIsNotLeftWaitingForTheDisk() {
    pair.new Client(pair.ana).ask(new Request.Resign(GROUP, null));
    pair.runFor(3 * SECOND);
    Client visitor = pair.new Client(pair.ana).ask(new Request.Join(GROUP, Optional.empty(), true));
    ask(visitor, new KeptRequest.Follow(GROUP, "f", null));
    pair.runFor(3 * SECOND);
    keep(60, "one");

    assertThat(visitor.all(Notice.Message.class)).hasSize(1);
    assertThat(visitor.all(Notice.FromStore.class))
        .map(it -> ((KeptNotice) it.notice()).news())
        .filteredOn(it -> it instanceof KeptNotice.LiveOnly || it instanceof KeptNotice.Told)
        .hasSize(1);
  }

  private InlineStore useStore(Switchboard node, String name, Path directory) {
    Identity identity = pair.identities.get(name);
    InlineStore store = new InlineStore(directory.resolve(name), identity, () -> pair.nowUs);
    node.useStore(store, identity.authority(), Entropy.seeded(1));
    return store;
  }

  @Test
  void aKeyedMessageThatIsReplacedWhileItIsReadIsNotTold() {
    keepUnder("bridge", 60, "go");
    disk.answersNothing = true;
    Client client = consumer("sub");
    keepUnder("bridge", 60, "cancel");
    disk.answersNothing = false;
    pair.runFor(SECOND);

    assertThat(textsOf(client)).containsExactly("cancel");
  }

  @Test
  void aMessagesLifeCountsFromItsDateAtEveryNode() {
    keepSince(5000, 8, "cross now");
    assertThat(textsOf(consumer("soon"))).containsExactly("cross now");
    pair.runFor(3 * SECOND);

    assertThat(textsOf(consumer("late"))).isEmpty();
    assertThat(textsOf(join(pair.new Client(pair.bo), "late"))).isEmpty();
  }

  @Test
  void oneThatIsOlderThanThatIsRefused() {
    keepSince(5000, 4, "cross now");

    assertThat(sender.await(Notice.Outcome.class).result()).isInstanceOf(Result.Refused.class);
  }

  @Test
  void oneWithoutADateBearsThatOfItsSaving() {
    Client hearer = consumer("sub");
    keep(60, "cross now");

    assertThat(hearer.await(Notice.Message.class).message().dateMs()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 0})
  void aSocketClientIsToldNoLiveMessageAfterItsReplacement(int itsHoldMs) {
    Client hearer = consumer("sub");
    for (Priority priority : List.of(Priority.BULK, Priority.URGENT)) {
      for (int i = 0; i < (priority == Priority.BULK ? 12 : 1); i++) {
        String text = priority == Priority.BULK ? "go ".repeat(20_000) : "cancel";
        var send =
            new Request.Send(
                GROUP,
                "r",
                new Payload(text.getBytes(UTF_8), true),
                priority == Priority.BULK ? 30_000 : itsHoldMs,
                0,
                priority,
                "");
        ask(sender, new KeptRequest.Keep(send, 60, "convoy", null));
      }
      pair.runFor(MS);
    }
    pair.runFor(9 * SECOND);

    assertThat(textsOf(hearer).getLast().substring(0, 2))
        .as("the last that is told")
        .isEqualTo("ca");
  }

  @Test
  void aLaterSendDoesNotOvertakeAReplacementThatWaits() {
    Client hearer = consumer("sub");
    var go =
        new Request.Send(
            GROUP, "go", new Payload(new byte[60_000], false), 30_000, 0, Priority.BULK, "");
    ask(sender, new KeptRequest.Keep(go, 60, "convoy", null));
    var cancel = new Request.Send(GROUP, "cancel", new Payload(new byte[1], false));
    ask(sender, new KeptRequest.Keep(cancel, 60, "convoy", null));
    sender.send("plain");
    pair.runFor(SECOND);

    assertThat(hearer.all(Notice.Message.class))
        .map(each -> each.message().payload().bytes().length)
        .hasSize(3)
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void aJoinThatFollowsALeaveAtOnceIsToldItsBacklogAfterTheLeave() {
    keep(60, "first");
    Client client = sender.ask(new Request.Join(GROUP, Optional.empty(), false, true, "sub", null));
    pair.runFor(SECOND);
    client.leave().ask(new Request.Join(GROUP, Optional.empty(), false, true, "sub", null));
    Notice left = client.await(Notice.Left.class);
    client.heard.subList(0, client.heard.indexOf(left)).clear();
    pair.runFor(6 * SECOND);

    assertThat(textsOf(client)).containsExactly("first");
  }

  @Test
  void whatComesDuringAPauseIsStoredWithItsAge() {
    keep(60, "first");
    var send = new Request.Send(GROUP, "r", new Payload(new byte[1], false));
    ask(sender, new KeptRequest.Keep(send, 30, "", null));
    pair.anaPaused = true;
    List<Runnable> waiting = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      pair.runFor(MS);
      waiting.addAll(pair.detain());
    }
    pair.nowUs += 20 * SECOND;
    waiting.forEach(Runnable::run);
    pair.anaPaused = false;
    pair.runFor(10 * MS);

    var held =
        disk.replicas.of(GROUP).kept().reader().byTime(PostReader.Moment.START, 1 << 20).entries();
    assertThat(held).hasSize(2);
    assertThat(((PostReader.Message) held.getLast()).leftUs()).isLessThan(12 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUrgentReplacementWaitsForNoBacklogOfBulk(boolean hasSecondCopy) {
    Client other = pair.join(pair.bo);
    Client hearer = consumer("sub");
    var bulk =
        new Request.Send(
            GROUP, "r", new Payload(new byte[60_000], false), 30_000, 0, Priority.BULK, "");
    for (int i = 0; i < 24; i++) {
      ask(sender, new KeptRequest.Keep(bulk, 60, "convoy " + i, null));
    }
    var cancel =
        new Request.Send(
            GROUP,
            "r",
            new Payload("cancel".getBytes(UTF_8), true),
            30_000,
            0,
            Priority.URGENT,
            "");
    if (hasSecondCopy) {
      ask(other, new KeptRequest.Keep(bulk, 60, "convoy 23", null));
    }
    ask(sender, new KeptRequest.Keep(cancel, 60, "convoy 23", null));
    pair.runFor(9 * SECOND);

    assertThat(textsOf(hearer).indexOf("cancel")).isBetween(0, 1);
    assertThat(textsOf(hearer).size()).as("all but the replaced one").isEqualTo(24);
  }

  private void keepSince(long ageMs, int keepS, String text) {
    Payload payload = new Payload(text.getBytes(UTF_8), true);
    var date = OptionalLong.of(pair.nowUs / MS - ageMs);
    var send = new Request.Send(GROUP, "r", payload, 1000, 0, Priority.NORMAL, "", date);
    ask(sender, new KeptRequest.Keep(send, keepS, "", null));
    pair.runFor(SECOND);
  }

  private void keep(int keepS, String... texts) {
    keepUnder("", keepS, texts);
  }

  private void keepUnder(String key, int keepS, String... texts) {
    for (String text : texts) {
      var send = new Request.Send(GROUP, "r", new Payload(text.getBytes(UTF_8), true));
      ask(sender, new KeptRequest.Keep(send, keepS, key, null));
    }
    pair.runFor(SECOND);
  }

  private Client consumer(String name) {
    return join(pair.new Client(pair.ana), name);
  }

  private Client join(Client client, String consumer) {
    client.ask(new Request.Join(GROUP, Optional.empty(), false, true, consumer, null));
    pair.runFor(100 * MS);
    return client;
  }

  private void acknowledge(Client client, String text) {
    MessageId id = toldTo(client).get(textsOf(client).indexOf(text)).id();
    ask(client, new KeptRequest.Ack(GROUP, "", null, id, null));
    pair.runFor(100 * MS);
  }

  private static void acknowledgeGap(Client client) {
    ask(client, new KeptRequest.Ack(GROUP, "", null, null, gapsOf(client).getFirst().cursor()));
  }

  private static void ask(Client client, KeptRequest request) {
    client.ask(new Request.ForStore(request));
  }

  private record Told(MessageId id, Post post) {}

  private static List<Told> toldTo(Client client) {
    List<Told> told = new ArrayList<>();
    for (Notice notice : client.heard) {
      if (notice instanceof Notice.Message message) {
        LivePost live = LivePost.of(message.message().payload());
        told.add(new Told(live.id("bo"), live.post()));
      } else if (entryOf(notice) instanceof PostReader.Message late) {
        told.add(new Told(late.id(), late.post()));
      }
    }
    return told;
  }

  private static List<String> textsOf(Client client) {
    return toldTo(client).stream()
        .map(it -> new String(it.post.body().payload().bytes(), UTF_8))
        .toList();
  }

  private static Cursor lastCursorOf(Client client) {
    return ((KeptNotice.End)
            ((KeptNotice) client.all(Notice.FromStore.class).getLast().notice()).news())
        .cursor();
  }

  private static List<PostReader.Gap> gapsOf(Client client) {
    return client.heard.stream()
        .map(ConsumersTest::entryOf)
        .filter(PostReader.Gap.class::isInstance)
        .map(PostReader.Gap.class::cast)
        .toList();
  }

  private static PostReader.Entry entryOf(Notice notice) {
    return notice instanceof Notice.FromStore(String _, KeptNotice(String _, KeptNotice.Told told))
        ? told.entry()
        : null;
  }
}
