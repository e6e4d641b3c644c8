package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Counter;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records each device that takes part in the tree and does not come into a view, and warns of one
 * that keeps doing so (V13). They can hold the group up, and an operator must know whom to revoke.
 * No decision may rest on this: a joiner that somebody else keeps out looks the same.
 */
final class Unlisted {
  /** The time that a heal may take. */
  private static final long JOIN_US = 10 * SECOND;

  /** Five marks span twice the time that a heal may take, and more than two failed attempts. */
  private static final int MARKS_TO_NAME = 5;

  private static final long MARK_GAP_US = 5 * SECOND;

  /** A name is shown for this long after its last mark, and announced no more often. */
  private static final long SHOWN_US = 600 * SECOND;

  /** Overflow forgets the one marked longest ago, unless it is still about: then the newcomer. */
  private static final int MAX_DEVICES = 64;

  private record Device(String name, int generation) {}

  private record Family(long view, int childChanges, BitSet departed) {}

  private static final class Marks {
    int count;
    long latestRun;
    long latestUs = LONG_AGO;
    long announcedUs = LONG_AGO;

    /** When it first took part since it was last recorded. */
    long joiningSinceUs = NEVER;
  }

  private final Station station;
  private final String group;
  private final Tree tree;
  private final Views views;
  private final Farewells farewells;

  /** In the order of their latest marks. Time clears none, or a slow attack would go unseen. */
  private final LinkedHashMap<Device, Marks> devices = new LinkedHashMap<>();

  /** How things stood when every child was last found to be a member. */
  private @Nullable Family allMembers;

  Unlisted(Station station, String group, Tree tree, Views views, Farewells farewells) {
    this.station = station;
    this.group = group;
    this.tree = tree;
    this.views = views;
    this.farewells = farewells;
  }

  /** These frames can do harm though their sender is no neighbour by the next poll. */
  void onFrame(Channel from, Frame.ForGroup frame) {
    boolean parental = tree.isParent(from) && !(frame instanceof Absent);
    boolean invites = frame instanceof Hello hello && hello.invites();
    // It may hang from a member that it has not told, and which takes it for one of the view.
    boolean stays =
        (frame instanceof Report || frame instanceof Answer)
            && farewells.unanswered().contains(from);
    if (parental || frame instanceof Attach || frame instanceof Call || invites || stays) {
      mark(from);
    }
  }

  /** A parent on trial that gets rid of us in this way would be tried again and again. */
  void onReset(Channel link) {
    if (tree.isParent(link)) {
      mark(link);
    }
  }

  void poll() {
    Tree.Edge parent = tree.parent();
    if (parent != null && !parent.isOnTrial(station.nowUs())) {
      mark(parent.link);
    }
    markChildren();
    devices.forEach(this::recordIfOverdue);
  }

  private void markChildren() {
    Family now = new Family(views.id(), tree.childChanges(), views.departed());
    if (!now.equals(allMembers)) {
      tree.children().forEach(child -> mark(child.link));
      allMembers = devices.isEmpty() ? now : null;
    }
  }

  private void recordIfOverdue(Device device, Marks marks) {
    if (station.agenda.due(marks.joiningSinceUs + JOIN_US)) {
      record(device, marks);
    }
  }

  /** This member is leaving, and will not see whether the others get in. */
  void close() {
    devices.forEach(this::record);
  }

  private void record(Device device, Marks marks) {
    if (marks.joiningSinceUs != NEVER) {
      marks.joiningSinceUs = NEVER;
      station.counters.count(Counter.JOINS_UNFINISHED);
      station.effects.unfinishedJoin(group, device.name);
    }
  }

  void onInstalled(Roster roster) {
    devices.entrySet().removeIf(entry -> settle(roster, entry.getKey(), entry.getValue()));
  }

  /** Whether the device is listed. If it is as another run than we dealt with, that is recorded. */
  private boolean settle(Roster roster, Device device, Marks marks) {
    int place = roster.indexOf(device.name);
    if (place < 0 || roster.get(place).generation() != device.generation) {
      return false;
    }
    if (roster.get(place).origin().run() != marks.latestRun) {
      record(device, marks);
    }
    return true;
  }

  List<String> names() {
    return devices.keySet().stream()
        .filter(this::isShown)
        .map(Device::name)
        .distinct()
        .sorted()
        .toList();
  }

  private boolean isShown(Device device) {
    Marks marks = devices.get(device);
    return marks != null
        && marks.count == MARKS_TO_NAME
        && station.nowUs() - marks.latestUs < SHOWN_US
        && !station.revocations.covers(device.name, device.generation);
  }

  private void mark(Channel link) {
    Credential proved = link.credential();
    if (proved == null || isMember(link)) {
      return;
    }
    Device device = new Device(proved.name(), proved.generation());
    Marks marks = marksOf(device);
    if (marks == null) {
      return;
    }
    long nowUs = station.nowUs();
    marks.latestRun = link.run();
    marks.joiningSinceUs = Math.min(marks.joiningSinceUs, nowUs);
    if (nowUs - marks.latestUs < MARK_GAP_US) {
      return;
    }
    marks.count = Math.min(marks.count + 1, MARKS_TO_NAME);
    marks.latestUs = nowUs;
    devices.putLast(device, marks);
    if (isShown(device) && nowUs - marks.announcedUs >= SHOWN_US) {
      marks.announcedUs = nowUs;
      station.effects.unlisted(group, device.name);
    }
  }

  /** One that has left is none, though it may keep the next view from ever being installed. */
  private boolean isMember(Channel link) {
    View view = views.current();
    int place = view == null ? -1 : view.placeOf(link);
    return place >= 0 && !views.departed().get(place);
  }

  private @Nullable Marks marksOf(Device device) {
    if (devices.size() == MAX_DEVICES && !devices.containsKey(device)) {
      if (station.nowUs() - devices.firstEntry().getValue().latestUs < 2 * MARK_GAP_US) {
        return null;
      }
      Map.Entry<Device, Marks> oldest = devices.pollFirstEntry();
      record(oldest.getKey(), oldest.getValue());
    }
    return devices.computeIfAbsent(device, _ -> new Marks());
  }
}
