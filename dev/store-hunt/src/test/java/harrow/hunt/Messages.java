package harrow.hunt;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.hunt.History.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What a history shows of each kept message: whom it is for, and who has held it. */
final class Messages {
  /** One kept send. */
  final class Message {
    final Entry<Fact.Keep> asked;

    /** Null if its sender never heard so. */
    Entry<Fact.Saved> saved;

    /** The devices that it is surely for. There may be others. */
    final Set<String> recipients = new TreeSet<>();

    /** Those of them that its author is sure to have known of. */
    final Set<String> listed = new TreeSet<>();

    /** The devices whose consumers were told of it. */
    final Set<String> consumers = new TreeSet<>();

    /** Each shows it on that device's disk. */
    final List<Entry<?>> sightings = new ArrayList<>();

    private Message(Entry<Fact.Keep> asked) {
      this.asked = asked;
    }

    String label() {
      return asked.fact().label();
    }

    String author() {
      return asked.device();
    }

    boolean mayHaveExpired(Entry<?> at) {
      return at.atUs() >= asked.atUs() + asked.fact().keepS() * SECOND;
    }

    /** Its author's later sends with its key, saved or not. */
    List<Message> replacements() {
      String key = asked.fact().key();
      return key.isEmpty()
          ? List.of()
          : all().stream()
              .filter(it -> asked.isBefore(it.asked) && it.author().equals(author()))
              .filter(it -> it.asked.fact().key().equals(key) && !refused.contains(it.label()))
              .toList();
    }

    /** Whether a disk that had it must still have it then. */
    boolean isCurrent(Entry<?> at) {
      return !mayHaveExpired(at) && replacements().stream().noneMatch(it -> it.asked.isBefore(at));
    }

    /** Whether that device had it by one time, and had lost no data by another. */
    boolean wasWith(String device, Entry<?> by, Entry<?> until) {
      return sightings.stream()
          .anyMatch(
              it -> it.device().equals(device) && !by.isBefore(it) && history.lasts(it, until));
    }

    boolean isOwedTo(String device) {
      return recipients.contains(device) && inService.contains(device) && isWithinReach();
    }

    boolean mayBeLost() {
      return !history.lasts(asked, history.end()) && !isWithinReach();
    }

    private boolean isWithinReach() {
      return !history.isVoid(asked)
          && (inService.stream().anyMatch(it -> wasWith(it, history.end(), history.end()))
              || isHandedOver());
    }

    /** An author without programs goes back into the group until another disk has its message. */
    private boolean isHandedOver() {
      Entry<?> end = history.end();
      return saved != null
          && !history.diskFails(author(), end)
          && history.devices().stream()
              .allMatch(it ->
                  (it.equals(author()) || inService.contains(it))
                      && !history.happened(Fact.Change.DATA_LOST, it, asked, end));
    }

    @Override
    public String toString() {
      return asked.toString().strip();
    }
  }

  private final History history;
  private final List<String> inService;
  private final Map<String, Message> byLabel = new LinkedHashMap<>();
  private final Set<String> refused;
  private final Map<Entry<Fact.View>, List<String>> devicesOf = new IdentityHashMap<>();

  Messages(History history) {
    this.history = history;
    inService = history.inService();
    refused = history.refused();
    history.all(Fact.Keep.class).forEach(it -> byLabel.put(it.fact().label(), new Message(it)));
    for (var saved : history.all(Fact.Saved.class)) {
      Message message = get(saved.fact().label());
      message.saved = saved;
      message.sightings.add(saved);
    }
    for (var told : history.all(Fact.Told.class)) {
      if (told.fact().reader() == Fact.Reader.FOLLOWER) {
        get(told.fact().label()).sightings.add(told);
      } else {
        get(told.fact().label()).consumers.add(told.device());
      }
    }
    all().forEach(this::address);
  }

  Message get(String label) {
    return byLabel.get(label);
  }

  Collection<Message> all() {
    return byLabel.values();
  }

  /** A name that was issued again counts only if the new device was in that view itself. */
  private List<String> presentDevicesIn(Entry<Fact.View> view) {
    List<String> witnesses =
        history.all(Fact.View.class).stream()
            .filter(it -> it.fact().id().equals(view.fact().id()) && !history.isVoid(it))
            .map(Entry::device)
            .toList();
    return view.fact().devices().stream()
        .filter(it ->
            witnesses.contains(it) || !history.happened(Fact.Change.REVOKED, it, history.end()))
        .toList();
  }

  /** A node knows that a device belongs once it has shared a view with it. */
  private void address(Message message) {
    Entry<?> saved = message.saved == null ? history.end() : message.saved;
    for (var view : history.all(Fact.View.class)) {
      if (view.device().equals(message.author())
          && view.isBefore(message.asked)
          && history.lasts(view, saved)) {
        message.recipients.addAll(devicesOf.computeIfAbsent(view, this::presentDevicesIn));
      }
    }
    message.listed.addAll(message.recipients);
    // A replacement may be given the lost device's by a holder that has yet to hear of the
    // revocation.
    message.sightings.stream()
        .filter(it ->
            it.device().equals(message.author())
                ? !history.isVoid(it)
                : !mayBeForLostDevice(message, it.device()))
        .forEach(it -> message.recipients.add(it.device()));
    message.recipients.removeIf(it -> history.happened(Fact.Change.VISITS, it, history.end()));
  }

  private boolean mayBeForLostDevice(Message message, String name) {
    return history.all(Fact.Change.class).stream()
        .filter(it -> it.fact() == Fact.Change.REVOKED && it.device().equals(name))
        .anyMatch(it ->
            !hadHeard(
                message, history.entries().get(Math.min(it.number() + 1, history.end().number()))));
  }

  /**
   * Whether its author had shared a view, since then, with the node that announced a revocation.
   */
  private boolean hadHeard(Message message, Entry<?> announced) {
    return announced.fact() == Fact.Change.ANNOUNCES
        && history.all(Fact.View.class).stream()
            .filter(it ->
                it.device().equals(message.author())
                    && announced.isBefore(it)
                    && it.isBefore(message.asked))
            .anyMatch(it ->
                it.fact().devices().contains(announced.device())
                    && history.lasts(announced, it)
                    && history.lasts(it, message.asked));
  }
}
