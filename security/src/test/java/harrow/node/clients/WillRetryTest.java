package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.security.fuzz.InlineStore;
import harrow.security.fuzz.ScratchStorage;
import harrow.store.Draft;
import harrow.store.Will;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** X9: a whole node, whose sends the test can keep from its engine and end as it likes. */
class WillRetryTest implements Outlet, Effects {
  private final Entropy entropy = Entropy.seeded(1);
  private final Identity identity =
      CertificateAuthority.create(entropy).issue("ana", List.of(GROUP), entropy);
  private final List<Send> kept = new ArrayList<>();
  private final List<Long> retracted = new ArrayList<>();
  private final List<Event> delivered = new ArrayList<>();
  private final Switchboard node = new Switchboard(this::start);
  private Consumer<Event> events;
  private boolean keeping = true;
  private long nowUs;

  WillRetryTest() {
    ScratchStorage disk = new ScratchStorage(identity);
    disk.reset(() -> nowUs);
    node.useStore(new InlineStore(identity, disk), identity.authority(), entropy);
    node.stayIn(nowUs, GROUP);
    runFor(10 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "truck, false", "truck, true"})
  void oneThatIsNotConfirmedGoesAgainWithoutWaitingForAView(String key, boolean refused) {
    die(claim(key));
    for (int sends = 1; sends < 4; sends++) {
      assertThat(kept).hasSize(sends);
      keeping = sends < 3;
      end(refused ? new Result.Refused("overloaded") : new Result.Unknown("v", false));
    }
    assertThat(delivered).hasSize(1);

    runFor(60 * SECOND);
    assertThat(delivered).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "truck"})
  void butNotIfItsClientIsBackFirst(String key) {
    die(claim(key));
    claim(key);
    keeping = false;
    end(new Result.Unknown("v", false));
    runFor(60 * SECOND);

    assertThat(delivered).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "truck"})
  void oneThatIsHeldKeepsItsPlaceUntilItsClientIsBack(String key) {
    die(claim(key));
    runFor(60 * SECOND);
    assertThat(kept).singleElement().matches(send -> send.holdMs() > 24 * 3600 * 1000);
    assertThat(retracted).isEmpty();

    claim(key);
    runFor(2 * SECOND);
    assertThat(retracted).contains(kept.getFirst().token());
  }

  @Test
  void atAStopOneWithAKeyIsUrgent() {
    claim("truck");
    node.stop(nowUs);
    runFor(100 * MS);

    assertThat(kept).map(Send::priority).containsExactly(Priority.URGENT);
  }

  private Session claim(String key) {
    Session owner = node.connect(this);
    Draft draft = new Draft(key, new Payload(new byte[] {'w'}, true), false, Draft.FOR_EVER);
    Will will = new Will(draft, Priority.NORMAL);
    node.handle(nowUs, owner, new Request.Join(GROUP));
    node.handle(
        nowUs, owner, new Request.ForStore(new StoreRequest.Claim(GROUP, "1", "truck", will)));
    runFor(100 * MS);
    return owner;
  }

  private void die(Session owner) {
    node.disconnect(nowUs, owner);
    runFor(100 * MS);
  }

  private void end(Result result) {
    events.accept(new Event.Outcome(GROUP, kept.getLast().token(), result));
    runFor(1100 * MS);
  }

  private void runFor(long durationUs) {
    for (long endUs = nowUs + durationUs; nowUs < endUs; nowUs += 10 * MS) {
      node.advance(nowUs);
    }
  }

  private Protocol start(Consumer<Event> listener) {
    events = listener;
    var settings = new Engine.Settings(identity, Address.v4(1, 7400), "", List.of(), List.of());
    Protocol engine = new Engine(settings, Memory.EMPTY, entropy, this, 0);
    return (Protocol)
        Proxy.newProxyInstance(
            Protocol.class.getClassLoader(),
            new Class<?>[] {Protocol.class},
            (_, method, given) ->
                switch (keeping ? method.getName() : "") {
                  case "send" -> kept.add((Send) given[2]);
                  case "retract" -> retracted.add((Long) given[2]);
                  default -> method.invoke(engine, given);
                });
  }

  @Override
  public void emit(Event event) {
    if (event instanceof Event.Message) {
      delivered.add(event);
    }
    events.accept(event);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {}

  @Override
  public void remember(Memory memory) {}

  @Override
  public void tell(Notice notice) {}

  @Override
  public long backlogBytes() {
    return 0;
  }
}
