package harrow.protocol.network;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Checks what the nodes of one network tell their clients against the promises that no fault may
 * break: one key, one order, true outcomes, and no send in a view that has ended. It keeps hashes,
 * since some tests fill a node's heap.
 */
public final class Safety {
  /** It is no {@link AssertionError}, so that an open bug's mark never excuses it. */
  public static final class Violation extends Error {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  private record Name(String group, String view) {}

  private record Delivery(long seq, int sender, int payload) {}

  /** What is known of one view from all its members. */
  private static final class History {
    final Name name;
    final String keyId;
    final int members;
    final int size;
    final List<Delivery> order = new ArrayList<>();
    final Map<String, Member> installed = new HashMap<>();
    final Map<Name, Integer> deliveredBefore = new HashMap<>();
    final BitSet answered = new BitSet();

    History(Name name, Event.View view) {
      this.name = name;
      keyId = view.keyId();
      members = view.members().hashCode();
      size = view.members().size();
    }
  }

  /** One member's part in one view. */
  private static final class Member {
    final String label;
    final History history;
    int delivered;

    /** How many messages the outcomes so far have said that it will deliver. */
    int owed;

    /** Once the view has ended, only the sends that were open then can have gone out in it. */
    int outcomesLeft = Integer.MAX_VALUE;

    boolean hasMovedOn;

    Member(String label, History history) {
      this.label = label;
      this.history = history;
    }

    void require(boolean holds, String otherwise) {
      if (!holds) {
        throw new Violation(otherwise + ": " + label + " in " + history.name);
      }
    }

    void checkDebt() {
      require(!hasMovedOn || delivered >= owed, "an outcome vouched for one that never delivered");
    }
  }

  private final Map<Name, History> views = new HashMap<>();
  private final Map<String, Name> keys = new HashMap<>();
  private boolean keysOnly;

  /** For a test in which a member shows others different orders, which nothing can prevent. */
  public void checkOnlyKeys() {
    keysOnly = true;
  }

  /**
   * Returns what is to be given every event of one run of one node.
   *
   * @param openSends how many sends it has sealed in a group's view that have no outcome yet
   */
  public Consumer<Event> watch(ToIntFunction<String> openSends) {
    return new Run(openSends);
  }

  private final class Run implements Consumer<Event> {
    private final Map<String, Member> current = new HashMap<>();
    private final Map<Name, Member> ever = new HashMap<>();
    private final ToIntFunction<String> openSends;

    Run(ToIntFunction<String> openSends) {
      this.openSends = openSends;
    }

    @Override
    public void accept(Event event) {
      if (event instanceof Event.Outcome outcome) {
        count(outcome);
      }
      switch (event) {
        case Event.Rekeying _ when current.get(event.group()) instanceof Member me ->
            me.outcomesLeft = Math.min(me.outcomesLeft, openSends.applyAsInt(event.group()));
        case Event.View view -> install(view);
        case Event.Message _, Event.Outcome _ when keysOnly -> {}
        case Event.Message message -> deliver(message);
        case Event.Outcome outcome when outcome.result() instanceof Result.Stable stable ->
            vouch(new Name(event.group(), stable.view()), stable.seq(), List.of());
        case Event.Outcome outcome when outcome.result() instanceof Result.Partial partial ->
            vouch(new Name(event.group(), partial.view()), partial.seq(), partial.missing());
        case Event.Left _ -> current.remove(event.group());
        default -> {}
      }
    }

    private void count(Event.Outcome outcome) {
      String view =
          switch (outcome.result()) {
            case Result.Stable stable -> stable.view();
            case Result.Partial partial -> partial.view();
            case Result.Unknown unknown -> unknown.view();
            case Result.Refused _ -> "";
          };
      if (ever.get(new Name(outcome.group(), view)) instanceof Member me) {
        me.require(--me.outcomesLeft >= 0, "a send went out in a view that had ended");
      }
    }

    private void install(Event.View view) {
      Name name = new Name(view.group(), view.view());
      History history = views.computeIfAbsent(name, _ -> new History(name, view));
      Member me = new Member(view.me(), history);
      me.require(history.keyId.equals(view.keyId()), "two keys for one view");
      me.require(history.members == view.members().hashCode(), "two lists of members");
      me.require(keys.computeIfAbsent(view.keyId(), _ -> name).equals(name), "a key used again");
      me.require(view.members().contains(me.label), "a view without its own member");
      me.require(history.installed.put(me.label, me) == null, "a view installed twice");
      ever.put(name, me);
      Member before = current.put(view.group(), me);
      if (before != null) {
        int agreed = before.history.deliveredBefore.computeIfAbsent(name, _ -> before.delivered);
        before.require(before.delivered == agreed, "moved together, and delivered differently");
        before.hasMovedOn = true;
        before.checkDebt();
      }
    }

    private void deliver(Event.Message message) {
      Member me = memberOf(new Name(message.group(), message.view()));
      me.require(me.equals(current.get(message.group())), "a delivery outside its view");
      List<Delivery> order = me.history.order;
      Delivery delivery =
          new Delivery(
              message.seq(), message.from().hashCode(), Arrays.hashCode(message.payload().bytes()));
      if (me.delivered == order.size()) {
        me.require(order.isEmpty() || order.getLast().seq < delivery.seq, "a number used again");
        order.add(delivery);
      }
      me.require(order.get(me.delivered++).equals(delivery), "two orders");
    }

    private void vouch(Name name, long seq, List<String> missing) {
      Member me = memberOf(name);
      History history = me.history;
      int place =
          Collections.binarySearch(
              history.order, new Delivery(seq, 0, 0), Comparator.comparingLong(Delivery::seq));
      me.require(
          place >= 0 && history.order.get(place).sender == me.label.hashCode(),
          "an outcome for what the sender did not say");
      me.require(!history.answered.get(place), "two outcomes for one message");
      history.answered.set(place);
      int vouchedFor = 0;
      for (Member member : history.installed.values()) {
        if (!missing.contains(member.label)) {
          vouchedFor++;
          member.owed = Math.max(member.owed, place + 1);
          member.checkDebt();
        }
      }
      me.require(
          vouchedFor == history.size - missing.size(),
          "an outcome vouched for one that never had the view");
    }

    private Member memberOf(Name name) {
      Member me = ever.get(name);
      if (me == null) {
        throw new Violation("an event of a view that the node never installed: " + name);
      }
      return me;
    }
  }
}
