package harrow.security.mesh;

import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.protocol.Engine;
import harrow.protocol.api.Boot;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Send;
import harrow.protocol.network.Node;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;

/** One node of a {@link Mesh}, as its applications and its disk see it. */
public final class Host extends Node {
  private final Mesh mesh;
  private final Engine.Settings settings;
  private final Set<String> groups = new HashSet<>();
  private final List<String> unfinishedJoins = new ArrayList<>();
  private final List<String> announced = new ArrayList<>();
  private final List<String> spoilers = new ArrayList<>();
  private final List<List<String>> accused = new ArrayList<>();
  private final List<String> twins = new ArrayList<>();
  private final List<String> overruled = new ArrayList<>();
  private long boots = 1;
  private long lastToken;

  Host(Mesh mesh, Engine.Settings settings) {
    super(mesh, "", settings.listen());
    this.mesh = mesh;
    this.settings = settings;
    restart(Memory.EMPTY);
  }

  public Host restart(Memory from) {
    disk = from;
    freeze(false);
    groups.clear();
    boot(settings.during(new Boot(boots, 0)), mesh.entropy);
    return this;
  }

  /** Restarts its machine too, so that no clock tells how long it was off. */
  public Host reboot(Memory from) {
    boots++;
    return restart(from);
  }

  public Host join(String group) {
    groups.add(group);
    engine().join(mesh.nowUs(), group);
    return this;
  }

  /** Leaves for good, and returns the members that have noted that so far. */
  public List<String> resign(String group) {
    List<String> notedBy = engine().resign(mesh.nowUs(), group);
    leave(group);
    return notedBy;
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
    engine()
        .send(
            mesh.nowUs(),
            group,
            new Send(++lastToken, 1, payload, 30_000, 0, priority, "", dateMs));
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

  /** Any bytes, sealed as a routing packet of its session with that peer. */
  public byte[] sealRouting(Host peer, byte[] plain) {
    byte[] packet = new byte[Protocol.MAX_DATAGRAM_BYTES];
    return Arrays.copyOf(
        packet, internals().session(peer.name()).sealRouting(plain, plain.length, packet));
  }

  public Memory disk() {
    return disk;
  }

  public Identity identity() {
    return settings.identity();
  }

  /** Of its site. */
  String label() {
    return settings.site();
  }

  public String name() {
    return identity().name();
  }

  public Contact contact() {
    return new Contact(name(), internals().station().contact().site(), address());
  }

  public long rank() {
    return Rank.of(GROUP, contact());
  }

  public RunKey runKey() {
    return internals().station().runKey;
  }

  @Override
  public void emit(Event event) {
    super.emit(event);
    if (event instanceof Event.Left) {
      groups.remove(event.group());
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

  /** The groups in which its log would have said that a request must be repeated. */
  public List<String> overruled() {
    return overruled;
  }

  @Override
  public void overruled(String group, boolean wasJoin) {
    overruled.add(group);
  }

  @Override
  public void twin(String name) {
    twins.add(name);
  }

  @Override
  public String toString() {
    return name();
  }
}
