package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Event;
import harrow.store.Had;
import harrow.store.Kept;
import harrow.store.RecentlyLive;
import harrow.store.kept.Cursor;
import harrow.store.kept.Digest;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Spans;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's kept messages, as the driving thread sees them. */
final class GroupKept {
  /** For all of a group's clients together. Beyond it, a request is rejected. */
  private static final int MAX_INQUIRIES = 4096;

  /** Overflow forgets the feed that was heard of first. */
  private static final int MAX_LIVE_FEEDS = 4096;

  private record Asker(Session session, String ref) {}

  final KeptSends sends;
  private final StoreDesk desk;
  private final String group;
  private final Acknowledgements acknowledgements;
  private final Unstored unstored;
  private final Carrier carrier;
  private final Map<Asker, Inquiry<?>> inquiries = new LinkedHashMap<>();
  private final SequencedMap<Digest, Spans> delivered = new LinkedHashMap<>();

  private Belonging belonging = Belonging.UNKNOWN;
  private RecentlyLive.@Nullable Place reached;
  private boolean missedLive;

  /** The clients that know of the present failure. */
  private final Set<Session> warned = new HashSet<>();

  private boolean wasAsked;

  GroupKept(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
    sends = new KeptSends(desk, group, this);
    acknowledgements = new Acknowledgements(desk, group);
    unstored = new Unstored(desk, group, this::tellFollowers);
    carrier = new Carrier(desk, group);
  }

  /** Tells the store if that has changed, ahead of whatever it is asked next. */
  @SuppressWarnings("ReferenceEquality") // It can be long, and is replaced when it changes.
  Belonging followBelonging() {
    Belonging latest = desk.belonging(group);
    if (latest != belonging && latest != Belonging.UNKNOWN) {
      belonging = latest;
      desk.jobs.tell(group, replica -> replica.kept().onBelonging(latest));
    }
    return belonging;
  }

  boolean wasAsked() {
    return wasAsked;
  }

  void inquire(Inquiry<?> inquiry) {
    Session session = inquiry.session;
    String ref = inquiry.ref;
    wasAsked = true;
    if (inquiries.remove(new Asker(session, ref)) instanceof Inquiry<?> earlier) {
      earlier.end();
    }
    if (inquiries.size() >= MAX_INQUIRIES) {
      session.tell(new Notice.Rejected("too many requests for kept messages are open", group, ref));
      return;
    }
    inquiries.put(new Asker(session, ref), inquiry);
    inquiry.setOwed(true);
    if (desk.isDiskOverdue()) {
      inquiry.onFailure(desk.whyOverdue());
    }
  }

  void cancel(Session session, String ref) {
    if (inquiries.remove(new Asker(session, ref)) instanceof Inquiry<?> inquiry) {
      inquiry.end();
    } else {
      sends.abandon(session, ref);
    }
  }

  void acknowledge(Session session, KeptRequest.Ack ack) {
    wasAsked = true;
    String consumer = ack.consumer() != null ? ack.consumer() : session.consumerIn(group);
    Had had = acknowledgements.of(consumer);
    if (ack.gap() instanceof Cursor gap) {
      had.addGap(gap);
    }
    if (ack.id() instanceof MessageId id) {
      if (consumer.equals(session.consumerIn(group))
          && session.inboxes.get(group) instanceof Inbox own) {
        own.onAcknowledged(id);
      }
      if (session.inboxes.get(group) instanceof Inbox inbox
          && inbox.takeUnchecked(id) instanceof Digest mark) {
        had.addMark(mark);
      } else {
        had.add(id);
      }
    }
  }

  private void tellFollowers(KeptNotice.News news) {
    inquiries.values().stream()
        .filter(Inquiry.Follow.class::isInstance)
        .forEach(follower -> follower.tell(news));
  }

  private List<Inbox> inboxes(Predicate<Session> wanted) {
    return desk.switchboard.hearersOfKept(group).stream()
        .filter(wanted)
        .map(this::inboxOf)
        .toList();
  }

  private Inbox inboxOf(Session client) {
    String consumer = client.consumerIn(group);
    return client.inboxes.computeIfAbsent(
        group, _ -> new Inbox(desk, group, client, acknowledgements.unsaved(consumer)));
  }

  /** Returns the message as clients are to hear it, or throws {@link MalformedException}. */
  Event.Message onLive(Event.Message message, Predicate<Credential> isRevoked) {
    LivePost live = LivePost.of(message.payload());
    require(live.header().kind() != FeedHeader.Kind.FILE, "not a message");
    RecentlyLive.Place place = RecentlyLive.Place.of(message);
    reached = place;
    MessageId id = live.id(nameOf(message.from()));
    // A client without room is put out instead of being told.
    List<Inbox> hearers = inboxes(Session::hasRoom);
    if (!inquiries.isEmpty()) {
      unstored.onLive(id);
    }
    if (!(followBelonging().credentialOf(id.author()) instanceof Credential author)) {
      hearers.forEach(inbox -> inbox.onUncheckedLive(id, live.post()));
      miss();
      return message;
    }
    Digest feed = live.header().id(group, author);
    require(
        sends.isOwn(id, message.payload()) || live.post().isSignedBy(author, feed),
        "not its sender's");
    long nowUs = desk.nowUs();
    if (!desk.jobs.offer(
        group,
        512 + message.payload().bytes().length,
        replica -> {
          if (replica
              .kept()
              .live()
              .onLive(author, live, place, message.oldestMs(nowUs / MS) * MS)) {
            message
                .dateMs()
                .ifPresent(dateMs -> replica.kept().live().backdate(id, nowUs - dateMs * MS));
          }
        })) {
      miss();
    }
    hearers.forEach(inbox -> inbox.onLive(id, live.post()));
    // Another member could send it again under its author's name, and only the first copy is news.
    boolean proved = isFirstCopy(feed, live.post().seq()) && !isRevoked.test(author);
    return new Event.Message(
        group,
        message.view(),
        message.seq(),
        message.from(),
        proved || message.proved(),
        message.payload(),
        message.dateMs(),
        message.sureDateMs(),
        message.earliestDateMs());
  }

  private boolean isFirstCopy(Digest feed, long seq) {
    Spans seen = delivered.computeIfAbsent(feed, _ -> new Spans());
    if (delivered.size() > MAX_LIVE_FEEDS) {
      delivered.pollFirstEntry();
    }
    boolean first = !seen.contains(seq);
    seen.add(seq);
    return first;
  }

  private void miss() {
    missedLive = true;
    desk.wake();
  }

  /** A disk that failed as the node began to stop may work by now. */
  void onLeft() {
    acknowledgements.queueAll();
  }

  void onChanged() {
    inquiries.values().forEach(Inquiry::onChanged);
    unstored.onChanged();
    inboxes(_ -> true).forEach(Inbox::onChanged);
    warnClients();
  }

  void onDiskOverdue() {
    inquiries.values().forEach(inquiry -> inquiry.onFailure(desk.whyOverdue()));
    onChanged();
  }

  void giveUp() {
    inquiries.values().forEach(Inquiry::onStopped);
  }

  private void warnClients() {
    if (!(desk.outputs.failureOf(group) instanceof String reason)) {
      warned.clear();
      return;
    }
    boolean isInUse = !delivered.isEmpty() || desk.outputs.summary(group).messages() > 0;
    warned.removeIf(client -> !client.hearsKept(group));
    for (Session client : desk.switchboard.hearersOfKept(group)) {
      if ((isInUse || !client.consumerIn(group).isEmpty()) && warned.add(client)) {
        client.tell(
            new Notice.FromStore(group, new KeptNotice(null, new KeptNotice.Failed(reason))));
      }
    }
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowUs) {
    if (missedLive && desk.jobs.isKeepingUp(group)) {
      reportMissed();
    }
    Kept.Summary summary = desk.outputs.summary(group);
    long nextUs =
        Math.min(
            sends.dueUs(nowUs),
            carrier.advance(
                nowUs, summary.soleHolder() || summary.soleWitness(), desk.tenure(group) != null));
    nextUs = Math.min(nextUs, acknowledgements.advance(nowUs));
    for (Inbox inbox :
        inboxes(client -> summary.hasUnread() || !client.consumerIn(group).isEmpty())) {
      nextUs = Math.min(nextUs, inbox.advance(nowUs));
    }
    warnClients();
    unstored.advance();
    inquiries.values().removeIf(Inquiry::isOver);
    for (Inquiry<?> inquiry : inquiries.values()) {
      nextUs = Math.min(nextUs, inquiry.advance(nowUs));
    }
    return nextUs;
  }

  /** It must come before any piece of the exchange, which may bring those very messages. */
  void reportMissed() {
    if (missedLive && reached instanceof RecentlyLive.Place last) {
      missedLive = !desk.jobs.offer(group, 0, replica -> replica.kept().live().onMissed(last));
    }
  }

  boolean isIdle() {
    return !missedLive
        && acknowledgements.isIdle()
        && inquiries.isEmpty()
        && sends.isIdle()
        && carrier.isIdle();
  }

  static String nameOf(String member) {
    return member.substring(0, member.lastIndexOf('/'));
  }
}
