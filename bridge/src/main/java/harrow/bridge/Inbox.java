package harrow.bridge;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Publications on their way to one client, sent as fast as its socket and its window allow. It
 * belongs to the {@link Session}, so what is unacknowledged goes again on the next connection.
 */
final class Inbox {
  static final long MOST_BYTES = 16 << 20;

  private static final int ENTRY_BYTES = 256;

  /** What a retained message takes here, since its body is held elsewhere anyway. */
  private static final int REFERENCE_BYTES = 32;

  private static final int LAST_PACKET_ID = 65_535;

  private record Entry(Dated dated, int qos, boolean retain, int bytes, Optional<String> keptId) {}

  /**
   * A publication that the client must get at least once, and may not have had.
   *
   * @param packetId 0 unless it has been sent
   * @param released whether it has had its PUBREC. Many clients deliver it only at the PUBREL.
   * @param keptId its id on the node's disk, if it is a kept message
   */
  record Owed(
      Dated dated,
      int qos,
      boolean retain,
      int packetId,
      boolean released,
      Optional<String> keptId) {
    int bytes() {
      return ENTRY_BYTES + dated.publication().packetBytes(qos);
    }
  }

  /** A connection, with the limits of its CONNECT. */
  private record Outlet(Channel channel, long window, long mostPacketBytes) {}

  private final LongSupplier clock;
  private final Consumer<Publication> tooLarge;
  private final Perishables<Entry> waiting =
      new Perishables<>(entry -> entry.dated().expiresAtMs());

  /** By packet id, in the order in which they were sent. */
  private final SequencedMap<Integer, Entry> unacknowledged = new LinkedHashMap<>();

  /** Those of them that have had their PUBREC. */
  private final Set<Integer> released = new HashSet<>();

  /** Those of them that this connection has not been sent. */
  private final SequencedSet<Integer> toResend = new LinkedHashSet<>();

  private final GapMarks gaps = new GapMarks();
  private @Nullable Outlet outlet;
  private long bytes;
  private long acknowledgedBytes;
  private int lastId;
  private long revision;

  /**
   * @param tooLarge told of what is over the client's Maximum Packet Size (MQTT-3.1.2-25)
   */
  Inbox(LongSupplier clock, Consumer<Publication> tooLarge) {
    this.clock = clock;
    this.tooLarge = tooLarge;
  }

  /** Takes the properties of the client's CONNECT. */
  void attach(Channel channel, MqttProperties limits) {
    outlet =
        new Outlet(
            channel,
            limit(limits, MqttProperties.RECEIVE_MAXIMUM, LAST_PACKET_ID),
            limit(limits, MqttProperties.MAXIMUM_PACKET_SIZE, Integer.MAX_VALUE));
    toResend.clear();
    toResend.addAll(unacknowledged.keySet());
    drain();
  }

  private static long limit(MqttProperties limits, int id, int otherwise) {
    long limit = Packets.number(limits, id).orElse(0);
    return limit > 0 ? limit : otherwise;
  }

  void detach() {
    outlet = null;
    gaps.onDisconnected();
  }

  /**
   * The client may have forgotten its packet ids, so what it has not acknowledged goes as new. But
   * it may as well hold messages of QoS 2, which need their ids, and those before them their
   * places.
   */
  void forgetPacketIds() {
    while (!unacknowledged.isEmpty() && unacknowledged.lastEntry().getValue().qos() < 2) {
      var last = unacknowledged.pollLastEntry();
      released.remove(last.getKey());
      waiting.addFirst(last.getValue());
    }
  }

  /** What has expired unsent takes no room, so every question about room is asked through this. */
  long bytes() {
    for (Entry expired : waiting.removeExpired(clock.getAsLong())) {
      bytes -= expired.bytes();
      revision += expired.qos() > 0 ? 1 : 0;
    }
    return bytes;
  }

  /** Those whose bodies it counts. */
  Stream<Publication> held() {
    return Stream.concat(unacknowledged.values().stream(), waiting.inOrder().stream())
        .filter(entry -> entry.bytes() > REFERENCE_BYTES)
        .map(entry -> entry.dated().publication());
  }

  /** How much the client has acknowledged since the session began. */
  long acknowledgedBytes() {
    return acknowledgedBytes;
  }

  boolean isBehind() {
    return bytes() > MOST_BYTES / 2;
  }

  boolean hasRoomFor(Publication publication) {
    return bytes() + ENTRY_BYTES + publication.packetBytes(2) <= MOST_BYTES;
  }

  /** Grows whenever {@link #owed} may have changed. */
  long revision() {
    return revision;
  }

  /** Without the unsent retained messages that a subscription began with, which the store has. */
  List<Owed> owed() {
    List<Owed> owed = new ArrayList<>();
    BiConsumer<Integer, Entry> add =
        (id, entry) -> {
          if (entry.qos() > 0 && (entry.bytes() > REFERENCE_BYTES || id != 0)) {
            owed.add(
                new Owed(
                    entry.dated(),
                    entry.qos(),
                    entry.retain(),
                    id,
                    released.contains(id),
                    entry.keptId()));
          }
        };
    unacknowledged.forEach(add);
    waiting.inOrder().forEach(entry -> add.accept(0, entry));
    return owed;
  }

  /** Takes what has had room elsewhere, or what an earlier run owed. */
  void restore(Owed owed) {
    int entryBytes = owed.bytes();
    Entry entry = new Entry(owed.dated(), owed.qos(), owed.retain(), entryBytes, owed.keptId());
    bytes += entryBytes;
    if (owed.packetId() == 0) {
      waiting.addLast(entry);
      drain();
      return;
    }
    // The client may still hold later ones of QoS 2, which then come again under the same ids.
    lastId = owed.qos() == 2 ? owed.packetId() : lastId;
    unacknowledged.put(owed.packetId(), entry);
    if (owed.released()) {
      released.add(owed.packetId());
    }
  }

  /** Nothing of QoS 0 is kept for a client that is away. */
  boolean wants(int qos) {
    return outlet != null || qos > 0;
  }

  /** Dates a plain message that must wait elsewhere first. */
  Owed owe(Publication publication, int qos, boolean retain) {
    return new Owed(
        new Dated(publication, clock.getAsLong()), qos, retain, 0, false, Optional.empty());
  }

  void noteGap(String group, String description) {
    gaps.note(group, description);
  }

  /** Returns false, and leaves it out, if the client is too far behind. */
  boolean add(Publication publication, int qos, boolean retain, Optional<String> keptId) {
    return add(publication, qos, retain, ENTRY_BYTES + publication.packetBytes(qos), keptId);
  }

  private boolean add(
      Publication publication, int qos, boolean retain, int entryBytes, Optional<String> keptId) {
    if (!wants(qos)) {
      return true;
    }
    if (bytes() + entryBytes > MOST_BYTES) {
      return false;
    }
    waiting.addLast(
        new Entry(new Dated(publication, clock.getAsLong()), qos, retain, entryBytes, keptId));
    bytes += entryBytes;
    revision += qos > 0 ? 1 : 0;
    drain();
    return true;
  }

  /** As {@link #add}, for a retained message that a subscription begins with. */
  boolean addRetained(Publication publication, int qos) {
    return add(publication, qos, true, REFERENCE_BYTES, Optional.empty());
  }

  /** A PUBACK, a PUBCOMP, or a PUBREC that refuses. */
  void completed(int packetId) {
    remove(packetId);
    drain();
  }

  /** A PUBREC. */
  void received(int packetId) {
    if (unacknowledged.containsKey(packetId)) {
      released.add(packetId);
      revision++;
    }
    if (outlet != null) {
      release(outlet, packetId);
    }
  }

  private void remove(int packetId) {
    released.remove(packetId);
    toResend.remove(packetId);
    if (unacknowledged.remove(packetId) instanceof Entry entry) {
      revision++;
      bytes -= entry.bytes();
      acknowledgedBytes += entry.bytes();
    }
  }

  void drain() {
    while (outlet instanceof Outlet to
        && to.channel().isWritable()
        && unacknowledged.size() - toResend.size() < to.window()) {
      if (!toResend.isEmpty()) {
        resend(to, toResend.removeFirst());
      } else if (!waiting.isEmpty()) {
        send(to, waiting.removeFirst());
      } else {
        return;
      }
    }
  }

  private void send(Outlet to, Entry entry) {
    bytes -= entry.bytes();
    Optional<Publication> left = entry.dated().at(clock.getAsLong());
    if (left.isEmpty()) {
      return;
    }
    Publication going = fits(to, left.get(), entry) ? left.get() : left.get().unmarked();
    if (!fits(to, going, entry)) {
      tooLarge.accept(going);
      return;
    }
    Publication marked = gaps.mark(going, entry.qos(), each -> fits(to, each, entry));
    Entry sent =
        new Entry(
            new Dated(marked, clock.getAsLong()),
            entry.qos(),
            entry.retain(),
            entry.bytes(),
            entry.keptId());
    write(to, marked, sent, entry.qos() == 0 ? 0 : takePacketId(sent), false);
  }

  private void resend(Outlet to, int packetId) {
    Entry entry = Objects.requireNonNull(unacknowledged.get(packetId));
    // What has been sent once must go again even if it has expired (MQTT-4.4.0-1).
    Publication publication =
        entry
            .dated()
            .at(clock.getAsLong())
            .orElseGet(() -> entry.dated().publication().expiringIn(0));
    if (released.contains(packetId)) {
      release(to, packetId);
    } else if (fits(to, publication, entry)) {
      write(to, publication, entry, packetId, true);
    } else {
      remove(packetId);
      tooLarge.accept(publication);
    }
  }

  private static boolean fits(Outlet to, Publication publication, Entry entry) {
    return publication.packetBytes(entry.qos()) <= to.mostPacketBytes();
  }

  private static void write(
      Outlet to, Publication publication, Entry entry, int packetId, boolean again) {
    MqttQoS qos = MqttQoS.valueOf(entry.qos());
    var _ =
        to.channel()
            .writeAndFlush(
                new MqttPublishMessage(
                    new MqttFixedHeader(MqttMessageType.PUBLISH, again, qos, entry.retain(), 0),
                    new MqttPublishVariableHeader(
                        publication.topic(), packetId, publication.properties()),
                    Unpooled.wrappedBuffer(publication.body())));
  }

  private static void release(Outlet to, int packetId) {
    var _ = to.channel().writeAndFlush(Packets.reply(MqttMessageType.PUBREL, packetId, (byte) 0));
  }

  private int takePacketId(Entry entry) {
    do {
      lastId = lastId % LAST_PACKET_ID + 1;
    } while (unacknowledged.putIfAbsent(lastId, entry) != null);
    bytes += entry.bytes();
    revision++;
    return lastId;
  }
}
