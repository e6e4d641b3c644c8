package harrow.node.clients;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Event;
import harrow.protocol.kept.Cursor;
import harrow.protocol.kept.MessageId;
import harrow.protocol.store.PostReader;
import harrow.protocol.store.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a group's clients the kept messages that no client of this node has had (H6). */
final class Inbox extends PageFeed<PostReader.Page<Cursor>> {
  /** A client that is still attached after this long has read on, or it would have been put out. */
  private static final long TAKEN_US = 5 * SECOND;

  private @Nullable Cursor cursor;

  /** Those that were given the last page, until the disk has been told of it. */
  private List<Session> told = List.of();

  /**
   * Those that clients were given live while a page was being read. The store bounds how many it is
   * offered meanwhile.
   */
  private final Set<MessageId> heardMeanwhile = new HashSet<>();

  private long toldUs;
  private Event.@Nullable View readIn;

  Inbox(StoreDesk desk, String group) {
    super(desk, group);
  }

  void onHeardLive(MessageId id) {
    if (isReading()) {
      heardMeanwhile.add(id);
    }
  }

  /** During a change of view, a message of the old one may still be delivered live. */
  @Override
  List<Session> clients() {
    return desk.openView(group) == null ? List.of() : desk.switchboard.hearersOfKept(group);
  }

  @Override
  Function<Replica, PostReader.Page<Cursor>> nextPage(long maxBytes) {
    Cursor after = cursor;
    heardMeanwhile.clear();
    readIn = desk.openView(group);
    return replica -> replica.kept().reader().unread(after, maxBytes);
  }

  @Override
  long weigh(PostReader.Page<Cursor> page) {
    return Weights.of(page);
  }

  @Override
  boolean onPage(PostReader.Page<Cursor> page) {
    told = Objects.equals(readIn, desk.openView(group)) ? clients() : List.of();
    if (told.isEmpty()) {
      return true;
    }
    for (PostReader.Entry entry : page.entries()) {
      if (entry instanceof PostReader.Message message && heardMeanwhile.contains(message.id())) {
        continue;
      }
      Notice notice = new Notice.FromStore(group, new KeptNotice(null, new KeptNotice.Told(entry)));
      told.forEach(client -> client.tell(notice));
    }
    cursor = page.next();
    toldUs = desk.nowUs();
    return !page.last();
  }

  @Override
  void onFailure(String reason) {
    // GroupKept tells all clients alike.
  }

  /**
   * A page counts as read only once it has left the node, so a crash repeats it rather than lose
   * it.
   */
  @Override
  long advance(long nowUs) {
    if (!told.isEmpty() && cursor instanceof Cursor upTo) {
      List<Session> connected = told.stream().filter(Session::isConnected).toList();
      if (connected.isEmpty()) {
        cursor = null;
        onChanged();
      } else if (nowUs - toldUs >= TAKEN_US
          || connected.stream().anyMatch(client -> client.backlogBytes() == 0)) {
        desk.jobs.tell(group, replica -> replica.kept().reader().markRead(upTo));
      } else {
        return nowUs + Math.min(LOOK_US, nowUs - toldUs + 1);
      }
      told = List.of();
    }
    return super.advance(nowUs);
  }
}
