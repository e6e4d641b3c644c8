package harrow.store;

import harrow.crypto.Credential;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a credential that has merely been superseded, as at the end of its deputy, from that of a
 * lost device (X1, H2). The device is still owed what it was. What it has signed stands too, if the
 * end lists its key. An earlier version's end lists none, so a valid credential must have that key.
 */
final class Successors {
  /** Overflow forgets them all. Those that matter are on the disk, and come with their records. */
  private static final int MAX_DEVICES = 4096;

  private final Records records;
  private final Map<String, Credential> latest = new HashMap<>();
  private final Set<Credential> unjudged = new HashSet<>();
  private final Set<Credential> needed = new HashSet<>();

  Successors(Records records) {
    this.records = records;
  }

  /** Whether the device that had that credential is out for good. */
  boolean isLost(String name, int generation) {
    return records.authors.revoked().get(name) instanceof Integer upTo
        && generation <= upTo
        && (!records.authors.isKept(name) || generation <= records.revocations.lastLost(name));
  }

  /** Whether a thief may have signed under that credential. */
  boolean isVoid(Credential author) {
    return records.authors.isRevoked(author)
        && !records.authors.isSpared(author)
        && of(author) == null
        // This node may have yet to be restarted with its next credential.
        && (!records.hasOwnKey(author) || isLost(author.name(), author.generation()));
  }

  /** The valid credential that has that revoked one's key. It writes nothing. */
  @Nullable Credential of(Credential author) {
    if (!records.authors.isRevoked(author) || isLost(author.name(), author.generation())) {
      return null;
    }
    learn(records.self());
    if (!latest.containsKey(deviceOf(author))
        && records.shelf.note(NoteKinds.SUCCESSOR, idOf(author)) instanceof byte[] note) {
      learn(records.authors.check(note));
    }
    if (latest.get(deviceOf(author)) instanceof Credential next
        && !records.authors.isRevoked(next)
        && next.hasKeysOf(author)) {
      needed.add(next);
      return next;
    }
    return null;
  }

  /** Takes a credential that the authority has signed. */
  void learn(Credential credential) {
    if (credential.block() > 0 && credential.grants(records.group)) {
      if (latest.size() >= MAX_DEVICES) {
        latest.clear();
        unjudged.clear();
      }
      if (!(latest.get(deviceOf(credential)) instanceof Credential known)
          || known.generation() < credential.generation()) {
        latest.put(deviceOf(credential), credential);
        unjudged.add(credential);
      }
    }
  }

  /** Saves those that follow any of these authors, before a revocation needs them. */
  void save(Supplier<Stream<Credential>> authors) {
    if (!unjudged.isEmpty()) {
      authors
          .get()
          .forEach(author -> {
            if (latest.get(deviceOf(author)) instanceof Credential next
                && unjudged.contains(next)
                && next.block() > author.block()
                && next.hasKeysOf(author)) {
              needed.add(next);
            }
          });
      unjudged.clear();
    }
    for (Credential each : needed) {
      if (!Arrays.equals(records.shelf.note(NoteKinds.SUCCESSOR, idOf(each)), each.encode())) {
        records.shelf.putNote(NoteKinds.SUCCESSOR, idOf(each), each.encode());
      }
    }
    needed.clear();
  }

  private long idOf(Credential credential) {
    return records.slotOf(RecordKind.CLAIM, deviceOf(credential)).rest();
  }

  private static String deviceOf(Credential credential) {
    return credential.name() + "/" + HexFormat.of().formatHex(credential.dhKey());
  }
}
