package harrow.node.clients;

import harrow.store.kept.Cursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One client, from {@link Switchboard#connect} to {@link Switchboard#disconnect}. */
public final class Session {
  final long id;
  final Pace pace = new Pace();
  final Positions positions = new Positions();
  final PageMeter pages = new PageMeter();

  /** Its way through each group's kept messages. */
  final Map<String, Inbox> inboxes = new HashMap<>();

  private final Map<String, Request.Join> consumers = new HashMap<>();
  private final Outlet outlet;
  private final Set<String> wantsKept = new HashSet<>();
  private final Set<String> hearsKept = new HashSet<>();

  /** The groups that it has joined, and those that it has left but of which something is kept. */
  private final Set<String> remembered = new HashSet<>();

  private boolean mayHaveLeft;
  private boolean connected = true;

  /** The weight of the outcomes that it is owed. */
  long owedBytes;

  /** The size of the sends that they are owed for. */
  long payloadBytes;

  /** While a request waits for the disk, the answer that it gets if the node stops first. */
  private @Nullable Notice unlessSaved;

  /** Its inquiries and watches that have yet to tell what the disk holds. */
  private final Set<PageFeed<?>> awaited = new HashSet<>();

  /** The group that it has last had the device leave. */
  String resigned = "";

  private final Set<String> deafTo = new HashSet<>(0);

  Session(long id, Outlet outlet) {
    this.id = id;
    this.outlet = outlet;
  }

  /** Whether some send of this client has had no outcome yet. */
  boolean awaitsOutcomes() {
    return owedBytes > 0;
  }

  /** Whether something that it has asked of the store is still being read. */
  public boolean awaitsAnswers() {
    return !awaited.isEmpty();
  }

  void setAwaited(PageFeed<?> feed, boolean isAwaited) {
    var _ = isAwaited ? awaited.add(feed) : awaited.remove(feed);
  }

  /**
   * Whether its revocation is being saved. Its later requests wait, so answers keep their order.
   */
  public boolean awaitsDisk() {
    return unlessSaved != null;
  }

  /** Returns where the answer goes. One that comes after {@link #giveUpOnDisk} is dropped. */
  Consumer<Notice> awaitDisk(Notice otherwise) {
    unlessSaved = otherwise;
    return this::answer;
  }

  void giveUpOnDisk() {
    if (unlessSaved != null) {
      answer(unlessSaved);
    }
  }

  private void answer(Notice answer) {
    if (awaitsDisk()) {
      unlessSaved = null;
      tell(answer);
    }
  }

  /** Whether any of its requests is still open. */
  public boolean isOwedAnAnswer() {
    return awaitsOutcomes() || awaitsAnswers() || awaitsDisk();
  }

  /** Whether it has named a consumer, and has yet to acknowledge something that it was told. */
  public boolean owesAcks() {
    return inboxes.values().stream().anyMatch(Inbox::awaitsAcks);
  }

  /** Whether the client is behind, and it may yet matter whose fault that is. */
  public boolean isOnTrial(long nowUs) {
    return pace.isLosingPatience(nowUs);
  }

  /** The node was away for that long, while the client took what it had been given. */
  public void excuse(long awayUs) {
    pace.excuse(awayUs);
  }

  /** The client has read on, although its machine is short of processor time (O12). */
  public void lead(long nowUs) {
    pace.lead(nowUs);
  }

  boolean isSated() {
    return pace.isSated(backlogBytes(), allowanceBytes());
  }

  /** Whether it is the node's own client for that purpose. */
  boolean sendsWills() {
    return outlet instanceof WillSender;
  }

  /** G17: whether a visit of this client's would be to hand over, or to make a leave known. */
  boolean isWindingUp(String group) {
    return outlet instanceof Carrier || resigned.equals(group);
  }

  boolean isConnected() {
    return connected;
  }

  void remember(String group) {
    remembered.add(group);
  }

  boolean remembers(String group) {
    return remembered.contains(group);
  }

  int rememberedGroups() {
    return remembered.size();
  }

  /** If it joins one of those again, it is told again what it has not acknowledged. */
  void forgetLeft(Predicate<String> hasLeft) {
    if (!mayHaveLeft) {
      return;
    }
    mayHaveLeft = false;
    for (String group : remembered.stream().filter(hasLeft).toList()) {
      if (!hearsKept(group)) {
        remembered.remove(group);
        wantsKept.remove(group);
        if (inboxes.remove(group) instanceof Inbox inbox) {
          inbox.end();
        }
      }
    }
  }

  /** Says whether its next membership of the group takes the kept messages from the disk. */
  void wantKept(String group, boolean wanted) {
    var _ = wanted ? wantsKept.add(group) : wantsKept.remove(group);
  }

  /**
   * Each join of a named consumer begins with all that it has not acknowledged. A client without a
   * name may acknowledge nothing, so it goes on from where it left.
   */
  void consume(Request.Join join) {
    String group = join.group();
    if (!join.consumer().isEmpty() || !consumerIn(group).isEmpty()) {
      consumers.put(group, join);
      if (inboxes.remove(group) instanceof Inbox earlier) {
        earlier.end();
      }
    } else if (inboxes.get(group) instanceof Inbox inbox) {
      inbox.onChanged();
    }
  }

  String consumerIn(String group) {
    return consumers.get(group) instanceof Request.Join join ? join.consumer() : "";
  }

  @Nullable Cursor resumedIn(String group) {
    return consumers.get(group) instanceof Request.Join join ? join.keptAfter() : null;
  }

  boolean hearsKept(String group) {
    return hearsKept.contains(group);
  }

  void tell(Notice notice) {
    if (notice instanceof Notice.View view && wantsKept.contains(view.view().group())) {
      hearsKept.add(view.view().group());
    } else if (notice instanceof Notice.Left left) {
      hearsKept.remove(left.group());
      mayHaveLeft = true;
    }
    if (connected
        && (deafTo.isEmpty()
            || !(notice instanceof Notice.Message(var message)
                && deafTo.contains(message.group())))) {
      outlet.tell(notice);
    }
  }

  /** G17: a visit that only winds a group up is told none of its messages. */
  void setDeaf(String group, boolean on) {
    if (on) {
      deafTo.add(group);
    } else {
      deafTo.remove(group);
    }
  }

  long backlogBytes() {
    return connected ? outlet.backlogBytes() : 0;
  }

  long allowanceBytes() {
    return outlet.allowanceBytes();
  }

  boolean hasRoom() {
    return !connected || outlet.hasRoom();
  }

  boolean canHold(Notice answer) {
    return outlet.canHold(answer.weight());
  }

  void disconnect() {
    connected = false;
    inboxes.values().forEach(Inbox::end);
  }

  boolean hasHungUp() {
    return outlet.hasHungUp();
  }
}
