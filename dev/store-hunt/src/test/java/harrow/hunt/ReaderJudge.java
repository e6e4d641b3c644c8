package harrow.hunt;

import static harrow.hunt.Finding.Rule.FALSE_GAP;
import static harrow.hunt.Finding.Rule.LEAKED;
import static harrow.hunt.Finding.Rule.NO_GAP;
import static harrow.hunt.Finding.Rule.NO_MESSAGE;
import static harrow.hunt.Finding.Rule.OUT_OF_ORDER;
import static harrow.hunt.Finding.Rule.SILENT_SKIP;
import static harrow.hunt.Finding.Rule.TOLD_TWICE;
import static harrow.hunt.Finding.Rule.UNDATED_GAP;
import static harrow.hunt.Finding.Rule.WRONG_ANSWER;

import harrow.hunt.Fact.Change;
import harrow.hunt.Fact.Reader;
import harrow.hunt.History.Entry;
import harrow.hunt.Messages.Message;
import harrow.protocol.api.Result;
import harrow.store.GapReason;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Judges what consumers and followers are told: all that is owed, once, in order, or a true gap.
 */
record ReaderJudge(History history, Messages messages, List<Finding> findings) {
  /**
   * The newest message of each author that a reader was told in each of its views and connections.
   * What excuses one of those need not excuse the others.
   */
  private static final class Overtakers {
    private final Map<String, Map<Integer, Message>> byAuthor = new HashMap<>();
    private int changes;

    void onChange() {
      changes++;
    }

    void add(Message message) {
      byAuthor
          .computeIfAbsent(message.author(), _ -> new TreeMap<>())
          .merge(changes, message, ReaderJudge::later);
    }

    List<Message> of(Message message) {
      return byAuthor.getOrDefault(message.author(), Map.of()).values().stream()
          .filter(later -> precedes(message, later))
          .distinct()
          .toList();
    }
  }

  void judge() {
    history.all(Fact.Outcome.class).forEach(this::judgeVisitors);
    for (String device : history.devices()) {
      for (Reader reader : Reader.values()) {
        judge(device, reader);
      }
    }
  }

  private void judge(String device, Reader reader) {
    Map<String, Entry<?>> told = new HashMap<>();
    Map<String, Entry<?>> had = reader == Reader.FOLLOWER ? told : new HashMap<>();
    Map<String, Entry<?>> gaps = new HashMap<>();
    Overtakers overtakers = new Overtakers();
    Omissions omissions = new Omissions(history);
    for (Entry<?> entry : history.entries()) {
      if (!entry.device().equals(device)) {
        continue;
      }
      switch (entry.fact()) {
        case Fact.Acknowledged it when reader == Reader.CONSUMER -> had.put(it.label(), entry);
        case Fact.Told it when it.reader() == reader -> {
          Message message = messages.get(it.label());
          judgeRight(entry, it.id(), message);
          Entry<?> before = told.get(it.label());
          if (before != null && isRepeat(before, had.get(it.label()), entry)) {
            findings.add(TOLD_TWICE.of("%s, and before %s", entry, before));
          }
          if (reader == Reader.FOLLOWER && before == null) {
            overtakers.of(message).stream()
                .map(later -> told.get(later.label()))
                .filter(overtaker -> !wasGivenUp(message, overtaker))
                .forEach(overtaker -> judgeOvertaken(message, overtaker, entry));
          }
          overtakers.add(message);
          told.put(it.label(), entry);
        }
        case Fact.View _, Fact.Following _ -> overtakers.onChange();
        case Fact.Gap it when it.reader() == reader -> {
          for (String author : it.authors()) {
            if (isFinal(it.reason())) {
              gaps.put(author, entry);
            }
            judgeGap(entry, it.reason(), author, had, omissions);
          }
        }
        default -> {}
      }
    }
    for (Message message : messages.all()) {
      if (!told.containsKey(message.label()) && message.isOwedTo(device)) {
        judgeUntold(message, device + "'s " + reader, gaps.get(message.author()));
      }
    }
  }

  /** A visitor is owed nothing later, but has the live copy of what is stable in its view. */
  private void judgeVisitors(Entry<Fact.Outcome> outcome) {
    if (!(outcome.fact().result() instanceof Result.Stable stable)
        || !(messages.get(outcome.fact().label()) instanceof Message message)) {
      return;
    }
    for (var view : history.all(Fact.View.class)) {
      if (stable.view().startsWith(view.fact().id())
          && view.isBefore(message.asked)
          && history.happened(Change.VISITS, view.device(), view)
          && !message.consumers.contains(view.device())
          && message.isCurrent(outcome)
          && history.isOpen(view.client(), outcome)) {
        findings.add(NO_MESSAGE.of("the visitor %s lacks %s", view.device(), message));
      }
    }
  }

  private void judgeRight(Entry<?> told, String id, Message message) {
    if (message.saved == null) {
      return;
    }
    if (!message.saved.fact().id().equals(id)) {
      findings.add(WRONG_ANSWER.of("%s has another id than %s", told, message.saved));
    }
    if (!history.happened(Change.STARTED, told.device(), message.saved)) {
      findings.add(LEAKED.of("%s, which is older than that device", told));
    }
  }

  private boolean isRepeat(Entry<?> before, Entry<?> had, Entry<?> again) {
    return (before.client() == again.client() && history.lasts(before, again))
        || isRemembered(had, again);
  }

  /** A follower's cursor outlasts a kill. An acknowledgement may not have reached the disk. */
  private boolean isRemembered(Entry<?> had, Entry<?> at) {
    return had != null
        && history.lasts(had, at)
        && (had.fact() instanceof Fact.Told
            || !history.happened(Change.KILLED, had.device(), had, at));
  }

  private static Message later(Message known, Message next) {
    return known.saved == null || precedes(known, next) ? next : known;
  }

  private static boolean precedes(Message one, Message other) {
    return one.saved != null && other.saved != null && one.saved.isBefore(other.saved);
  }

  /**
   * Whether the reader had been told that it has expired. A holder that was off may yet bring it.
   */
  private boolean wasGivenUp(Message message, Entry<?> overtaker) {
    return history.all(Fact.Gap.class).stream()
        .filter(
            it -> it.device().equals(overtaker.device()) && it.fact().reader() == Reader.FOLLOWER)
        .anyMatch(it ->
            it.isBefore(overtaker)
                && isFinal(it.fact().reason())
                && message.mayHaveExpired(it)
                && it.fact().authors().contains(message.author()));
  }

  /**
   * A message may be overtaken if no holder was within reach, or its author had lost it. The reader
   * must be told of either.
   */
  private void judgeOvertaken(Message message, Entry<?> overtaker, Entry<?> told) {
    Entry<Fact.View> view = history.viewAt(told.device(), overtaker);
    boolean wasFollowing =
        history.all(Fact.Following.class).stream()
            .anyMatch(it -> it.client() == overtaker.client() && it.isBefore(overtaker));
    if (wasFollowing
        && view != null
        && history.lasts(message.asked, overtaker)
        && !history.happened(Change.DATA_LOST, told.device(), message.asked, told)
        && view.fact().devices().stream()
            .anyMatch(it ->
                history.isUnharmed(it, overtaker)
                    && heldThroughout(it, message, view, overtaker))) {
      findings.add(OUT_OF_ORDER.of("%s, after %s", told, overtaker));
    } else if (!history.happened(Change.DATA_LOST, told.device(), message.asked, told)
        && !hadGap(message, overtaker)
        && !(isMarked(told) && !history.lasts(message.asked, overtaker))) {
      findings.add(SILENT_SKIP.of("%s, after %s", told, overtaker));
    }
  }

  private static boolean isMarked(Entry<?> told) {
    return told.fact() instanceof Fact.Told it && it.unordered();
  }

  /** Whether the follower had by then had a gap that can stand for that very message. */
  private boolean hadGap(Message message, Entry<?> overtaker) {
    return history.all(Fact.Gap.class).stream()
        .filter(it -> it.device().equals(overtaker.device()))
        .filter(it -> message.asked.isBefore(it) && it.isBefore(overtaker))
        .filter(it -> it.fact().reader() == Reader.FOLLOWER)
        .filter(it -> it.fact().authors().contains(message.author()))
        .anyMatch(it ->
            switch (it.fact().reason()) {
              case OUT_OF_REACH -> true;
              case MAY_HAVE_BELONGED -> !message.listed.contains(it.device());
              case REVOKED -> history.isVoid(message.asked);
              case EXPIRED -> message.mayHaveExpired(it);
              case DAMAGED, PENDING -> false;
            });
  }

  /** After the other gaps a reader is still owed the message, or word of its end. */
  private static boolean isFinal(GapReason reason) {
    return reason != GapReason.OUT_OF_REACH && reason != GapReason.DAMAGED;
  }

  /** Whether the reader's node may have been unable to get it from its author at some time. */
  private boolean mayHaveBeenOutOfReach(Message message, Entry<?> gap) {
    return !history.isUnharmed(message.author(), gap)
        || history.happened(Change.DETACHED, gap.device(), gap)
        || !history.isSameRun(message.asked, gap)
        || history.happened(Change.STARTED, gap.device(), message.asked, gap)
        || history.all(Fact.View.class).stream()
            .filter(it -> it.device().equals(gap.device()) && it.isBefore(gap))
            .filter(it ->
                message.asked.isBefore(it)
                    || it.equals(history.viewAt(gap.device(), message.asked)))
            .anyMatch(it -> !it.fact().devices().contains(message.author()));
  }

  private static boolean heldThroughout(
      String device, Message message, Entry<?> view, Entry<?> until) {
    return message.wasWith(device, device.equals(message.author()) ? until : view, until);
  }

  private void judgeGap(
      Entry<?> gap,
      GapReason reason,
      String author,
      Map<String, Entry<?>> had,
      Omissions omissions) {
    List<Message> sent =
        messages.all().stream()
            .filter(it -> it.author().equals(author) && it.asked.isBefore(gap))
            .toList();
    List<Message> lacking =
        sent.stream().filter(it -> !isRemembered(had.get(it.label()), gap)).toList();
    boolean isTrue =
        switch (reason) {
          case EXPIRED -> lacking.stream().anyMatch(it -> it.mayHaveExpired(gap));
          case REVOKED -> lacking.stream().anyMatch(it -> history.isVoid(it.asked));
          case OUT_OF_REACH -> lacking.stream().anyMatch(it -> mayHaveBeenOutOfReach(it, gap));
          case DAMAGED ->
              !lacking.isEmpty() && history.happened(Change.DATA_LOST, gap.device(), gap);
          case MAY_HAVE_BELONGED ->
              lacking.stream()
                  .anyMatch(
                      it -> omissions.explains(it, gap) || omissions.hasLostItsDate(it, sent, gap));
          case PENDING -> false;
        };
    if (!isTrue) {
      var rule =
          lacking.stream().anyMatch(it -> omissions.isUndated(it, gap)) ? UNDATED_GAP : FALSE_GAP;
      findings.add(rule.of("%s, which has missed nothing of %s", gap, author));
    }
  }

  private void judgeUntold(Message message, String reader, Entry<?> lastGap) {
    if (message.isCurrent(history.end())) {
      findings.add(NO_MESSAGE.of("%s lacks %s", reader, message));
    } else if (message.replacements().isEmpty()
        && (lastGap == null || !message.mayHaveExpired(lastGap))) {
      findings.add(NO_GAP.of("%s has heard nothing of %s", reader, message));
    }
  }
}
