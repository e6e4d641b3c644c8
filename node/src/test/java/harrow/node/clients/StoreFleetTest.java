package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.node.store.InlineStore.Fault;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.Draft;
import harrow.store.PostReader;
import harrow.store.Replica;
import harrow.store.Will;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exchange among whole nodes, over the trees and detours that their engines make. */
class StoreFleetTest {
  private static final int DAY_S = 24 * 3600;

  private final Pair net = new Pair();
  private final Map<Switchboard, InlineStore> disks = new HashMap<>();

  /** In the order of the tree, so the first that is a member is its root. */
  private List<Switchboard> nodes;

  @BeforeEach
  void start(@TempDir Path directory) {
    Map<String, Switchboard> byName = new HashMap<>(Map.of("ana", net.ana, "bo", net.bo));
    List.of("cy", "di", "eve").forEach(name -> byName.put(name, net.add(name)));
    byName.forEach((name, node) -> {
      var identity = net.identities.get(name);
      disks.put(node, new InlineStore(directory.resolve(name), identity, () -> net.nowUs));
      node.useStore(disks.get(node), identity.authority(), Entropy.seeded(1));
    });
    List<Client> all =
        byName.values().stream()
            .map(node -> net.new Client(node).ask(new Request.Join(GROUP + "-ranks")))
            .toList();
    nodes =
        all.getFirst().awaitMembers(5).members().stream()
            .map(GroupKept::nameOf)
            .map(byName::get)
            .toList();
  }

  @AfterEach
  void closeDisks() {
    disks.values().forEach(InlineStore::close);
  }

  @Test
  void soundMembersExchangeAroundARootWhoseDiskHangs() {
    List<Client> clients = join(0, 1, 2, 3);
    goAway(2, clients.get(1), 3);
    disk(0).hangs = true;
    disk(1).hangs = true;
    keep(clients.get(3), "order", DAY_S);
    comeBack(clients.get(2), 4);
    pass(30);
    assertThat(followed(2)).containsExactly("order");

    Client newcomer = join(4).getFirst().ask(new Request.ForStore(new StoreRequest.Watch(GROUP)));
    keep(clients.get(3), "next", DAY_S);
    pass(70);
    assertThat(followed(4)).containsExactly("next");
    assertThat(newcomer.heard)
        .contains(
            new Notice.FromStore(
                GROUP,
                new StoreNotice.WatchFailed(
                    "another member's disk is not answering, or is damaged")));
    assertThat(isCaughtUp(newcomer)).as("without what the hung disks hold").isFalse();
    disk(0).hangs = false;
    disk(1).hangs = false;
    pass(10);
    assertThat(isCaughtUp(newcomer)).isTrue();
  }

  @Test
  void aWatcherIsToldWhenOnlyAnothersDiskIsLeftToBlame() {
    List<Client> clients = join(0, 1);
    keep(clients.getFirst(), "order", DAY_S);
    pass(3);
    disk(0).hangs = true;
    disk(1).hangs = true;
    Client third = join(2).getFirst();
    Client watcher = clients.getLast().ask(new Request.ForStore(new StoreRequest.Watch(GROUP)));
    third.awaitMembers(3);
    pass(10);
    disk(1).hangs = false;
    pass(20);

    assertThat(watcher.all(Notice.FromStore.class))
        .map(Notice.FromStore::notice)
        .filteredOn(StoreNotice.WatchFailed.class::isInstance)
        .containsExactly(
            new StoreNotice.WatchFailed(StoreQueue.DISK_HANGS),
            new StoreNotice.WatchFailed("another member's disk is not answering, or is damaged"));
  }

  @Test
  void andAroundAFullRootAndANewcomer() {
    List<Client> clients = join(0, 2, 3);
    goAway(3, clients.getFirst(), 2);
    goAway(2, clients.getFirst(), 1);
    keep(clients.get(1), "order", DAY_S);
    keep(join(1).getFirst(), "hello", DAY_S);
    disk(0).fault = Fault.FULL;
    comeBack(clients.get(1), 3);
    comeBack(clients.get(2), 4);
    pass(10);
    assertThat(followed(3)).containsExactlyInAnyOrder("order", "hello");
  }

  @Test
  void aWatchCatchesUpAgainAfterAHealWithoutASecondSnapshot() {
    List<Client> clients = join(0, 1);
    Client watcher = clients.getFirst().ask(new Request.ForStore(new StoreRequest.Watch(GROUP)));
    pass(3);
    net.cutOff.add(nodes.get(1));
    watcher.awaitMembers(1);
    var send = new Request.Send(GROUP, "1", new Payload(new byte[1], false));
    Draft draft = new Draft("road", send.payload(), false, Draft.FOR_EVER);
    clients.getLast().ask(new Request.ForStore(new StoreRequest.Put(send, draft, "", null, null)));
    pass(3);
    net.cutOff.clear();
    watcher.awaitMembers(2);

    watcher.ask(new Request.ForStore(new StoreRequest.Watch(GROUP, true)));
    pass(3);

    assertThat(watcher.all(Notice.FromStore.class))
        .map(told -> told.notice() instanceof StoreNotice.Mark mark ? mark.name() : "value")
        .containsExactly("SNAPSHOT_BEGIN", "SNAPSHOT_END", "CAUGHT_UP", "value", "CAUGHT_UP");
  }

  @Test
  void aDetourThatHasEndedHoldsUpNobody() {
    List<Client> clients = join(1, 2, 3, 4);
    Client author = clients.getLast();
    keep(author, "first", DAY_S);
    join(0);
    clients.getFirst().leave();
    author.awaitMembers(4);
    net.cutOff.add(nodes.get(1));
    keep(author, "brief", 1);
    keep(author, "lasting", DAY_S);
    pass(3);
    net.cutOff.clear();
    Client back = net.join(nodes.get(1)).ask(new Request.ForStore(new StoreRequest.Watch(GROUP)));
    back.awaitMembers(5);
    pass(3);
    assertThat(followed(1)).containsExactlyInAnyOrder("first", "gap", "lasting");
    assertThat(isCaughtUp(back)).isTrue();
  }

  @Test
  void aStableMessageThatNoOtherDiskTookBringsItsAuthorBack() {
    Client author = join(0, 1).getLast();
    disk(0).fault = Fault.FULL;
    keep(author, "order", DAY_S);
    author.leave().await(Notice.Left.class);
    disk(0).fault = Fault.NONE;
    pass(10);
    assertThat(followed(0)).containsExactly("order");
  }

  @Test
  void aKeptSendThatAHungDiskHasBegunIsAnsweredAndSpreadsLater() {
    Client author = join(0, 1).getLast();
    keep(author, "first", DAY_S);
    disk(1).answersNothing = true;
    var send = new Request.Send(GROUP, "r", new Payload(new byte[] {'2'}, true), 1000, 0);
    author.ask(new Request.ForStore(new KeptRequest.Keep(send, DAY_S, "", null)));
    pass(7);
    assertThat(author.all(Notice.Outcome.class)).hasSize(2);
    disk(1).answersNothing = false;
    pass(3);
    assertThat(followed(0)).containsExactly("first", "2");
  }

  @Test
  void aReturningDeviceDoesNotWaitForAnAuthorWhoseDiskHangs() {
    List<Client> clients = join(0, 1, 2);
    goAway(2, clients.get(1), 2);
    keep(clients.get(1), "brief", 1);
    keep(clients.get(1), "lasting", DAY_S);
    pass(3);
    disk(1).hangs = true;
    comeBack(clients.get(2), 3);
    pass(15);
    assertThat(followed(2)).containsExactly("gap", "lasting");
  }

  @Test
  void aMessageCrossesANewcomerThatIsTheOnlyWayAndMayNotReadIt() {
    List<Client> clients = join(1, 2);
    net.apart.add(Set.of(nodes.get(1), nodes.get(2)));
    clients.getFirst().awaitMembers(1);
    String order = "x".repeat(60_000);
    keep(clients.getFirst(), order, DAY_S);
    join(0).getFirst().awaitMembers(3);
    pass(20);
    assertThat(followed(2)).containsExactly(order);
    assertThat(followed(0)).isEmpty();
  }

  @Test
  void andAFullDiskThatIsTheOnlyWay() {
    net.apart.add(Set.of(nodes.get(1), nodes.get(2)));
    List<Client> clients = join(0, 1, 2);
    goAway(2, clients.get(1), 2);
    disk(0).fault = Fault.FULL;
    keep(clients.get(1), "order", DAY_S);
    comeBack(clients.get(2), 3);
    pass(20);
    assertThat(followed(2)).containsExactly("order");
  }

  @Test
  void aDeviceThatBelongsFetchesItsMessagesWithoutAClientAndIsInNoView() {
    List<Client> clients = List.of(net.join(net.ana), net.join(net.bo));
    Client author = clients.getFirst();
    pass(6);
    clients.getLast().leave();
    Event.View alone = author.awaitMembers(1);
    keep(author, "order", DAY_S);
    disks
        .get(net.ana)
        .write(
            store ->
                store.of(GROUP).put(new Draft("k", new Payload(new byte[1], false), false, 60), 0),
            _ -> {});
    pass(12);
    keep(author, "next", DAY_S);
    pass(3);
    assertThat(followed(nodes.indexOf(net.bo))).containsExactly("order", "next");
    assertThat(net.bo.stores().getFirst().valueBytes()).isZero();
    assertThat(author.awaitMembers(1)).isEqualTo(alone);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void sidesThatHaveMetAgreeOnTheTimeEvenIfNobodyHadStoredAnything(int fast) {
    disk(fast).wallErrorUs = 600 * SECOND;
    List<Client> clients = join(0, 1, 2);
    int other = (fast + 1) % 3;
    goAway(fast, clients.get(other), 2);
    assertThatALaterStampWins(fast, other);
  }

  @Test
  void aLaterValueThatLosesToAClockThatWasSetInTheSplitIsToldAsAConflict() {
    List<Client> clients = join(0, 1);
    goAway(0, clients.getLast(), 1);
    disk(0).wallErrorUs = 600 * SECOND;
    pass(1);
    disk(0).replicas.transact(() -> disk(0).replicas.of(GROUP).put(draft("earlier"), 0));
    pass(10);
    disk(1).replicas.transact(() -> disk(1).replicas.of(GROUP).put(draft("later"), 0));

    net.cutOff.clear();
    pass(30);

    for (int rank : List.of(0, 1)) {
      Replica.Value value = disk(rank).replicas.of(GROUP).read(0, 1000).values().getFirst();
      assertThat(Stream.concat(Stream.of(value), value.conflicts().stream()))
          .map(each -> new String(each.record().draft().payload().bytes(), UTF_8))
          .containsExactlyInAnyOrder("earlier", "later");
    }
  }

  private static Draft draft(String text) {
    return new Draft("k", new Payload(text.getBytes(UTF_8), true), false, Draft.FOR_EVER);
  }

  @Test
  void aClockThatIsSetRightBeforeItMeetsAnybodyCounts() {
    net.cutOff.add(nodes.get(0));
    disk(0).wallErrorUs = 600 * SECOND;
    join(0, 1);
    disk(0).wallErrorUs = 0;
    pass(1);
    assertThatALaterStampWins(0, 1);
  }

  private void assertThatALaterStampWins(int first, int second) {
    long earlierUs = stampUs(first);
    pass(10);
    assertThat(stampUs(second)).as("the later stamp").isGreaterThan(earlierUs);
  }

  private long stampUs(int rank) {
    Draft draft = new Draft("k", new Payload(new byte[1], false), false, 60);
    return disk(rank).replicas.of(GROUP).put(draft, 0).record().stamp().timeUs();
  }

  @Test
  void whatWaitsBehindAHoleOutsideTheViewStillExpires() {
    List<Client> clients = List.of(net.join(net.ana), net.join(net.bo));
    pass(6);
    clients.getLast().leave();
    clients.getFirst().awaitMembers(1);
    keep(clients.getFirst(), "brief", 1);
    keep(clients.getFirst(), "order", 20);
    pass(15);
    assertThat(net.bo.stores().getFirst().keptMessages()).isOne();
    pass(10);
    assertThat(net.bo.stores().getFirst().keptMessages()).isZero();
  }

  private InlineStore disk(int rank) {
    return disks.get(nodes.get(rank));
  }

  private List<Client> join(int... ranks) {
    List<Client> clients = Arrays.stream(ranks).mapToObj(nodes::get).map(net::join).toList();
    pass(6);
    return clients;
  }

  private void goAway(int rank, Client witness, int rest) {
    net.cutOff.add(nodes.get(rank));
    witness.awaitMembers(rest);
    pass(3);
  }

  private void comeBack(Client client, int members) {
    net.cutOff.remove(client.node);
    client.awaitMembers(members);
  }

  private void keep(Client client, String text, int keepS) {
    var send = new Request.Send(GROUP, text, new Payload(text.getBytes(UTF_8), true));
    int outcomes = client.all(Notice.Outcome.class).size();
    client.ask(new Request.ForStore(new KeptRequest.Keep(send, keepS, "", null)));
    net.runUntil(() -> client.all(Notice.Outcome.class).size() > outcomes);
  }

  private List<String> followed(int rank) {
    Client follower = net.new Client(nodes.get(rank));
    follower.ask(new Request.ForStore(new KeptRequest.Follow(GROUP, "f", null)));
    net.runFor(SECOND / 10);
    return follower.all(Notice.FromStore.class).stream()
        .<String>mapMulti((each, words) -> {
          if (each instanceof Notice.FromStore(String _, KeptNotice kept)
              && kept.news() instanceof KeptNotice.Told told) {
            words.accept(
                told.entry() instanceof PostReader.Message message
                    ? new String(message.post().body().payload().bytes(), UTF_8)
                    : "gap");
          }
        })
        .toList();
  }

  private static boolean isCaughtUp(Client watcher) {
    return watcher.heard.contains(new Notice.FromStore(GROUP, StoreNotice.Mark.CAUGHT_UP));
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      net.runFor(SECOND);
    }
  }

  @Test
  void aConsumerThatComesAfterItsDiskHasFailedIsWarnedToo() {
    Client author = join(0, 1).getLast();
    disk(0).fault = Fault.FULL;
    keep(author, "order", DAY_S);
    pass(3);
    assertThat(isWarned(consumerAt(nodes.get(0)))).isTrue();
  }

  @Test
  void aStoreThatCannotBeReadAtTheStartIsReported() {
    disk(0).fault = Fault.UNREADABLE;
    nodes.get(0).useStore(disk(0), net.identities.get("ana").authority(), Entropy.seeded(1));
    assertThat(isWarned(consumerAt(nodes.get(0)))).isTrue();
    assertThat(nodes.get(0).stores()).isNotEmpty().allMatch(each -> !each.failure().isEmpty());
  }

  @Test
  void aDiskIsCalledFullUntilItHasRoom() {
    Client author = join(0).getFirst();
    disk(0).fault = Fault.FULL;
    keep(author, "order", DAY_S);
    disk(0).fault = Fault.NEARLY_FULL;
    pass(10);
    assertThat(nodes.get(0).stores()).anyMatch(each -> !each.failure().isEmpty());
    disk(0).fault = Fault.NONE;
    pass(3);
    assertThat(nodes.get(0).stores()).allMatch(each -> each.failure().isEmpty());
  }

  private Client consumerAt(Switchboard node) {
    Client client =
        net.new Client(node)
            .ask(new Request.Join(GROUP, Optional.empty(), false, true, "dispatch", null));
    pass(5);
    return client;
  }

  private static boolean isWarned(Client client) {
    return client.all(Notice.FromStore.class).stream()
        .anyMatch(each -> each.notice() instanceof KeptNotice(String _, KeptNotice.Failed _));
  }

  @Test
  void aRefusedClaimFiresNoWillEvenIfItsReleaseSharedItsTransaction() {
    List<Client> clients = join(0, 1);
    keep(clients.getFirst(), "first", DAY_S);
    int messages = clients.getLast().all(Notice.Message.class).size();
    disk(0).fault = Fault.FULL;
    var will =
        new Will(new Draft("truck", new Payload(new byte[1], false), false, 60), Priority.NORMAL);
    clients
        .getFirst()
        .ask(new Request.ForStore(new StoreRequest.Claim(GROUP, "c", "truck", will)))
        .ask(new Request.ForStore(new StoreRequest.Release(GROUP, "r", "truck", true)));
    pass(3);
    assertThat(clients.getLast().all(Notice.Message.class)).hasSize(messages);
  }

  @Test
  void aKeptMessageIsNeverProvedToReachNobody() {
    Client author = join(0, 1, 2).get(1);
    keep(author, "first", DAY_S);
    net.cutOff.add(nodes.get(0));
    keep(author, "order", DAY_S);
    pass(3);

    assertThat(followed(2)).contains("order");
    assertThat(author.all(Notice.Outcome.class).getLast().result())
        .isInstanceOfSatisfying(Result.Unknown.class, it -> assertThat(it.proved()).isFalse());
  }

  @Test
  void aPutWhoseAuthorIsRevokedOnItsWayComesAsItsOwnPayload() {
    List<Client> clients = join(0, 1, 2);
    Client author = clients.getFirst();
    keep(author, "first", DAY_S);
    clients.forEach(each -> each.heard.removeIf(Notice.Message.class::isInstance));
    Payload open = new Payload("open".getBytes(UTF_8), true);
    author.ask(
        new Request.ForStore(
            new StoreRequest.Put(
                new Request.Send(GROUP, "r", open), new Draft("road", open, false, 60), "", null)));
    author.await(Notice.Message.class);
    byte[] revocation = net.ca.revoke(GroupKept.nameOf(author.awaitMembers(3).me())).encode();
    Client hearer = clients.getLast().ask(new Request.Revoke(revocation));

    Payload told = hearer.await(Notice.Message.class).message().payload();
    assertThat(told.stored()).as("as a value").isFalse();
    assertThat(told.bytes()).hasSize(4).isEqualTo(open.bytes());
  }

  @Test
  void aMemberWaitsForNoAuthorWhoseDiskHangsInMidView() {
    Client author = join(0, 1, 2).get(1);
    keep(author, "first", DAY_S);
    pass(3);
    disk(2).fault = Fault.FULL;
    keep(author, "brief", 1);
    keep(author, "lasting", DAY_S);
    pass(3);
    disk(1).hangs = true;
    disk(2).fault = Fault.NONE;
    pass(60);
    assertThat(followed(2)).as("while its author's disk hangs").contains("lasting");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whatOnlyAHungAuthorHoldsFollowsOnceItsDiskAnswers(int rank) {
    Client author = join(0, 1).get(rank);
    keep(author, "first", DAY_S);
    pass(3);
    disk(1 - rank).fault = Fault.FULL;
    keep(author, "brief", 1);
    keep(author, "missed", DAY_S);
    pass(20);
    disk(1 - rank).fault = Fault.NONE;
    keep(author, "last", DAY_S);
    disk(rank).hangs = true;
    pass(60);
    assertThat(followed(1 - rank)).containsExactly("first", "gap", "last");
    disk(rank).hangs = false;
    pass(60);
    assertThat(followed(1 - rank))
        .containsExactlyInAnyOrder("first", "gap", "last", "gap", "missed");
  }
}
