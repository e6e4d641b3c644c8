package harrow.protocol.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The stretches of authors' orders that were given up while no holder was within reach (H6). Once
 * one is, they come before any further message of their author.
 */
final class Overtaken {
  /** Overflow forgets the oldest, which further messages may then overtake too. */
  private static final int MAX_STRETCHES = 256;

  private record Stretch(String author, long afterUs, long upToUs) {}

  private final GroupStorage shelf;
  private final List<Stretch> stretches = new ArrayList<>();
  private final LongSupplier view;

  /** The last view of this run in which each author's were found to be out of reach. */
  private final Map<String, Long> givenUpIn = new HashMap<>();

  private boolean changed;

  Overtaken(GroupStorage shelf, LongSupplier view) {
    this.view = view;
    this.shelf = shelf;
    if (shelf.note(NoteKinds.OVERTAKEN, 0) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        stretches.add(new Stretch(in.text(), in.id(), in.id()));
      }
    }
  }

  void add(String author, long afterUs, long upToUs) {
    changed = true;
    stretches.add(new Stretch(author, afterUs, upToUs));
    if (stretches.size() > MAX_STRETCHES) {
      stretches.removeFirst();
    }
  }

  /** None of that author's is awaited for the rest of this view. */
  void onOutOfReach(String author) {
    givenUpIn.put(author, view.getAsLong());
  }

  /** The time after which that author's first stretch begins, if it is awaited. */
  OptionalLong firstUs(String author) {
    if (givenUpIn.get(author) instanceof Long last && last == view.getAsLong()) {
      return OptionalLong.empty();
    }
    return stretches.stream()
        .filter(each -> each.author.equals(author))
        .mapToLong(Stretch::afterUs)
        .min();
  }

  /** That message has come, and so has the one before it, which is of that time. */
  void onFilled(String author, long previousUs, long timeUs) {
    for (int i = 0; i < stretches.size(); i++) {
      Stretch each = stretches.get(i);
      if (each.author.equals(author)
          && previousUs <= each.afterUs
          && each.afterUs < timeUs
          && timeUs <= each.upToUs) {
        changed = true;
        stretches.set(i, new Stretch(author, timeUs, each.upToUs));
      }
    }
    close(author, each -> each.afterUs == each.upToUs);
  }

  /** Nothing more will come of those in which the author has nothing for this node. */
  void onListing(String author, Listing listing) {
    close(author, each -> listing.showsNoneBetween(each.afterUs, each.upToUs + 1));
  }

  /** This node has all that the author itself can give. */
  void onAllGiven(String author) {
    close(author, _ -> true);
  }

  private void close(String author, Predicate<Stretch> which) {
    changed |= stretches.removeIf(each -> each.author.equals(author) && which.test(each));
  }

  void save() {
    if (changed) {
      changed = false;
      Writer out = new Writer(32 * stretches.size());
      stretches.forEach(each -> out.text(each.author).id(each.afterUs).id(each.upToUs));
      shelf.putNote(NoteKinds.OVERTAKEN, 0, out.toBytes());
    }
  }
}
