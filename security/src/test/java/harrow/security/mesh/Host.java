package harrow.security.mesh;

import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** One node of a {@link Mesh}, as its applications and its disk see it. */
public final class Host implements Effects {
  private final Mesh mesh;
  private final Engine.Settings settings;
  private final List<Event> events = new ArrayList<>();
  private final Map<String, Event.View> views = new HashMap<>();
  private final Set<String> groups = new HashSet<>();
  private final List<String> unfinishedJoins = new ArrayList<>();
  private final List<String> announced = new ArrayList<>();
  private final List<String> spoilers = new ArrayList<>();
  private final List<List<String>> accused = new ArrayList<>();
  private final List<String> twins = new ArrayList<>();
  private Address address;
  private Engine engine;
  private Memory disk;
  private boolean frozen;
  private long lastToken;

  Host(Mesh mesh, Engine.Settings settings) {
    this.mesh = mesh;
    this.settings = settings;
    address = settings.listen();
    restart(Memory.EMPTY);
  }

  public Host restart(Memory from) {
    disk = from;
    frozen = false;
    views.clear();
    groups.clear();
    engine = new Engine(settings, from, mesh.entropy, this, mesh.nowUs());
    return this;
  }

  /** A frozen node hears and does nothing, and so keeps all its keys. */
  public void freeze(boolean on) {
    frozen = on;
  }

  public Host join(String group) {
    groups.add(group);
    engine.join(mesh.nowUs(), group);
    return this;
  }

  public void leave(String group) {
    engine.leave(mesh.nowUs(), group, "asked");
  }

  public boolean isIn(String group) {
    return groups.contains(group);
  }

  public void send(String group, String text) {
    send(group, text, OptionalLong.empty());
  }

  public void send(String group, String text, OptionalLong dateMs) {
    send(group, text, Priority.NORMAL, dateMs);
  }

  public void send(String group, String text, Priority priority) {
    send(group, text, priority, OptionalLong.empty());
  }

  private void send(String group, String text, Priority priority, OptionalLong dateMs) {
    Payload payload = new Payload(text.getBytes(UTF_8), true);
    engine.send(
        mesh.nowUs(), group, new Send(++lastToken, 1, payload, 30_000, 0, priority, "", dateMs));
  }

  public void revoke(byte[] statement) {
    engine.revoke(mesh.nowUs(), statement);
  }

  public <T extends Event> List<T> all(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Every delivery so far, as {@code name: text}. */
  public List<String> heard() {
    return all(Event.Message.class).stream()
        .map(m -> m.from().split("/")[0] + ": " + new String(m.payload().bytes(), UTF_8))
        .toList();
  }

  public List<Result> results() {
    return all(Event.Outcome.class).stream().map(Event.Outcome::result).toList();
  }

  public void forgetEvents() {
    events.clear();
  }

  /** The view that is open, or null. */
  public Event.View view(String group) {
    return views.get(group);
  }

  public Status status() {
    return engine.status(mesh.nowUs());
  }

  /** The unlisted devices that its log would have named, once for each line. */
  public List<String> announced() {
    return announced;
  }

  /** Those that its log would have recorded for one unfinished join, once for each line. */
  public List<String> unfinishedJoins() {
    return unfinishedJoins;
  }

  /** Those that its log would have named for spoiling roll calls. */
  public List<String> spoilers() {
    return spoilers;
  }

  /** The names that its log would have said are in use twice. */
  /** For each trace of a false receipt, the devices that it named. */
  public List<List<String>> accused() {
    return accused;
  }

  @Override
  public void falseReceipts(String group, List<String> devices) {
    accused.add(devices);
  }

  public List<String> twins() {
    return twins;
  }

  public long count(Counter counter) {
    return status().counters().get(counter.name().toLowerCase(Locale.ROOT));
  }

  public Memory disk() {
    return disk;
  }

  public Identity identity() {
    return settings.identity();
  }

  public String name() {
    return identity().name();
  }

  public Address address() {
    return address;
  }

  void readdress(Address newAddress) {
    address = newAddress;
  }

  public Contact contact() {
    return new Contact(name(), Fields.get(engine, Station.class).contact().site(), address());
  }

  public long rank() {
    return Rank.of(GROUP, contact());
  }

  public RunKey runKey() {
    return Fields.get(engine(), Station.class).runKey;
  }

  public Engine engine() {
    return engine;
  }

  void receive(Mesh.Datagram datagram) {
    if (!frozen) {
      engine.receive(mesh.nowUs(), datagram.from(), datagram.bytes(), datagram.bytes().length);
    }
  }

  long advance() {
    return frozen ? Long.MAX_VALUE : engine.advance(mesh.nowUs());
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    mesh.carry(new Mesh.Datagram(address(), to, Arrays.copyOf(datagram, length)));
  }

  @Override
  public void emit(Event event) {
    events.add(event);
    switch (event) {
      case Event.View view -> views.put(view.group(), view);
      case Event.Rekeying _ -> views.remove(event.group());
      case Event.Left _ -> {
        views.remove(event.group());
        groups.remove(event.group());
      }
      default -> {}
    }
  }

  @Override
  public void unfinishedJoin(String group, String device) {
    unfinishedJoins.add(device);
  }

  @Override
  public void unlisted(String group, String device) {
    announced.add(device);
  }

  @Override
  public void spoiler(String group, String device) {
    spoilers.add(device);
  }

  @Override
  public void twin(String name) {
    twins.add(name);
  }

  @Override
  public void remember(Memory memory) {
    disk = memory;
  }

  @Override
  public String toString() {
    return name();
  }
}
