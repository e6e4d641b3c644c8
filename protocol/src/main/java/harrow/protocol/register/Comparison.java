package harrow.protocol.register;

import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.frame.RegisterFrame.Digest;
import harrow.protocol.frame.RegisterFrame.Listing;
import harrow.protocol.frame.RegisterFrame.Summary;
import harrow.protocol.revocation.Sketch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds where two registers differ, at a cost in proportion to the difference (G5). Whoever cannot
 * tell from a peer's description answers with a fuller one of its own: a digest, then sketches that
 * grow fourfold, and a plain list as soon as that is as short.
 */
final class Comparison {
  /** Enough for a few differences. A sketch needs about two cells for each. */
  private static final int LEAST_CELLS = 12;

  /** A list of so few is about as short as a digest, and saves a round trip. */
  private static final int SHORT_LIST = 4;

  /** The devices whose registrations the peer lacks, and the fingerprints that this node does. */
  record Difference(List<String> theyLack, List<Long> weLack) {}

  private Comparison() {}

  static RegisterFrame opening(Register register, boolean done) {
    int count = register.registrations().size();
    return count <= SHORT_LIST
        ? listing(register, done)
        : new Digest(register.group, done, count, register.digest());
  }

  /** Empty if the peer's description is too short to tell. */
  static Optional<Difference> resolve(Register register, RegisterFrame theirs) {
    return differing(register, theirs)
        .map(differing -> {
          List<String> theyLack = new ArrayList<>();
          for (Registration each : register.registrations()) {
            if (differing.remove(each.fingerprint())) {
              theyLack.add(each.device());
            }
          }
          return new Difference(theyLack, List.copyOf(differing));
        });
  }

  private static Optional<Set<Long>> differing(Register register, RegisterFrame theirs) {
    if (theirs instanceof Listing listing) {
      Set<Long> differing = new LinkedHashSet<>(listing.fingerprints());
      for (Registration each : register.registrations()) {
        if (!differing.remove(each.fingerprint())) {
          differing.add(each.fingerprint());
        }
      }
      return Optional.of(differing);
    }
    if (theirs instanceof Summary summary) {
      return filled(new Sketch(0, summary.sketch()), register).drain();
    }
    boolean same =
        theirs instanceof Digest digest && Arrays.equals(digest.digest(), register.digest());
    return same ? Optional.of(new HashSet<>()) : Optional.empty();
  }

  /** The answer to a description that was too short. */
  static RegisterFrame fuller(Register register, RegisterFrame theirs) {
    int count = register.registrations().size();
    long cells =
        theirs instanceof Summary summary
            ? 4L * new Sketch(0, summary.sketch()).cells()
            : LEAST_CELLS
                + 3L * Math.abs(count - (theirs instanceof Digest digest ? digest.count() : 0));
    // A cell is half as long again as a fingerprint, and a list cannot fail.
    return 2 * cells >= Math.min(count, RegisterFrame.MAX_FINGERPRINTS)
        ? listing(register, false)
        : new Summary(register.group, filled(Sketch.empty(0, (int) cells), register).bytes());
  }

  private static Listing listing(Register register, boolean done) {
    return new Listing(
        register.group,
        done,
        register.registrations().stream()
            .map(Registration::fingerprint)
            .limit(RegisterFrame.MAX_FINGERPRINTS)
            .toList());
  }

  private static Sketch filled(Sketch sketch, Register register) {
    register.registrations().forEach(each -> sketch.toggle(each.fingerprint()));
    return sketch;
  }
}
