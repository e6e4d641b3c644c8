package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.congestion.Budget;
import harrow.protocol.congestion.UplinkController;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes one link's packets (L3, L4). {@link Links} says whose turn it is. */
final class Sender {
  /** What a link has to send, the most pressing first. */
  enum Need {
    EXPRESS,
    CONTROL,
    REPEATS,
    PROBE,
    MESSAGES,
    COPIES,
    NOTHING
  }

  /** RFC 9002's limit on a burst. */
  private static final int MIN_BURST_BYTES = 10 * Protocol.MAX_DATAGRAM_BYTES;

  private static final byte[] PADDING = new byte[Protocol.MAX_DATAGRAM_BYTES];

  private final Station station;
  private final Agenda agenda;
  private final Uplink uplink;
  private final Path path;
  private final Watch watch;
  private final Redundancy redundancy;
  private final Writer out;
  private final List<Outbound.Sent> packed = new ArrayList<>(4);

  final HeaderCompression compression = new HeaderCompression();
  private long acknowledgeAtUs = NEVER;
  private boolean acknowledging;
  private int sizeHeard;
  private int paddedHeard;
  private long packetUs = LONG_AGO;
  private long chunksUs = LONG_AGO;
  private long emptiedUs = LONG_AGO;
  private long notesUs = LONG_AGO;
  private long urgentUs = LONG_AGO;
  private long notesPaidUpUs = LONG_AGO;
  private int burstBytes;
  private long burstEndUs = LONG_AGO;
  private boolean deferredTurn;

  Sender(Station station, Uplink uplink, Path path, Watch watch, Writer scratch) {
    this.station = station;
    this.uplink = uplink;
    this.path = path;
    this.watch = watch;
    agenda = station.agenda;
    redundancy = new Redundancy(agenda, uplink, path);
    out = scratch;
  }

  void acknowledgeAtOnce() {
    acknowledgeAtUs = agenda.nowUs();
  }

  /** A gap is news worth a packet as soon as one may be sent. Otherwise it waits for company. */
  void acknowledgeSoon(boolean gap) {
    acknowledging = true;
    long delayUs = Math.max(Watch.ACK_DELAY_US + path.peerLevel().cycleUs(), path.gapUs());
    acknowledgeAtUs =
        Math.min(acknowledgeAtUs, gap ? packetUs + path.gapUs() : agenda.nowUs() + delayUs);
  }

  void confirmSize(int bytes) {
    sizeHeard = bytes;
    paddedHeard = (paddedHeard + 1) & 0xff;
  }

  long acknowledgeAtUs() {
    return acknowledgeAtUs;
  }

  long lastPacketUs() {
    return packetUs;
  }

  /** If it is nothing just yet, there will be a poll when that changes. */
  Need need(Stream stream) {
    int window = path.window.bytes();
    boolean express = stream.expressOut.isReady(window);
    boolean control = express || stream.controlOut.isReady(window);
    if (stream.hasNotes() && agenda.due(notesUs + path.gapUs())) {
      releaseNotes(stream);
    }
    if (!control && stream.repeats.due(agenda) != null) {
      return Need.REPEATS;
    }
    boolean deferred = stream.hasDeferredReady(window);
    if (!control
        && !deferred
        && !stream.messagesOut.isReady(path.messageWindow())
        && stream.unreliable.isEmpty()) {
      return redundancy.needsPacket(stream, packetUs) ? Need.COPIES : Need.NOTHING;
    }
    if (burstBytes >= MIN_BURST_BYTES && burstBytes >= burstLimit() && !agenda.due(burstEndUs)) {
      return Need.NOTHING;
    }
    if (control) {
      return express ? Need.EXPRESS : Need.CONTROL;
    }
    if (deferred) {
      return Need.MESSAGES;
    }
    return isGathering(stream)
            || (startsSlowly(stream.isHurried()) && !agenda.due(path.slowStart.openAtUs()))
        ? Need.NOTHING
        : Need.MESSAGES;
  }

  /** A frame of a view change has been queued on this link. */
  void onUrgent() {
    urgentUs = agenda.nowUs();
  }

  /** L12. Just after a roll call, what has a deadline to meet does not. */
  private boolean startsSlowly(boolean hurried) {
    return path.measuresUplink() && !(hurried && agenda.nowUs() - urgentUs <= Promised.SPLIT_US);
  }

  /** How much more slow start lets out soon. Whatever is queued beyond that, nothing can pass. */
  long pacedRoom(Stream stream, boolean hurried) {
    return startsSlowly(hurried)
        ? path.slowStart.room(agenda.nowUs(), path.peerShownRate())
            - stream.messagesOut.queuedBytes()
        : Long.MAX_VALUE;
  }

  /**
   * The most to send in one burst: twice the window's share of the time until the next poll. A busy
   * node polls seldom, and a tick's share would leave most of its window unused.
   */
  private long burstLimit() {
    long ticks = Math.max(1, path.estimator().minRttUs() / TICK_US);
    long cycleUs = TICK_US + agenda.level().cycleUs();
    return Math.max(MIN_BURST_BYTES, 2L * path.window.bytes() * cycleUs / (ticks * TICK_US));
  }

  /**
   * L14: to or from a full machine, a packet that is not full leaves about once in its interval,
   * and the receipts of all groups ride in it. Full ones never wait, and nor do repairs or what has
   * a deadline.
   */
  private boolean isGathering(Stream stream) {
    Level level = path.peerLevel().max(agenda.shortage());
    return level.gatherUs() > 0
        && stream.messagesOut.queuedBytes() < path.mtu.bytes()
        && (!stream.isHurried() || level.isStarved())
        && emptiedUs < agenda.nowUs()
        && !agenda.due(emptiedUs + level.gatherUs());
  }

  /**
   * L5: notes take half of a link or an uplink at most. While they wait, later ones replace them.
   */
  private void releaseNotes(Stream stream) {
    if (stream.hasNotes() && stream.isNotesTurn() && agenda.due(notesPaidUpUs)) {
      UplinkController controller = uplink.budget.controller;
      boolean limited = path.isFar() && controller.isLimited();
      // Many groups' notes at once would keep a message waiting for seconds.
      long turnUs = Math.max(Promised.FADE_US / 4, path.gapUs());
      long enoughBytes =
          Math.max(2 * Chunk.MAX_BYTES, (long) (controller.rate() * turnUs / Agenda.SECOND));
      long bytes = stream.releaseNotes(limited ? enoughBytes : Long.MAX_VALUE);
      notesUs = notesPaidUpUs = agenda.nowUs();
      if (limited && bytes > Chunk.MAX_BYTES) {
        notesPaidUpUs += (long) (2 * bytes * Agenda.SECOND / controller.rate());
      }
    }
  }

  /** Sends one packet, with as many chunks as fit. */
  void sendChunks(Session session, Stream stream) {
    if (!sendPacket(session, stream)) {
      // Receipts with gaps left no room. By its next turn at the uplink they would be due again.
      sendPacket(session, stream);
    }
  }

  /** Returns false if it held nothing but long receipts. */
  private boolean sendPacket(Session session, Stream stream) {
    boolean overdue = watch.isOverdue();
    boolean careful = isCareful(stream);
    int limit = packetBytes(careful);
    releaseNotes(stream);
    // A prompt receipt is cheaper than the repeat that would follow without it.
    begin(stream, overdue || (urgentUs > chunksUs && redundancy.hasSlowReceipts()), false, false);
    int headerBytes = out.size();
    fill(stream, stream.expressOut, limit);
    fill(stream, stream.controlOut, limit);
    while (stream.repeats.due(agenda) instanceof Outbound.Sent repeat
        && repeat.chunk.length() <= room(limit)) {
      pack(stream, repeat);
    }
    stream.unreliable.writeTo(out, limit - Session.OVERHEAD_BYTES);
    fillWithDeferred(stream, limit);
    fill(stream, stream.messagesOut, limit);
    emptiedUs = stream.messagesOut.queuedBytes() == 0 ? agenda.nowUs() : emptiedUs;
    fillWithCopies(stream, limit);
    boolean crowdedOut = out.size() == headerBytes && headerBytes > Header.MAX_BARE_BYTES;
    finish(session);
    if (!careful && limit < suitableBytes() && stream.queuedBytes() + stream.deferred.bytes() > 0) {
      path.mtu.onWaste(Budget.HEADER_BYTES);
      probeSize(session, stream);
    }
    return !crowdedOut;
  }

  /**
   * Should the path have narrowed, these are the packets that must get through. A starved peer is
   * late anyway, and small packets would make it later.
   */
  private boolean isCareful(Stream stream) {
    return (watch.isOverdue() && !path.peerLevel().isStarved()) || stream.hasRepairs();
  }

  private int packetBytes(boolean careful) {
    return careful ? Promised.LEAST_DATAGRAM_BYTES : Math.min(path.mtu.bytes(), suitableBytes());
  }

  private int suitableBytes() {
    UplinkController controller = uplink.budget.controller;
    return path.isFar() && controller.isLimited()
        ? UplinkController.packetBytes(controller.capacity())
        : Protocol.MAX_DATAGRAM_BYTES;
  }

  /** L17: deferred frames and messages have a packet each in turn. */
  private void fillWithDeferred(Stream stream, int limit) {
    int window = path.window.bytes();
    deferredTurn = !deferredTurn || !stream.messagesOut.isReady(window);
    while (deferredTurn && stream.hasDeferredReady(window) && room(limit) >= Chunk.MAX_BYTES) {
      stream.takeDeferred();
      fill(stream, stream.controlOut, limit);
    }
  }

  private void fill(Stream stream, Outbound lane, int limit) {
    while (lane.isReady(lane == stream.messagesOut ? path.messageWindow() : path.window.bytes())) {
      boolean repair = lane.hasRepairs();
      boolean paced = startsSlowly(stream.isHurried());
      Outbound.Sent sent =
          repair
              ? lane.nextRepair(room(limit))
              : lane.nextNew(room(limit), agenda.shortage() != Level.IDLE);
      if (sent == null) {
        return;
      }
      station.counters.add(Counter.RETRANSMISSIONS, repair ? 1 : 0);
      pack(stream, sent);
      if (sent.urgency.takesMessageLane() && paced) {
        path.slowStart.spend(agenda.nowUs(), sent.chunk.length(), path.peerShownRate());
      }
      redundancy.onSent(stream, lane, sent);
    }
  }

  private void fillWithCopies(Stream stream, int limit) {
    while (redundancy.takeCopy(stream, room(limit)) instanceof Outbound.Sent copy) {
      pack(stream, copy);
    }
  }

  /** It is also the beat (L6). */
  void sendAcknowledgement(@Nullable Session session, Stream stream) {
    acknowledgeAtUs = session == null ? NEVER : acknowledgeAtUs;
    if (session != null) {
      boolean withCopies = redundancy.joinsBarePacket(stream);
      begin(stream, false, false, !withCopies);
      if (withCopies) {
        fillWithCopies(stream, packetBytes(isCareful(stream)));
      }
      finish(session);
    }
  }

  /** RFC 9002's probe timeout: one chunk rides along, which saves a round trip if it was lost. */
  void sendProbe(Session session, Stream stream) {
    begin(stream, true, false, stream.inFlightBytes() == 0);
    Outbound.Sent oldest = stream.expressOut.oldestOpen();
    oldest = oldest != null ? oldest : stream.controlOut.oldestOpen();
    oldest = oldest != null ? oldest : stream.messagesOut.oldestOpen();
    if (oldest != null
        && agenda.nowUs() - oldest.sentUs > path.estimator().longRttUs()
        && oldest.chunk.length() <= room(Promised.LEAST_DATAGRAM_BYTES)
        && !watch.isSuspect()
        && (!path.isFar() || uplink.budget.allows())) {
      station.counters.count(Counter.RETRANSMISSIONS);
      pack(stream, oldest);
    }
    finish(session);
  }

  /** Tries a larger packet, if one is due. Returns its size, or 0. */
  int probeSize(Session session, Stream stream) {
    int bytes = path.mtu.probeBytes(agenda.nowUs(), path.estimator().longRttUs() + 2 * TICK_US);
    if (bytes > 0) {
      path.mtu.onProbeSent(agenda.nowUs());
      sendPadded(session, stream, bytes);
    }
    return bytes;
  }

  void sendPadded(Session session, Stream stream, int bytes) {
    begin(stream, true, true, false);
    out.raw(PADDING, 0, Math.max(0, bytes - Session.OVERHEAD_BYTES - out.size()));
    finish(session);
  }

  private void begin(Stream stream, boolean probe, boolean padded, boolean bare) {
    long nowUs = agenda.nowUs();
    int echo = path.stampToEcho(nowUs);
    long rate = path.isFar() ? (long) uplink.budget.controller.shownRate() : 0;
    long known = path.isFar() ? (long) uplink.budget.knownRate() : 0;
    Header.Means means =
        new Header.Means(agenda.level(), rate, uplink.gapUs(), known > rate ? known : 0);
    Header.Receipts receipts = stream.receipts();
    boolean brief = compression.isKnown(stream, receipts, means, nowUs, path.echoedUs()) && bare;
    int dwellMs = path.onLeaving(nowUs, station.effects.lagUs(nowUs));
    Header header =
        new Header(
            probe,
            padded,
            stream.epoch,
            Header.stampAt(nowUs),
            echo,
            echo == Header.NONE ? 0 : path.held(nowUs),
            dwellMs,
            sizeHeard,
            paddedHeard,
            watch.beatToTellUs(),
            brief ? new Header.Means(means.level(), 0, 0, 0) : means,
            brief ? null : receipts);
    header.write(out.clear());
    if (!bare
        && out.size() > Header.MAX_BARE_BYTES
        && packetUs == nowUs
        && acknowledgeAtUs == NEVER) {
      // They have just gone, and would leave no room for the longest chunk.
      header.withoutReceipts().write(out.clear());
      compression.forget();
    }
  }

  private int room(int limit) {
    return limit - Session.OVERHEAD_BYTES - out.size() - Chunk.MAX_OVERHEAD_BYTES;
  }

  private void pack(Stream stream, Outbound.Sent sent) {
    sent.chunk.write(out, stream.deliveredBefore(sent.chunk.lane()));
    sent.onSent(agenda.nowUs());
    packed.add(sent);
  }

  private void finish(Session session) {
    long nowUs = agenda.nowUs();
    boolean large = out.size() + Session.OVERHEAD_BYTES > Promised.LEAST_DATAGRAM_BYTES;
    boolean viewChange = false;
    for (Outbound.Sent sent : packed) {
      sent.inLargePacket = large;
      sent.firstInPacket = sent == packed.getFirst();
      viewChange |= sent.urgency.compareTo(Urgency.CONTROL) >= 0;
    }
    watch.onSent(acknowledging || !packed.isEmpty());
    acknowledging = false;
    if (!packed.isEmpty()) {
      watch.detector.onAsked(nowUs);
      chunksUs = nowUs;
      packed.clear();
    }
    station.counters.add(Counter.REKEY_PACKETS, viewChange ? 1 : 0);
    if (nowUs >= burstEndUs) {
      burstBytes = 0;
      burstEndUs = nowUs + Math.clamp(path.estimator().minRttUs(), 1, TICK_US);
    }
    burstBytes += out.size();
    station.load.onPacket(out.size() + Session.OVERHEAD_BYTES);
    packetUs = nowUs;
    acknowledgeAtUs = NEVER;
    sizeHeard = 0;
    path.onPacketSent();
    session.send(out.array(), out.size());
  }
}
