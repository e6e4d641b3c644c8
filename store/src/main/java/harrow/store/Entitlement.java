package harrow.store;

import harrow.crypto.Credential;
import harrow.protocol.api.Belonging;
import harrow.store.kept.Addendum;
import harrow.store.kept.Digest;
import harrow.store.kept.Recipients;
import harrow.store.kept.Spans;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the feeds' lists of recipients, and says who may be given a feed's messages (H2). */
final class Entitlement {
  /** A list of 2,000 takes some 200 kB in memory. Overflow forgets the one used longest ago. */
  private static final int MAX_LISTS = 4;

  /** Overflow forgets them all, and the lists are read again. */
  private static final int MAX_ANSWERS = 16 << 10;

  /** It is beyond the number of any message. */
  static final long NONE = Long.MAX_VALUE;

  private record Question(Digest list, String name) {}

  private record Listed(int generation, boolean isVisitor) {}

  private final Records records;
  private final SequencedMap<Digest, Recipients> lists = new LinkedHashMap<>();
  private final SequencedMap<Question, Listed> answers = new LinkedHashMap<>();
  private final Supplier<Belonging> belonging;
  private final Outsiders outsiders;

  Entitlement(Records records, Supplier<Belonging> belonging, Outsiders outsiders) {
    this.outsiders = outsiders;
    this.records = records;
    this.belonging = belonging;
  }

  SequencedCollection<?> cache() {
    return answers.sequencedKeySet();
  }

  Belonging belonging() {
    return belonging.get();
  }

  @Nullable Recipients find(Digest id) {
    Recipients list = lists.get(id);
    for (long note : list == null ? notesOf(id) : List.<Long>of()) {
      if (list == null && records.shelf.note(NoteKinds.RECIPIENTS, note) instanceof byte[] bytes) {
        list = Recipients.parse(bytes);
      }
    }
    if (list == null || !list.id().equals(id)) {
      return null;
    }
    lists.putLast(id, list);
    if (lists.size() > MAX_LISTS) {
      lists.pollFirstEntry();
    }
    return list;
  }

  void save(Recipients list) {
    if (records.shelf.note(NoteKinds.RECIPIENTS, list.id().low()) == null) {
      notesOf(list.id())
          .forEach(note -> records.shelf.putNote(NoteKinds.RECIPIENTS, note, list.encoded()));
      answers.keySet().removeIf(question -> question.list.equals(list.id()));
    }
  }

  void remove(Digest id) {
    lists.remove(id);
    notesOf(id).forEach(note -> records.shelf.removeNote(NoteKinds.RECIPIENTS, note));
  }

  /** Many messages depend on one list, so it is on the disk twice. */
  private static List<Long> notesOf(Digest id) {
    return List.of(id.low(), id.high());
  }

  /** Whether the list has that device, or an earlier credential of its name that still stands. */
  boolean lists(Digest id, String name, int generation) {
    int listed = listed(id, name).generation;
    return listed >= 0 && generation >= listed && !records.successors.isLost(name, listed);
  }

  /**
   * Whether the list was owed to an earlier device of that name, which has been revoked as lost.
   */
  boolean wasOwedToLost(Digest id, String name) {
    Listed was = listed(id, name);
    return was.generation >= 0 && !was.isVisitor && records.successors.isLost(name, was.generation);
  }

  private Listed listed(Digest id, String name) {
    if (answers.size() >= MAX_ANSWERS) {
      answers.clear();
    }
    return answers.computeIfAbsent(
        new Question(id, name),
        _ ->
            find(id) instanceof Recipients list
                ? new Listed(list.generationOf(name), list.isVisitor(name))
                : new Listed(-1, false));
  }

  /** The first of the feed's messages that is for that device, by its list or its addendum. */
  long firstFor(Feed feed, String name, int generation) {
    if (lists(feed.header.recipients(), name, generation)) {
      return 1;
    }
    return feed.extent.addendum.entries().get(name) instanceof Addendum.Entry added
            && generation >= added.generation()
            && !records.successors.isLost(name, added.generation())
        ? added.fromSeq()
        : NONE;
  }

  boolean admits(Feed feed, String member) {
    return firstAdmitted(feed, member) != NONE;
  }

  /** The same for a member of the view, or a device outside it (H10), unless it has left since. */
  long firstAdmitted(Feed feed, String member) {
    if (!(belonging().present().get(member) instanceof Belonging.Present present)) {
      return belonging().left().contains(member)
          ? NONE
          : firstFor(feed, member, outsiders.generationOf(member));
    }
    return belonging().generations().containsKey(member)
            || listed(feed.header.recipients(), member).isVisitor
            || isAuthor(feed, member, present)
        ? firstFor(feed, member, present.generation())
        : NONE;
  }

  /** A device can always fetch its own history, even as a visitor. */
  private static boolean isAuthor(Feed feed, String member, Belonging.Present present) {
    return feed.author.name().equals(member)
        && (present.credential() instanceof Credential credential
            ? credential.hasKeysOf(feed.author)
            : present.generation() == feed.author.generation());
  }

  /** Whether a device that may have been given the one feed's messages is left out of the other. */
  boolean dropsAny(Feed earlier, Feed later) {
    if (earlier.header.recipients().equals(later.header.recipients())
        && earlier.extent.addendum.entries().isEmpty()) {
      return false;
    }
    return !(recipientsOf(earlier, Spans.MAX_SEQ) instanceof Recipients was
        && find(later.header.recipients()) instanceof Recipients list
        && list.names().containsAll(was.names()));
  }

  /** Those whom that message is for, or null if the list cannot be read. */
  @Nullable Recipients recipientsOf(Feed feed, long seq) {
    return find(feed.header.recipients()) instanceof Recipients list
        ? list.with(feed.extent.addendum, seq)
        : null;
  }

  /** Whether a listed device should still get the list's messages. */
  boolean isOwed(Recipients list, String name) {
    return !belonging().left().contains(name)
        && !list.isVisitor(name)
        && !records.successors.isLost(name, list.generationOf(name));
  }
}
