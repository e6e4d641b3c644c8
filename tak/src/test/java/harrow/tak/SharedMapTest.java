package harrow.tak;

import static harrow.tak.Events.parse;
import static harrow.tak.Events.xml;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.tak.CotParser.Malformed;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The races that real nodes seldom show. The test plays the node. */
class SharedMapTest implements SharedMap.Group {
  private static final String OPEN = xml("ford", "a-h-G", "h-e", "open");
  private static final String CLOSED = xml("ford", "a-h-G", "h-e", "closed");
  private static final String PING = xml("p", "t-x-c-t", "m-g", "");

  private long nowMs;
  private final Queue<CompletableFuture<Stamp>> asked = new ArrayDeque<>();
  private final List<String> log = new ArrayList<>();
  @TempDir private Path directory;
  @AutoClose private Unsaved disk;
  private Picture picture;
  private SharedMap map;
  private final Phone ana = new Phone();
  private final Phone bo = new Phone();

  private final class Phone implements Source {
    final List<String> notices = new ArrayList<>();
    long revision;

    @Override
    public void tell(String notice) {
      notices.add(notice);
    }

    void send(String xml) throws Malformed {
      var _ = map.share(parse(xml), this);
    }

    List<String> news() {
      List<String> events = new ArrayList<>();
      revision = picture.read(revision, this, events::add);
      return events;
    }
  }

  /** A client behind a real {@link Connection}. */
  private final class Wire {
    final EmbeddedChannel channel = new EmbeddedChannel();

    Wire() {
      new Connection(channel, picture, map, _ -> {}).start();
    }

    Wire send(String xml) {
      channel.writeInbound(Unpooled.copiedBuffer(xml, UTF_8));
      return this;
    }

    String news() {
      channel.runPendingTasks();
      StringBuilder text = new StringBuilder();
      while (channel.readOutbound() instanceof ByteBuf bytes) {
        text.append(bytes.toString(UTF_8));
        bytes.release();
      }
      return text.toString();
    }
  }

  @BeforeEach
  void start() throws IOException {
    picture = new Picture(() -> nowMs, () -> {});
    map = new SharedMap(picture, this, Duration.ofHours(1), () -> nowMs, _ -> {});
    disk = Unsaved.open(directory, () -> nowMs, log::add);
    map.outbox.resume(disk, disk.read(), log::add);
  }

  private void killAndStart() throws IOException {
    disk.close();
    asked.clear();
    start();
  }

  @Test
  void aKilledServerSharesWhatItHadReadInItsOrderAndOnlyOnce() throws Malformed, IOException {
    String chat = xml("1", "b-t-f", "h-e", "gö\nnow");
    new Wire().send(OPEN + chat + CLOSED);
    killAndStart();
    map.on(new StoreEvent.CaughtUp("ops"));
    for (int stamp = 1; stamp <= 3; stamp++) {
      asked.remove().complete(new Stamp("" + stamp));
    }
    assertThat(bo.news()).containsExactly(chat, CLOSED);

    killAndStart();
    assertThat(map.outbox.size()).isZero();
  }

  @Test
  void whatItHadReadUndoesOnlyChangesThatAreOlder() throws Malformed, IOException {
    ana.send(OPEN);
    killAndStart();
    told(Stamp.at(Instant.now().minusSeconds(3600)).text(), CLOSED);
    map.on(new StoreEvent.CaughtUp("ops"));
    assertThat(asked).hasSize(1);

    killAndStart();
    told(Stamp.at(Instant.now().plusSeconds(60)).text(), CLOSED);
    map.on(new StoreEvent.CaughtUp("ops"));
    assertThat(asked).isEmpty();
    assertThat(map.outbox.size()).isZero();
  }

  @Test
  void whatWentStaleOrWasCutShortMeanwhileIsLogged() throws Malformed, IOException {
    ana.send(OPEN);
    Files.writeString(directory.resolve("1/2.cot"), "1\n0\n60000\n0\n<event");
    nowMs += 60_000;
    killAndStart();

    assertThat(String.join("\n", log)).contains("2.cot was cut short", "ford went stale");
    assertThat(map.outbox.size()).isZero();
  }

  @Test
  void aSenderIsWarnedAtOnceIfTheServersOwnDiskFails() throws Malformed, IOException {
    Files.move(directory.resolve("1"), directory.resolve("gone"));
    ana.send(OPEN);
    pass(1000);

    assertThat(ana.notices).singleElement().asString().contains("send it again");
  }

  @Test
  void aSenderThatWasShownARivalGetsItsWinnerBack() throws Malformed {
    ana.send(OPEN);
    told("1", CLOSED);
    assertThat(ana.news()).containsExactly(CLOSED);
    asked.remove().complete(new Stamp("2"));

    assertThat(ana.news()).containsExactly(OPEN);
  }

  @Test
  void aMarkerThatACrashLeftInDoubtIsShownOnceAndNotEchoed() throws Malformed {
    ana.send(OPEN);
    asked.remove().completeExceptionally(new IOException("the node is not running"));
    told("1", OPEN);
    assertThat(bo.news()).containsExactly(OPEN);
    map.outbox.retryAll();
    asked.remove().complete(new Stamp("2"));
    told("2", OPEN);

    assertThat(bo.news()).isEmpty();
    assertThat(ana.news()).isEmpty();
  }

  @Test
  void aRetryDoesNotUndoALaterChange() throws Malformed {
    ana.send(OPEN);
    ana.send(CLOSED);
    asked.remove().completeExceptionally(new IOException("the disk is full"));
    assertThat(asked).isEmpty();
    pass(1000);
    asked.remove().complete(new Stamp("1"));
    asked.remove().complete(new Stamp("2"));
    told("1", OPEN);

    assertThat(bo.news()).containsExactly(CLOSED);
  }

  @Test
  void newChatDoesNotOvertakeALineThatWaitsForARetry() throws Malformed {
    String first = xml("1", "b-t-f", "h-e", "go");
    String second = xml("2", "b-t-f", "h-e", "stop");
    ana.send(first);
    asked.remove().completeExceptionally(new IOException("the node is not running"));
    ana.send(second);
    map.outbox.retryAll();
    asked.remove().complete(new Stamp(""));
    asked.remove().complete(new Stamp(""));

    assertThat(bo.news()).containsExactly(first, second);
    assertThat(ana.news()).isEmpty();
  }

  @Test
  void aSenderIsToldOfAMarkerThatCannotBeSaved() throws Malformed {
    ana.send(OPEN);
    asked.remove().completeExceptionally(new IOException("the disk is full"));
    pass(10_000);
    asked.remove().completeExceptionally(new IOException("the disk is full"));
    pass(50_000);

    assertThat(ana.notices)
        .satisfiesExactly(
            first -> assertThat(first).contains("ford is not shared yet", "the disk is full"),
            last -> assertThat(last).contains("ford went stale"));
    assertThat(bo.news()).isEmpty();
    assertThat(map.outbox.size()).isZero();
  }

  @Test
  void aDeletionOutwaitsItsOwnStaleTime() throws Malformed {
    map.on(new StoreEvent.Changed(value("1", OPEN, false, 3600)));
    String deletion = xml("d", "t-x-d-d", "m-g", "<link uid='ford'/>");
    ana.send(deletion);
    asked.remove().completeExceptionally(new IOException("the node is not running"));
    pass(120_000);
    asked.remove().complete(new Stamp("2"));
    assertThat(bo.news()).containsExactly(deletion);
  }

  @Test
  void aPongWaitsUntilEachEarlierEventIsSaved() {
    Wire wire = new Wire().send(OPEN + xml("tent", "a-h-G", "h-e", "") + PING);
    CompletableFuture<Stamp> ford = asked.remove();
    asked.remove().complete(new Stamp("1"));
    assertThat(wire.news()).isEmpty();
    assertThat(new Wire().send(PING).news()).contains("takPong");

    wire.send(xml("later", "a-h-G", "h-e", ""));
    ford.complete(new Stamp("2"));
    assertThat(wire.news()).contains("takPong");
  }

  @Test
  void aPongFollowsTheNoticeOfAnEventThatIsNotSaved() {
    Wire wire = new Wire().send(OPEN + PING);
    asked.remove().completeExceptionally(new IOException("the disk is full"));
    assertThat(wire.news()).isEmpty();
    pass(10_000);
    assertThat(wire.news()).containsSubsequence("ford is not shared yet", "takPong");
  }

  @Test
  void aServerThatStopsTellsWhatItHasNotSaved() throws Malformed {
    ana.send(OPEN);
    bo.send(xml("tent", "a-h-G", "h-e", ""));
    asked.remove().complete(new Stamp("1"));
    assertThat(map.outbox.abandon()).isOne();
    assertThat(ana.notices).isEmpty();
    assertThat(bo.notices).singleElement().asString().contains("tent may not have been shared");
  }

  @Test
  void noticesThatAreLeftOutAreCounted() {
    Wire wire = new Wire();
    for (int i = 0; i < 100; i++) {
      wire.send(xml("m" + i, "a-h-G", "h-e", ""));
      asked.remove().completeExceptionally(new IOException("the disk is full"));
    }
    pass(10_000);
    assertThat(wire.news()).contains("36 notices");
  }

  @Test
  void aSlowClientLearnsOfADeletionThatHasGoneStale() {
    told("1", OPEN);
    bo.news();
    String deletion = xml("d", "t-x-d-d", "m-g", "<link uid='ford'/>");
    map.on(new StoreEvent.Changed(value("2", deletion, false, 1)));
    pass(30_000);

    assertThat(bo.news()).containsExactly(deletion);
  }

  @Test
  void aMarkerThatARevocationVoidsIsDeleted() throws Malformed {
    told("5", OPEN);
    map.on(new StoreEvent.Dropped("ops", "tak/ford", new Stamp("5")));
    map.on(new StoreEvent.Changed(value("5", CLOSED, true, 60)));

    assertThat(parse(bo.news().getFirst()).kind()).isEqualTo(Cot.Kind.DELETION);
  }

  @Test
  void aPositionThatComesBackLateDoesNotMoveItsUnitBack() throws Malformed {
    String here = xml("ana", "a-f-G", "m-g", "here");
    String there = xml("ana", "a-f-G", "m-g", "there");
    ana.send(here);
    ana.send(there);
    heard(here);

    assertThat(bo.news()).containsExactly(there);
    assertThat(ana.news()).isEmpty();
    pass(60_000);
    assertThat(new Phone().news()).isEmpty();
  }

  @Test
  void whatAnotherProgramHasAddressedIsNotShown() {
    String address = "<marti><dest callsign='maria'/></marti>";
    heard(xml("unit", "a-f-G", "m-g", address));
    told("1", xml("ford", "a-h-G", "h-e", address));

    assertThat(bo.news()).isEmpty();
  }

  private void pass(long durationMs) {
    nowMs += durationMs;
    map.outbox.tick();
  }

  private void heard(String xml) {
    map.on(new Event.Message("ops", "view", 1, new Member("cy", "1"), new Payload.Text(xml)));
  }

  private void told(String stamp, String xml) {
    map.on(new StoreEvent.Changed(value(stamp, xml, false, 60)));
  }

  private static Value value(String stamp, String xml, boolean cleared, int seconds) {
    return new Value(
        "ops",
        "tak/ford",
        new Stamp(stamp),
        "cy",
        cleared,
        new Payload.Text(xml),
        Optional.of(Duration.ofSeconds(seconds)));
  }

  @Override
  public String device() {
    return "hq";
  }

  @Override
  public CompletableFuture<?> send(String xml) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Stamp> put(String key, String xml, Duration left) {
    CompletableFuture<Stamp> answer = new CompletableFuture<>();
    asked.add(answer);
    return answer;
  }

  @Override
  public CompletableFuture<?> keep(String xml, Duration left) {
    return put("", xml, left);
  }
}
