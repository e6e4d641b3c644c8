package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.socket.BadRequest;
import harrow.node.socket.RequestParser;
import harrow.node.store.InlineStore;
import harrow.node.store.InlineStore.Fault;
import harrow.node.store.MachineTime;
import harrow.protocol.api.Result;
import harrow.store.Limits;
import harrow.store.PostReader;
import harrow.store.Tokens;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ana sends under tokens, and Bo listens (H14). */
class OnceTest {
  private static final String GO = "'once':'17','text':'go'";

  private final Pair net = new Pair();
  private final List<InlineStore> disks = new ArrayList<>();
  @TempDir private Path directory;
  private Pair.Client ana;
  private Pair.Client bo;

  @BeforeEach
  void meet() {
    ana = join(net.ana, "ana");
    bo = join(net.bo, "bo");
    ana.awaitMembers(2);
    net.runFor(6 * SECOND);
  }

  @AfterEach
  void closeDisks() {
    disks.forEach(InlineStore::close);
  }

  @Test
  void twoClientsThatRaceShareOneMessage() throws BadRequest {
    Pair.Client twin = net.join(net.ana);
    twin.awaitMembers(2);
    send(ana, GO);
    send(twin, GO);
    net.runFor(SECOND);

    KeptNotice.Saved first = saved(ana).getFirst();
    assertThat(first.isRepeat()).isFalse();
    assertThat(saved(twin)).containsExactly(repeatOf(first));
    assertThat(twin.all(Notice.Outcome.class))
        .singleElement()
        .satisfies(outcome -> {
          assertThat(outcome.id()).isEqualTo(first.id().text());
          assertThat(outcome.result()).isInstanceOf(Result.Unknown.class);
        });
    assertThat(bo.all(Notice.Message.class)).hasSize(1);
  }

  @Test
  void anotherDeviceHasItsOwnTokens() throws BadRequest {
    outcomeOf(GO);
    send(bo, GO);

    assertThat(bo.await(Notice.Outcome.class).result()).isInstanceOf(Result.Stable.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'text':'stay'", "'data':'Z28='", "'text':'go','key':'convoy'"})
  void anotherMessageUnderTheTokenIsRefused(String other) throws BadRequest {
    outcomeOf(GO);

    assertThat(outcomeOf("'once':'17'," + other))
        .asString()
        .contains("Refused", saved(ana).getFirst().id().text());
    assertThat(bo.all(Notice.Message.class)).hasSize(1);
  }

  /** A refusal would make its program believe that the order had never gone. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'min_members':3,'hold_ms':500",
        "'min_members':3,'hold_ms':0",
        "'view':'live:gone'",
        "'date_ms':-90000"
      })
  void aRepeatIsAnsweredWhereANewSendIsRefused(String condition) throws BadRequest {
    assertThat(outcomeOf(GO + "," + condition)).isInstanceOf(Result.Refused.class);
    assertThat(outcomeOf(GO)).isInstanceOf(Result.Stable.class);
    outcomeOf(GO + "," + condition);

    assertThat(saved(ana)).extracting(KeptNotice.Saved::isRepeat).containsExactly(false, true);
  }

  @Test
  void aTokenIsSavedOnlyWithItsMessage() throws BadRequest {
    disks.getFirst().fault = Fault.FULL;
    assertThat(outcomeOf(GO)).isInstanceOf(Result.Refused.class);
    disks.getFirst().fault = Fault.NONE;

    assertThat(outcomeOf(GO)).isInstanceOf(Result.Stable.class);
    assertThat(bo.all(Notice.Message.class)).hasSize(1);
  }

  @Test
  void aSaveInDoubtIsConfirmedOnlyByASyncThatWorks() throws BadRequest {
    disks.getFirst().fault = Fault.SYNC_FAILS;
    assertThat(outcomeOf(GO)).isInstanceOf(Result.Unknown.class);
    outcomeOf(GO);
    assertThat(saved(ana)).isEmpty();

    disks.getFirst().fault = Fault.NONE;
    outcomeOf(GO);
    assertThat(saved(ana)).extracting(KeptNotice.Saved::isRepeat).containsExactly(true);
    net.runUntil(() -> news(bo).stream().anyMatch(KeptNotice.Told.class::isInstance));
    assertThat(bo.all(Notice.Message.class)).isEmpty();
  }

  @Test
  void anEmptiedDiskCatchesUpBeforeItAnswers() throws BadRequest {
    Pair.Client cy = join(net.add("cy"), "cy");
    cy.awaitMembers(3);
    send(cy, GO);
    cy.await(Notice.Outcome.class);
    Pair.Client again = emptyCy();
    send(again, GO + ",'min_members':3");
    again.await(Notice.Outcome.class);

    KeptNotice.Saved first = saved(cy).getFirst();
    assertThat(first.mayRepeat()).isFalse();
    assertThat(saved(again)).containsExactly(repeatOf(first));
    assertThat(toldTo(bo)).isOne();
  }

  /** Its live copy must not wait for the view in which the first copy's holders are back. */
  @Test
  void oneThatCanAskNobodySaysSoAndItsRepeatIsToldToNobodyWhoHadTheFirst() throws BadRequest {
    Pair.Client cy = join(net.add("cy"), "cy");
    cy.awaitMembers(3);
    send(cy, GO);
    cy.await(Notice.Outcome.class);
    Pair.Client again = emptyCy();
    net.apart.add(Set.of(again.node, net.bo));
    net.apart.add(Set.of(again.node, net.ana));
    send(again, GO);
    again.await(Notice.Outcome.class);
    assertThat(saved(again)).extracting(KeptNotice.Saved::mayRepeat).containsExactly(true);

    net.apart.clear();
    again.awaitMembers(3);
    send(again, "'once':'18','text':'stay'");
    net.runFor(9 * SECOND);
    assertThat(saved(again)).extracting(KeptNotice.Saved::mayRepeat).containsExactly(true, false);
    assertThat(toldTo(bo)).isEqualTo(2);
    assertThat(toldTo(again)).isEqualTo(2);
  }

  @Test
  void aTokenWhoseMessageHasExpiredEverywhereIsNotDeliveredAgain() throws BadRequest {
    Pair.Client cy = join(net.add("cy"), "cy");
    cy.awaitMembers(3);
    send(cy, GO);
    IntStream.range(0, 8).forEach(_ -> net.runFor(9 * SECOND));
    Pair.Client again = emptyCy();
    send(again, GO + ",'min_members':3");
    again.await(Notice.Outcome.class);
    send(again, "'once':'18','text':'stay'");
    net.runFor(9 * SECOND);

    assertThat(saved(again)).extracting(KeptNotice.Saved::mayRepeat).containsExactly(true, true);
    assertThat(toldTo(bo)).isEqualTo(2);
  }

  private static KeptNotice.Saved repeatOf(KeptNotice.Saved first) {
    var repeat = new Tokens.Repeat(first.id(), first.sentUs(), false, false);
    return new KeptNotice.Saved(first.id(), first.sentUs(), repeat, false);
  }

  private Pair.Client emptyCy() {
    return join(net.restartLast("cy", false), "cy");
  }

  /** How many messages, live or late. */
  private static long toldTo(Pair.Client client) {
    return client.all(Notice.Message.class).size()
        + news(client).stream()
            .filter(it -> it instanceof KeptNotice.Told(PostReader.Message _))
            .count();
  }

  private Result outcomeOf(String fields) throws BadRequest {
    int before = ana.all(Notice.Outcome.class).size();
    send(ana, fields);
    net.runUntil(() -> ana.all(Notice.Outcome.class).size() > before);
    return ana.all(Notice.Outcome.class).getLast().result();
  }

  private static void send(Pair.Client client, String fields) throws BadRequest {
    byte[] line =
        "{'op':'send','group':'%s','ref':'r','keep_s':60,%s}"
            .formatted(GROUP, fields)
            .replace('\'', '"')
            .getBytes(UTF_8);
    client.ask(RequestParser.parse(line, 0, line.length));
  }

  private static List<KeptNotice.Saved> saved(Pair.Client client) {
    return news(client).stream()
        .filter(KeptNotice.Saved.class::isInstance)
        .map(KeptNotice.Saved.class::cast)
        .toList();
  }

  private static List<KeptNotice.News> news(Pair.Client client) {
    List<KeptNotice.News> all = new ArrayList<>();
    for (Notice notice : client.heard) {
      if (notice instanceof Notice.FromStore(String _, KeptNotice kept)) {
        all.add(kept.news());
      }
    }
    return all;
  }

  private Pair.Client join(Switchboard node, String name) {
    var identity = net.identities.get(name);
    disks.add(
        new InlineStore(
            directory.resolve(name + disks.size()),
            identity,
            new MachineTime(() -> net.nowUs, () -> net.nowUs, "boot", 0),
            Entropy.seeded(-disks.size()),
            Limits.DEFAULT));
    node.useStore(disks.getLast(), identity.authority(), Entropy.seeded(disks.size()));
    return net.join(node);
  }
}
