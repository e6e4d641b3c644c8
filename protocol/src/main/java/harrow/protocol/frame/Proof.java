package harrow.protocol.frame;

import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What members of a view that has ended say of it, under a tag that only they can make (V17). It
 * stays true for ever, so a replay gains nothing.
 *
 * @param subject the view that it is about
 * @param body the tag and the statement, which only those who can check the one take apart
 */
public record Proof(long subject, byte[] body) {
  /**
   * For those of one frame together, which is room for some 200. Overflow is dropped, and a leaver
   * then asks the members themselves.
   */
  public static final int MAX_WEIGHT = 16 << 10;

  /** Roughly what one costs in memory beyond its body. */
  private static final int OVERHEAD_BYTES = 48;

  /** As many of them as one frame may carry. */
  public static List<Proof> bounded(List<Proof> proofs) {
    int count = 0;
    for (int weight = 0; count < proofs.size(); count++) {
      weight += proofs.get(count).body.length + OVERHEAD_BYTES;
      if (weight > MAX_WEIGHT) {
        break;
      }
    }
    return List.copyOf(proofs.subList(0, count));
  }

  public static boolean anyIsAbout(List<Proof> proofs, long subject) {
    return proofs.stream().anyMatch(proof -> proof.subject == subject);
  }

  /** Those whose subjects the others have too. */
  public static List<Proof> answering(List<Proof> proofs, List<Proof> others) {
    Set<Long> subjects = subjectsOf(others);
    return proofs.stream().filter(proof -> subjects.contains(proof.subject)).toList();
  }

  private static Set<Long> subjectsOf(List<Proof> proofs) {
    Set<Long> subjects = new HashSet<>();
    proofs.forEach(proof -> subjects.add(proof.subject));
    return subjects;
  }

  void write(Writer out) {
    out.id(subject).blob(body);
  }

  static List<Proof> readAll(Reader in) {
    return bounded(in.list(Roster.MAX_MEMBERS, each -> new Proof(each.id(), each.blob())));
  }
}
