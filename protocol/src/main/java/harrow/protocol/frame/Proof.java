package harrow.protocol.frame;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What members of a view that has ended say of it, under a tag that only they can make (V17). It
 * stays true for ever, so a replay gains nothing.
 *
 * @param subject which view it is about, and on what occasion
 * @param places members that will never send in that view again
 * @param delivered how many of its messages all of those have delivered
 * @param departed members that have left it
 */
public record Proof(long subject, BitSet places, long delivered, BitSet departed, byte[] tag) {
  /**
   * For those of one frame together, which must still fit (V15). Overflow is dropped, and whoever
   * is then not proved counts as missing.
   */
  public static final int MAX_BYTES = 64 << 10;

  /** As many of them as one frame may carry. */
  public static List<Proof> bounded(List<Proof> proofs) {
    List<Proof> kept = new ArrayList<>();
    Writer out = new Writer(64);
    for (Proof proof : proofs) {
      proof.write(out);
      if (out.size() > MAX_BYTES) {
        break;
      }
      kept.add(proof);
    }
    return kept;
  }

  public static boolean anyIsAbout(List<Proof> proofs, long subject) {
    return proofs.stream().anyMatch(proof -> proof.subject == subject);
  }

  /** Those whose subjects the others have too. */
  public static List<Proof> answering(List<Proof> proofs, List<Proof> others) {
    Set<Long> subjects = subjectsOf(others);
    return proofs.stream().filter(proof -> subjects.contains(proof.subject)).toList();
  }

  /** Those whose subjects the others lack. */
  public static List<Proof> beyond(List<Proof> proofs, List<Proof> others) {
    Set<Long> subjects = subjectsOf(others);
    return proofs.stream().filter(proof -> !subjects.contains(proof.subject)).toList();
  }

  private static Set<Long> subjectsOf(List<Proof> proofs) {
    Set<Long> subjects = new HashSet<>();
    proofs.forEach(proof -> subjects.add(proof.subject));
    return subjects;
  }

  void write(Writer out) {
    out.id(subject).bits(places).number(delivered).bits(departed).blob(tag);
  }

  static List<Proof> readAll(Reader in) {
    int before = in.remaining();
    int most = Roster.MAX_MEMBERS;
    List<Proof> proofs =
        in.list(
            most,
            each -> {
              require(before - each.remaining() <= MAX_BYTES, "too many proofs");
              return new Proof(
                  each.id(), each.bits(most), each.number(), each.bits(most), each.blob());
            });
    return bounded(proofs);
  }
}
