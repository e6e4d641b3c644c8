package harrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the node's side of a real socket, to reach cases that a node seldom produces. */
@Timeout(60)
class ClientTest extends PlayedNode {
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private volatile Consumer<Event> listener = _ -> {};

  @BeforeEach
  void joinAGroupOfTwo(@TempDir Path dir) throws Exception {
    connect(dir, this::hear);
    var joined = client.join("g");
    request();
    say("{'event':'from the future'}");
    say("{'event':'view','group':'g','view':'v','me':'a/1','members':['a/1','b/1'],'new':1}");
    joined.get();
    events.clear();
  }

  private void hear(Event event) {
    events.add(event);
    listener.accept(event);
  }

  private JsonNode answer(String result) throws IOException {
    JsonNode send = request();
    say(
        "{'event':'outcome','group':'g','view':'v','ref':%s,%s}"
            .formatted(send.get("ref"), result));
    return send;
  }

  @Test
  void aViewSaysWhoIsMissingAndSoDoesItsCorrection() throws Exception {
    BlockingQueue<Absence> told = new LinkedBlockingQueue<>();
    client.onAbsence(told::add);
    say("{'event':'view','group':'g','view':'w','me':'a/1','members':['a/1','b/1'],'missing':[]}");
    say(
        "{'event':'missing','group':'g','view':'w','missing':['d'],"
            + "'missing_complete':true,'passing':['b']}");
    assertThat(told.take().complete()).isFalse();
    assertThat(told.take()).isEqualTo(new Absence("g", "w", List.of("d"), true, List.of("b")));
  }

  @Test
  void aListenerThatLeavesItsThreadInterruptedEndsNothing() throws Exception {
    listener = _ -> Thread.currentThread().interrupt();
    say("{'event':'rekeying','group':'g'}");
    assertThat(events.take()).isInstanceOf(Event.Rekeying.class);
    say("{'event':'rekeying','group':'g'}");
    assertThat(events.take()).isInstanceOf(Event.Rekeying.class);
    node.close();
    accept();
    assertThat(request().get("op").asText()).isEqualTo("join");
  }

  @Test
  void aPartialCountsTheViewThatItWasSentIn() throws Exception {
    var outcome = client.send(Send.text("g", "x"));
    say("{'event':'view','group':'g','view':'w','me':'a/1','members':['a/1','c/1']}");
    answer("'result':'partial','seq':4,'missing':['b/1']");
    assertThat(outcome.get())
        .isEqualTo(
            new Outcome.Partial(
                "v", 4, List.of(Member.parse("a/1")), List.of(Member.parse("b/1"))));
  }

  /** The node began at 1,000 on its machine's uptime. The client dials at 5,000, and is paused. */
  @Test
  void datesAreOnTheClientsClockHoweverLateItReadsTheHello(@TempDir Path dir) throws Exception {
    connectWith(dir, List.of(5000L, 60_000L).iterator()::next);
    assertThatTheNodeBeganAt(1000);
  }

  @Test
  void andThoughThatIsNotItsNodesUptime(@TempDir Path dir) throws Exception {
    connectWith(dir, () -> 90_000);
    assertThatTheNodeBeganAt(86_000);
  }

  private void connectWith(Path dir, LongSupplier clock) throws Exception {
    close();
    Path socket = dir.resolve("dated");
    server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(socket));
    var connecting = new FutureTask<>(() -> Client.connect(socket, this::hear, clock));
    Thread.startVirtualThread(connecting);
    accept();
    client = connecting.get();
  }

  private void assertThatTheNodeBeganAt(long originMs) throws Exception {
    client
        .store()
        .put(
            Put.of("g", "k", new Payload.Text("x"))
                .dated(originMs - 5, Optional.of(new Stamp("s"))));
    assertThat(request().toString()).contains("\"date_ms\":-5,\"after\":\"s\"");
    client.send(Send.text("g", "x").dated(originMs + 7).withPriority(Priority.BULK));
    assertThat(request().get("date_ms").asLong()).isEqualTo(7);
    say("{'event':'message','group':'g','view':'v','seq':1,'from':'b/1','text':'','date_ms':-9}");
    assertThat(events.take()).isInstanceOf(Event.Connected.class);
    assertThat(((Event.Message) events.take()).dateMs()).hasValue(originMs - 9);
  }

  @Test
  void aSendTellsTheNodeHowLongToHoldItAndForHowMany() throws Exception {
    client.send(Send.text("g", "x").holdingFor(Duration.ofSeconds(2)).toAtLeast(3));
    JsonNode send = request();
    assertThat(send.get("hold_ms").asLong()).isEqualTo(2000);
    assertThat(send.get("min_members").asInt()).isEqualTo(3);
  }

  @Test
  void aSendNamesItsPriorityAndItsViewOnlyIfItHasOne() throws Exception {
    client.send(Send.text("g", "x").withPriority(Priority.BULK).onlyInView("v").resending(1));
    JsonNode send = request();
    assertThat(send.get("priority").asText()).isEqualTo("bulk");
    assertThat(send.get("view").asText()).isEqualTo("v");
    client.send(Send.text("g", "x"));
    assertThat(request().has("view")).isFalse();
  }

  @Test
  void aWindowFullOfBulkDoesNotHoldAnUrgentSend() throws Exception {
    Send bulk = Send.text("g", "x").withPriority(Priority.BULK);
    for (int i = 0; i < Client.WINDOW; i++) {
      client.send(bulk);
    }
    assertThat(client.trySend(bulk).get()).isInstanceOf(Outcome.Refused.class);
    assertThat(client.trySend(bulk.withPriority(Priority.URGENT))).isNotDone();
  }

  @Test
  void aRefusedJoinFailsWithTheReason() throws Exception {
    var joined = client.join("h");
    request();
    say("{'event':'error','group':'h','reason':'not granted'}");
    assertThatThrownBy(joined::get).hasRootCauseMessage("not granted");
  }

  @Test
  void soDoesOneWhoseGroupIsTooLongForTheNodeToRepeat() {
    assertThat(client.join("g".repeat(600_000))).isCompletedExceptionally();
  }

  @Test
  void aFullWindowHoldsTheSenderUntilAnOutcome() throws Exception {
    for (int i = 0; i < Client.WINDOW; i++) {
      client.send(Send.text("g", "x")).cancel(true);
    }
    assertThat(client.trySend(Send.text("g", "x")).get()).isInstanceOf(Outcome.Refused.class);
    var waiting = CompletableFuture.supplyAsync(() -> client.send(Send.text("g", "x")));
    answer("'result':'stable'");
    assertThat(waiting.get()).isNotDone();
  }

  /** A node would refuse the last of these. */
  @Test
  void largeSendsFillTheWindowByTheirBytes() throws Exception {
    Send large = Send.text("g", "x".repeat(60_000));
    Thread sender =
        Thread.ofPlatform()
            .start(() -> {
              for (int i = 0; i < 14; i++) {
                client.send(large);
              }
            });
    String first = request().get("ref").toString();
    for (int i = 1; i < 13; i++) {
      request();
    }
    assertThat(sender.join(Duration.ofMillis(200))).as("all were sent at once").isFalse();
    client.send(Send.text("g", "now").withPriority(Priority.URGENT));
    assertThat(request().get("text").asText()).isEqualTo("now");
    say("{'event':'outcome','group':'g','view':'v','ref':" + first + ",'result':'stable'}");
    request();
    sender.join();
  }

  @Test
  void aResendRepeatsItsMarkAndReceiversDropIt() throws Exception {
    var outcome = client.send(Send.text("g", "x").resending(2));
    String first = answer("'result':'unknown'").get("text").asText();
    String second = answer("'result':'refused','reason':'held too long'").get("text").asText();
    assertThat(outcome.get()).isEqualTo(new Outcome.Unknown());

    Repeats repeats = new Repeats();
    assertThat(repeats.admit(from("a/1", first))).contains(from("a/1", "x"));
    assertThat(repeats.admit(from("a/2", second))).isEmpty();
    assertThat(repeats.admit(from("b/1", second))).isPresent();
  }

  @Test
  void aPayloadThatBeginsLikeAMarkIsRefusedUnlessItGetsOneOfItsOwn() throws Exception {
    String text = "[once 123e4567-e89b-12d3-a456-426614174000] x";
    assertThat(client.send(Send.text("g", text)).getNow(null)).isInstanceOf(Outcome.Refused.class);

    var _ = client.send(Send.text("g", text).resending(1));
    String sent = answer("'result':'stable'").get("text").asText();
    assertThat(new Repeats().admit(from("a/1", sent))).contains(from("a/1", text));
  }

  @Test
  void aLostNodeEndsOpenSendsAndTheMembershipThenRejoins() throws Exception {
    var outcome = client.send(Send.text("g", "x"));
    request();
    node.close();
    assertThat(outcome.get()).isEqualTo(new Outcome.Unknown());
    accept();

    assertThat(request().toString())
        .isEqualTo(
            "{\"op\":\"join\",\"group\":\"g\",\"after_view\":\"v\",\"after_seq\":0,\"kept\":false}");
    assertThat(List.of(events.take(), events.take(), events.take()))
        .containsExactly(
            new Event.Disconnected(),
            new Event.Left("g", Event.Left.DISCONNECTED, false),
            new Event.Connected("a"));
  }

  @Test
  void aNodeThatStopsPolitelyIsRejoinedToo() throws Exception {
    say("{'event':'left','group':'g','reason':'shutdown','confirmed':true}");
    restartNode();
    assertThat(nextRequests()).containsExactly("join");
  }

  @Test
  void aRejoinThatMeetsAnotherStopIsTriedAgain() throws Exception {
    restartNode();
    assertThat(nextRequests()).containsExactly("join");
    say("{'event':'error','group':'g','reason':'the node is stopping'}");
    restartNode();
    assertThat(nextRequests()).containsExactly("join");
    say("{'event':'left','group':'g','reason':'shutdown','confirmed':false}");
    restartNode();
    assertThat(nextRequests()).containsExactly("join");
  }

  @Test
  void aRejoinThatIsRefusedEndsTheMembershipForGood() throws Exception {
    restartNode();
    assertThat(nextRequests()).containsExactly("join");
    say("{'event':'error','group':'g','reason':'not granted'}");
    node.close();
    accept();
    assertThat(eventsUntil(Event.Connected.class))
        .contains(new Event.Left("g", "not granted", false));
    assertThat(nextRequests()).isEmpty();
  }

  @Test
  void aGroupThatIsLeftWhileTheNodeStopsIsNotRejoined() throws Exception {
    say("{'event':'left','group':'g','reason':'shutdown','confirmed':true}");
    eventsUntil(Event.Left.class);
    assertThat(client.leave("g").get().confirmed()).isFalse();
    restartNode();
    assertThat(nextRequests()).isEmpty();
  }

  @Test
  void anOutcomeAfterLeftStillNamesWhoWasReached() throws Exception {
    var outcome = client.send(Send.text("g", "x"));
    say("{'event':'left','group':'g','reason':'slow','confirmed':false}");
    answer("'result':'stable','seq':1");
    assertThat(outcome.get())
        .isEqualTo(new Outcome.Stable("v", 1, List.of(Member.parse("a/1"), Member.parse("b/1"))));
  }

  @Test
  void anOutcomeInAViewThatWasNeverSeenIsUnknown() throws Exception {
    var outcome = client.send(Send.text("g", "x"));
    say(
        "{'event':'outcome','group':'g','view':'w','ref':%s,'result':'stable'}"
            .formatted(request().get("ref")));
    assertThat(outcome.get()).isEqualTo(new Outcome.Unknown());
  }

  @Test
  void aListenerThatThrowsAnErrorStrandsNothing() throws Exception {
    listener =
        _ -> {
          listener = _ -> {};
          throw new AssertionError("a listener's bug, which this test provokes");
        };
    var outcome = client.send(Send.text("g", "x"));
    say("{'event':'rekeying','group':'g'}");
    answer("'result':'stable'");
    assertThat(outcome.get()).isInstanceOf(Outcome.Stable.class);
  }

  @Test
  void norDoesOneThatThrowsACheckedExceptionAsKotlinsMay() throws Exception {
    listener =
        _ -> {
          listener = _ -> {};
          ClientTest.<RuntimeException>raise(
              new Exception("a listener's bug, which this test provokes"));
        };
    var outcome = client.send(Send.text("g", "x"));
    say("{'event':'rekeying','group':'g'}");
    answer("'result':'stable'");
    assertThat(outcome.get()).isInstanceOf(Outcome.Stable.class);
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void raise(Throwable thrown) throws T {
    throw (T) thrown;
  }

  @Test
  void whatIsProvedAndWhatIsDisownedReachTheProgram() throws Exception {
    var outcome = client.send(Send.text("g", "x"));
    String ref = request().get("ref").asText();
    say(
        "{'event':'outcome','group':'g','ref':'"
            + ref
            + "','result':'unknown','view':'v','proved':true}");
    say("{'event':'message','group':'g','view':'v','seq':1,'from':'b/1','proved':true,'text':''}");
    say("{'event':'forgery','group':'g','view':'v','seq':7,'from':'b/1'}");
    assertThat(outcome.get()).isEqualTo(new Outcome.Unknown(true));
    assertThat(((Event.Message) events.take()).proved()).isTrue();
    assertThat(events.take()).isEqualTo(new Event.Forgery("g", "v", 7, Member.parse("b/1")));
  }

  @Test
  void aLineThatCannotBeReadEndsTheConnectionAndItsSends() throws Exception {
    var outcome = client.send(Send.text("g", "x"));
    say("{'event':'message','group':'g','data':'not base64!'}");
    assertThat(outcome.get()).isEqualTo(new Outcome.Unknown());
  }

  @Test
  void aLeaveFromTheListenerWhenTheNodeIsLostIsNotUndone() throws Exception {
    listener =
        event -> {
          if (event instanceof Event.Left) {
            var _ = client.leave("g");
          }
        };
    restartNode();
    assertThat(nextRequests()).isEmpty();
  }

  @Test
  void theLateAnswerToALeaveDoesNotFailTheNextJoin() throws Exception {
    var joined = client.leave("g").thenCompose(_ -> client.join("g"));
    request();
    say("{'event':'left','group':'g','reason':'slow','confirmed':false}");
    request();
    say("{'event':'error','group':'g','reason':'this client has not joined g'}");
    say("{'event':'view','group':'g','view':'w','me':'a/2','members':['a/2']}");
    assertThat(joined.get().view()).isEqualTo("w");
  }

  @Test
  void halfAnEmojiReachesTheNodeAsItIsToBeRefusedThere() throws Exception {
    for (String text : List.of("flood \ud83c", "\ud83cflood", "\udf0a", "\ud83c\udf0a")) {
      client.send(Send.text("g", text));
      assertThat(request().get("text").asText()).isEqualTo(text);
    }
  }

  @Test
  void aHoldWithoutEndIsTheLongestThatThereIs() throws Exception {
    client.send(Send.text("g", "x").holdingFor(ChronoUnit.FOREVER.getDuration()));
    assertThat(request().get("hold_ms").asLong()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aBatchEndsBeforeTheClientWaitsForTheRestOfALine() throws Exception {
    BlockingQueue<Event> flushed = new LinkedBlockingQueue<>();
    client.afterEachBatch(() -> {
      events.drainTo(flushed);
      Thread.currentThread().interrupt();
    });
    node.write(UTF_8.encode("{'event':'rekeying','group':'g'}\n{'event':".replace('\'', '"')));
    assertThat(flushed.take()).isEqualTo(new Event.Rekeying("g"));
    say("'rekeying','group':'h'}");
    assertThat(flushed.take()).isEqualTo(new Event.Rekeying("h"));
  }

  private void restartNode() throws Exception {
    node.close();
    accept();
    eventsUntil(Event.Connected.class);
  }

  private List<Event> eventsUntil(Class<? extends Event> kind) throws InterruptedException {
    List<Event> taken = new ArrayList<>();
    do {
      taken.add(events.take());
    } while (!kind.isInstance(taken.getLast()));
    return taken;
  }

  /** The ops that the client has asked for by now, found by asking for a status behind them. */
  private List<String> nextRequests() throws IOException {
    var _ = client.status();
    List<String> ops = new ArrayList<>();
    for (JsonNode next = request(); !next.get("op").asText().equals("status"); next = request()) {
      ops.add(next.get("op").asText());
    }
    return ops;
  }

  private static Event.Message from(String member, String text) {
    return new Event.Message("g", "v", 1, Member.parse(member), new Payload.Text(text));
  }

  @Test
  void aJoinAfterAVisitMakesTheDeviceBelong() throws Exception {
    var _ = client.visit("h");
    assertThat(request().path("first").asBoolean()).isTrue();
    var joined = client.join("h");
    var _ = client.status();
    JsonNode belong = request();
    assertThat(belong.path("op").asText()).isEqualTo("belong");
    say("{'event':'view','group':'h','view':'w','me':'a/2','members':['a/2']}");
    say("{'event':'belongs','group':'h','ref':%s}".formatted(belong.get("ref")));

    assertThat(joined.get().view()).isEqualTo("w");
  }

  @Test
  void aJoinThatHadNoViewYetIsMadeAgain() throws Exception {
    var _ = client.leave("g");
    var _ = client.join("h");
    request();
    request();
    node.close();
    accept();

    assertThat(request().path("group").asText()).isEqualTo("h");
  }

  @Test
  void theUnconfirmedAreToldWithTheMissing() throws Exception {
    BlockingQueue<Absence> told = new LinkedBlockingQueue<>();
    client.onAbsence(told::add);
    say("{'event':'missing','group':'g','view':'w','missing':['b','c'],'unconfirmed':['c']}");

    assertThat(told.take().unconfirmed()).containsExactly("c");
  }

  @Test
  void whoIsMissingIsToldBeforeEachViewAndWhenItChanges() throws Exception {
    BlockingQueue<Object> told = new LinkedBlockingQueue<>();
    client.onAbsence(told::add);
    listener = told::add;
    say("{'event':'view','group':'g','view':'w','me':'a/1','members':['a/1'],'missing':['b']}");
    say("{'event':'missing','group':'g','view':'w','missing':['b','c'],'missing_complete':true}");

    assertThat(told.take()).isEqualTo(new Absence("g", "w", List.of("b"), false, List.of()));
    assertThat(told.take()).isInstanceOf(Event.View.class);
    assertThat(told.take()).isEqualTo(new Absence("g", "w", List.of("b", "c"), true, List.of()));
  }
}
