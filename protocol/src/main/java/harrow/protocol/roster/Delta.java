package harrow.protocol.roster;

import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A set of members, as its difference from a roster that both ends of a link hold (V8). */
public record Delta(long base, BitSet kept, List<Member> added) {
  /** Against whichever of the bases leaves least to spell out. */
  public static Delta between(List<Roster> bases, List<Member> members) {
    Delta best = new Delta(0, new BitSet(), members);
    for (Roster base : bases) {
      BitSet kept = new BitSet(base.size());
      List<Member> added = new ArrayList<>();
      int next = 0;
      for (Member member : members) {
        int index = base.indexOf(member, next);
        if (index >= 0 && base.get(index).equals(member)) {
          kept.set(index);
          next = index + 1;
        } else {
          added.add(member);
        }
      }
      if (added.size() < best.added.size()) {
        best = new Delta(base.id(), kept, added);
      }
    }
    return best;
  }

  public List<Member> applyTo(List<Roster> bases) {
    if (kept.isEmpty()) {
      return added;
    }
    List<Member> members = baseAmong(bases).select(kept);
    members.addAll(added);
    return members;
  }

  /** The same as a roster. Throws if they cannot make one. */
  public Roster rosterFrom(List<Roster> bases) {
    return (kept.isEmpty() ? Roster.EMPTY : baseAmong(bases)).keeping(kept, added);
  }

  private Roster baseAmong(List<Roster> bases) {
    for (Roster roster : bases) {
      if (roster.id() == base) {
        return roster;
      }
    }
    throw new MalformedException("a difference from an unknown roster");
  }

  public void write(Writer out) {
    out.id(base).bits(kept).list(added, Member::write);
  }

  public static Delta read(String group, Reader in) {
    return new Delta(
        in.id(),
        in.bits(Roster.MAX_MEMBERS),
        in.list(Roster.MAX_MEMBERS, r -> Member.read(group, r)));
  }
}
