package harrow.protocol.keytree;

import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * A binary tree built in the roll call's one sweep: a parent folds its children in one at a time.
 * It adds no round, but a child pays one exchange for each sibling that answered after it.
 */
final class BinaryFold implements KeyTree {
  /** A child's key, and the parent's just before the child was folded in. */
  private record Folded(byte[] parentKey, byte[] childKey) {}

  private final Climber climber;
  private final List<Folded> children = new ArrayList<>();

  BinaryFold(Climber climber) {
    this.climber = climber;
  }

  @Override
  public OptionalInt add(Link child, byte[] childKey) {
    Folded folded = new Folded(climber.blinded(), childKey);
    if (!climber.climb(childKey)) {
      return OptionalInt.empty();
    }
    children.add(folded);
    return OptionalInt.of(children.size() - 1);
  }

  @Override
  public byte[] blinded() {
    return climber.blinded();
  }

  /** The copath is public here: the parent's key, then those of the later siblings. */
  @Override
  public Step stepFor(int slot) {
    List<byte[]> copath = new ArrayList<>(List.of(children.get(slot).parentKey));
    children.subList(slot + 1, children.size()).forEach(later -> copath.add(later.childKey));
    return new Step(
        copath.getFirst(), new Writer(0).list(copath, (key, out) -> out.raw(key)).toBytes());
  }

  @Override
  public Optional<ViewKey> key(List<Step> steps, byte[] terms) {
    for (Step step : steps) {
      Reader copath = new Reader(step.sealedCopath());
      for (byte[] sibling : copath.list(Roster.MAX_MEMBERS, in -> in.raw(Step.KEY_BYTES))) {
        if (!climber.climb(sibling)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(climber.key(terms));
  }

  @Override
  public void erase() {
    climber.erase();
  }
}
