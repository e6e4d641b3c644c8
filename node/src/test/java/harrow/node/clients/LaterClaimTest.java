package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Draft;
import harrow.store.Replicas;
import harrow.store.Will;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** X9: a truck whose will has no key moves from bo's node to ana's, within one view. */
class LaterClaimTest {
  private final Pair net = new Pair();
  @TempDir private Path directory;
  @AutoClose private InlineStore anasDisk;
  @AutoClose private InlineStore bosDisk;
  private final List<Runnable> waitingPieces = new ArrayList<>();
  private boolean isUplinkFull;
  private Client earlier;
  private Client later;
  private Client listener;

  @BeforeEach
  void move() {
    anasDisk = useStore(net.ana, "ana");
    bosDisk = useStore(net.bo, "bo");
    listener = net.join(net.bo);
    earlier = net.join(net.bo);
    later = net.join(net.ana);
    later.awaitMembers(2);
    claim(earlier);
    net.runFor(8 * SECOND);

    isUplinkFull = true;
    claim(later);
  }

  private void speak(Priority priority) {
    later.ask(new Request.Send(GROUP, "1", text("here"), 30_000, 0, priority, ""));
    listener.await(Notice.Message.class);
  }

  @Test
  void itsEarlierWillIsVoidOnceTheStoresHaveExchanged() {
    speak(Priority.NORMAL);
    drainUplink();
    net.runFor(8 * SECOND);

    assertNoWillFollows();
  }

  @ParameterizedTest
  @EnumSource
  void andAsSoonAsItsLaterConnectionHasBeenHeard(Priority priority) {
    speak(priority);

    assertNoWillFollows();
  }

  @Test
  void evenIfItsFirstSendWasRefused() {
    later.ask(new Request.Send(GROUP, "0", text("lost"), 0, 3)).await(Notice.Outcome.class);
    speak(Priority.NORMAL);

    assertNoWillFollows();
  }

  @Test
  void itsOwnWillStillFires() {
    speak(Priority.NORMAL);
    later.leave();
    net.runFor(8 * SECOND);

    assertThat(listener.all(Notice.Message.class))
        .map(notice -> notice.message().payload())
        .allMatch(payload -> payload.text() && !payload.stored())
        .map(payload -> new String(payload.bytes(), UTF_8))
        .containsExactly("here", "dead");
  }

  private void assertNoWillFollows() {
    earlier.leave();
    net.runFor(SECOND);
    drainUplink();
    net.runFor(8 * SECOND);

    assertThat(listener.all(Notice.Message.class))
        .as("the truck's words")
        .map(notice -> new String(notice.message().payload().bytes(), UTF_8))
        .containsExactly("here");
  }

  private void drainUplink() {
    isUplinkFull = false;
    waitingPieces.forEach(Runnable::run);
    waitingPieces.clear();
  }

  private static void claim(Client truck) {
    var will = new Will(new Draft("", text("dead"), false, Draft.FOR_EVER), Priority.NORMAL);
    truck.ask(new Request.ForStore(new StoreRequest.Claim(GROUP, "c", "truck", will)));
    truck.await(Notice.FromStore.class);
  }

  private static Payload text(String words) {
    return new Payload(words.getBytes(UTF_8), true);
  }

  private InlineStore useStore(Switchboard node, String name) {
    var identity = net.identities.get(name);
    var disk = new InlineStore(directory.resolve(name), identity, () -> net.nowUs);
    node.useStore(
        node.equals(net.ana) ? new BehindUplink(disk) : disk,
        identity.authority(),
        Entropy.seeded(name.hashCode()));
    return disk;
  }

  /**
   * A store whose pieces of the exchange wait while the uplink is full, as live messages do not.
   */
  private final class BehindUplink implements Store {
    private final Store disk;

    BehindUplink(Store disk) {
      this.disk = disk;
    }

    @Override
    public boolean mayHoldRecords() {
      return disk.mayHoldRecords();
    }

    @Override
    public long wallUs() {
      return disk.wallUs();
    }

    @Override
    public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
      return disk.write(work, done);
    }

    @Override
    public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
      disk.read(work, done);
    }

    @Override
    public void poll(Replicas.Outputs outputs) {
      InvocationHandler uplink =
          (_, method, arguments) -> {
            Runnable call = () -> ReflectionSupport.invokeMethod(method, outputs, arguments);
            if (isUplinkFull && method.getName().equals("send")) {
              waitingPieces.add(call);
            } else {
              call.run();
            }
            return null;
          };
      Class<?>[] kinds = {Replicas.Outputs.class};
      disk.poll(
          (Replicas.Outputs) Proxy.newProxyInstance(getClass().getClassLoader(), kinds, uplink));
    }
  }
}
