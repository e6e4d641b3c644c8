package harrow.node.clients;

import harrow.node.clients.Notice.Gap;
import harrow.protocol.api.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Works out when a receiver may have missed messages.
 *
 * <p>Within a view nothing is missed, and members that move together from one view to the next have
 * delivered the same (V9). So a message can pass a client by in only three ways: it is sent by a
 * device that has gone on without this one, or by one that has since been in another view, or while
 * the client was not attached. The protocol says which leavers and joiners prove otherwise (V10,
 * V24, V25).
 */
final class Gaps {
  private Gaps() {}

  /** The gaps for a client that has heard both views. */
  static List<Gap> between(Event.View old, Event.View next) {
    List<String> lost = devices(without(goneMembers(old, next), next.left()));
    List<String> returned = devices(without(newcomers(next), next.joined()));
    return Stream.of(gap(next, Gap.Reason.SPLIT, lost), gap(next, Gap.Reason.MERGE, returned))
        .filter(gap -> !gap.devices().isEmpty())
        .toList();
  }

  /** The gap for a client that had heard the group so far, and now goes on from that number. */
  static Optional<Gap> since(Position heard, Event.View view, long nextSeq) {
    return heard.equals(new Position(view.view(), nextSeq - 1))
        ? Optional.empty()
        : Optional.of(gap(view, Gap.Reason.REJOIN, List.of()));
  }

  /** The gap for devices that are away, though the client has had none for their going. */
  static Gap ofAbsent(Event.View view, List<String> devices) {
    return gap(view, Gap.Reason.SPLIT, devices);
  }

  static List<String> gone(Event.View old, Event.View next) {
    return devices(goneMembers(old, next));
  }

  /** The movers are in both views, so taking them out first leaves only what has changed. */
  private static List<String> goneMembers(Event.View old, Event.View next) {
    return without(without(old.members(), next.movedWith()), newcomers(next));
  }

  private static List<String> newcomers(Event.View view) {
    return without(view.members(), view.movedWith());
  }

  private static Gap gap(Event.View view, Gap.Reason reason, List<String> devices) {
    return new Gap(view.group(), view.view(), reason, devices);
  }

  /** Views list their members in one order, so one pass mostly does it, without a set. */
  private static List<String> without(List<String> members, List<String> others) {
    List<String> rest = new ArrayList<>();
    int matched = 0;
    for (String member : members) {
      if (matched < others.size() && member.equals(others.get(matched))) {
        matched++;
      } else {
        rest.add(member);
      }
    }
    if (matched < others.size() && !rest.isEmpty()) {
      rest.removeAll(new HashSet<>(others.subList(matched, others.size())));
    }
    return rest;
  }

  private static List<String> devices(List<String> members) {
    return members.stream()
        .map(member -> member.substring(0, member.lastIndexOf('/')))
        .sorted()
        .toList();
  }
}
