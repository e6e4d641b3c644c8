package harrow.protocol.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.Internals;
import harrow.protocol.Wiretap;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status;
import harrow.protocol.membership.Observer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A computer that runs a whole engine. {@link Safety} checks all that it tells its clients. */
public class Node extends Computer implements Network.Program, Effects {
  public Memory disk = Memory.EMPTY;

  private final List<Event> events = new ArrayList<>();
  private final Map<String, Event.View> views = new HashMap<>();
  private Consumer<Event> safety = _ -> {};
  private @Nullable Engine engine;
  private Wiretap wiretap;

  public Node(Network network, String site, Address address) {
    super(network, site, address);
  }

  /** Starts or restarts the engine, with what is on the disk. */
  public final void boot(Engine.Settings settings, Entropy entropy) {
    views.clear();
    safety =
        network.safety.watch(group -> engine == null ? 0 : new Internals(engine).openSends(group));
    program = this;
    Observer observer = this instanceof Observer own ? own : Observer.NONE;
    engine = new Engine(settings, disk, entropy, this, observer, clockUs());
    wiretap = new Wiretap(engine);
  }

  public final void kill() {
    views.clear();
    program = null;
    engine = null;
  }

  public final boolean isUp() {
    return engine != null;
  }

  public Engine engine() {
    return running();
  }

  /** It is a new one after each start. */
  public final Wiretap wiretap() {
    return wiretap;
  }

  public final Internals internals() {
    return new Internals(engine());
  }

  /** The time that the engine is told. */
  public long clockUs() {
    return network.nowUs();
  }

  public final void leave(String group) {
    engine().leave(clockUs(), group, "asked");
  }

  public final void revoke(byte[] statement) {
    engine().revoke(clockUs(), statement);
  }

  public final Status status() {
    return engine().status(clockUs());
  }

  /** The view that is open, or null. */
  public final Event.View view(String group) {
    return views.get(group);
  }

  /** Whether they have one open view of the group, which lists exactly them. */
  public static boolean shareView(String group, List<? extends Node> side) {
    Event.View first = side.getFirst().view(group);
    return first != null
        && first.members().size() == side.size()
        && side.stream()
            .map(node -> node.view(group))
            .allMatch(view -> view != null && view.keyId().equals(first.keyId()));
  }

  public final <T extends Event> List<T> all(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Every delivery so far, as {@code name: text}. */
  public final List<String> heard() {
    return all(Event.Message.class).stream()
        .map(m -> m.from().split("/")[0] + ": " + new String(m.payload().bytes(), UTF_8))
        .toList();
  }

  public final List<Result> results() {
    return all(Event.Outcome.class).stream().map(Event.Outcome::result).toList();
  }

  public final void forgetEvents() {
    events.clear();
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram) {
    running().receive(clockUs(), from, datagram, datagram.length);
  }

  @Override
  public long advance(long nowUs) {
    return running().advance(clockUs());
  }

  @Override
  public void emit(Event event) {
    safety.accept(event);
    events.add(event);
    switch (event) {
      case Event.View view -> views.put(view.group(), view);
      case Event.Rekeying _, Event.Left _ -> views.remove(event.group());
      default -> {}
    }
  }

  @Override
  public void remember(Memory memory) {
    disk = memory;
  }

  private Engine running() {
    if (engine == null) {
      throw new IllegalStateException(this + " is not running");
    }
    return engine;
  }
}
