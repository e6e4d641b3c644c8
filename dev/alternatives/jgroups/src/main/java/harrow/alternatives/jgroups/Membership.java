package harrow.alternatives.jgroups;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jgroups.Address;
import org.jgroups.BytesMessage;
import org.jgroups.JChannel;
import org.jgroups.MergeView;
import org.jgroups.Message;
import org.jgroups.Receiver;
import org.jgroups.View;
import org.jgroups.protocols.Encrypt;
import org.jspecify.annotations.Nullable;

/**
 * One channel, from connect to close, told in the words of the client API. It adds no protocol:
 * views and messages are reported in the order in which JGroups hands them up.
 */
final class Membership implements Receiver {
  private final String group;
  private final JChannel channel;
  private final Directory directory;
  private final Events events;

  /** The client's refs, by the number that goes before the payload. */
  private final Map<Integer, String> open = new LinkedHashMap<>();

  private @Nullable View view;
  private @Nullable Address me;
  private String viewId = "";
  private long delivered;
  private int sent;
  private boolean over;

  Membership(String group, JChannel channel, Directory directory, Events events) {
    this.group = group;
    this.channel = channel;
    this.directory = directory;
    this.events = events;
  }

  void join() throws Exception {
    channel.setReceiver(this).connect(group);
  }

  /** Blocks while the sequencer changes. */
  void send(String ref, byte[] payload) throws Exception {
    ByteBuffer numbered = ByteBuffer.allocate(Integer.BYTES + payload.length);
    synchronized (this) {
      open.put(++sent, ref);
      numbered.putInt(sent).put(payload);
    }
    channel.send(new BytesMessage(null, numbered.array()));
  }

  void leave() {
    channel.close();
    synchronized (this) {
      over = true;
      open.values().forEach(ref -> events.unknown(group, ref));
      events.left(group);
    }
  }

  @Override
  public synchronized void viewAccepted(View next) {
    if (me == null) {
      me = channel.address();
    }
    if (over) {
      return;
    }
    List<Address> moved = view == null ? List.of(me) : movedWith(me, view, next);
    view = next;
    viewId = directory.member(next.getViewId().getCreator()) + "#" + next.getViewId().getId();
    delivered = 0;
    Encrypt<?> encryption = channel.stack().findProtocol(Encrypt.class);
    events.view(
        group,
        viewId,
        directory.member(me),
        names(next.getMembers()),
        names(moved),
        encryption.version());
  }

  @Override
  public synchronized void receive(Message message) {
    if (over) {
      return;
    }
    int start = message.getOffset();
    int number = ByteBuffer.wrap(message.getArray()).getInt(start);
    byte[] payload =
        Arrays.copyOfRange(message.getArray(), start + Integer.BYTES, start + message.getLength());
    // The checker gives an outsider's message no place, and would blame every later seq for it.
    long seq = view != null && view.containsMember(message.src()) ? ++delivered : 0;
    events.message(group, viewId, seq, directory.member(message.src()), payload);
    String ref = message.src().equals(me) ? open.remove(number) : null;
    if (ref != null) {
      // JGroups says only that the message came back, but any weaker outcome would have it resent.
      events.stable(group, ref, viewId, seq);
    }
  }

  /** JGroups has no transitional set. This is the best guess that its views allow. */
  static List<Address> movedWith(Address me, View from, View to) {
    List<View> parts = to instanceof MergeView merge ? merge.getSubgroups() : List.of(from);
    return to.getMembers().stream()
        .filter(from::containsMember)
        .filter(other ->
            other.equals(me)
                || parts.stream()
                    .filter(part -> part.containsMember(other))
                    .allMatch(part -> part.containsMember(me)))
        .toList();
  }

  private List<String> names(List<Address> members) {
    return members.stream().map(directory::member).toList();
  }
}
