package harrow.lab.attacker;

import harrow.lab.attacker.Operation.Agree;
import harrow.lab.attacker.Operation.Derive;
import harrow.lab.attacker.Transcript.Sealing;
import harrow.lab.attacker.Transcript.View;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Derives all that it can from some secrets and the packets of a run.
 *
 * <p>It is told more than the wire shows: every public key, ciphertext, label and context that any
 * node used, and whether a result is a secret that anyone held. So it needs no rule for any one key
 * schedule, and misses no way to a key that leaves the primitives unbroken: the last step of any
 * such way is one that an honest node took too, or the other half of an exchange.
 */
final class Attacker {
  private record Move(Operation operation, List<Value> needs) {}

  private final Transcript transcript;
  private final Secrets secrets;
  private final Map<Value, List<Move>> movesByNeed = new HashMap<>();
  private final Map<Operation, List<Value>> yields = new HashMap<>();

  /** What can be had with no secret at all. */
  private final Set<Value> free;

  Attacker(Transcript transcript) {
    this.transcript = transcript;
    secrets = transcript.secrets;
    free = new HashSet<>(transcript.exposed);
    transcript.operations.keySet().forEach(this::consider);
    transcript.ciphertexts.values().forEach(this::consider);
    Map<Value, Value> pointsByScalar = new HashMap<>();
    transcript.scalarsByPoint.forEach((point, scalar) -> pointsByScalar.put(scalar, point));
    for (Operation operation : transcript.operations.keySet()) {
      if (operation instanceof Agree(Value scalar, Value point)
          && transcript.scalarsByPoint.containsKey(point)
          && pointsByScalar.containsKey(scalar)) {
        consider(new Agree(transcript.scalarsByPoint.get(point), pointsByScalar.get(scalar)));
      }
    }
  }

  /**
   * Trusts less to the argument above, at a quadratic price: tries every secret in every
   * derivation, and every one that has a public key against every other public key.
   */
  Attacker tryingEverything() {
    Set<Value> messages = new LinkedHashSet<>();
    for (Operation operation : transcript.operations.keySet()) {
      if (operation instanceof Derive(_, Value message)
          && secrets.within(message.bytes()).isEmpty()) {
        messages.add(message);
      }
    }
    Stream.<Operation>concat(
            List.copyOf(secrets.all()).parallelStream()
                .flatMap(key -> messages.stream().map(message -> new Derive(key, message))),
            List.copyOf(transcript.blindings.keySet()).parallelStream()
                .flatMap(
                    scalar -> transcript.points.stream().map(point -> new Agree(scalar, point))))
        .filter(trial -> secrets.contains(new Value(trial.result())))
        .toList()
        .forEach(this::consider);
    return this;
  }

  private void consider(Operation operation) {
    Move move = new Move(operation, operation.needs(secrets));
    if (move.needs.isEmpty()) {
      free.addAll(yieldOf(operation));
    }
    move.needs.forEach(need -> movesByNeed.computeIfAbsent(need, _ -> new ArrayList<>()).add(move));
  }

  private List<Value> yieldOf(Operation operation) {
    return yields.computeIfAbsent(operation, _ -> secrets.glimpsedIn(operation.result()));
  }

  Knowledge given(Collection<Value> loot) {
    Set<Value> known = new HashSet<>();
    ArrayDeque<Value> news = new ArrayDeque<>(free);
    news.addAll(loot);
    while (!news.isEmpty()) {
      Value secret = news.remove();
      if (known.add(secret)) {
        for (Move move : movesByNeed.getOrDefault(secret, List.of())) {
          if (known.containsAll(move.needs)) {
            news.addAll(yieldOf(move.operation));
          }
        }
      }
    }
    return new Knowledge(known);
  }

  /** All that follows from some loot. */
  final class Knowledge {
    private final Set<Value> known;

    private Knowledge(Set<Value> known) {
      this.known = known;
    }

    /** Whether it has the view's key, and really decrypts each message to what was delivered. */
    boolean opensAllOf(View view) {
      return knows(view.key())
          && view.payloads().entrySet().stream()
              .allMatch(message -> decrypts(message.getKey(), message.getValue().bytes()));
    }

    /** Each piece begins with a byte of flags, which in the last a signature may follow. */
    private boolean decrypts(List<Sealing> pieces, byte[] payload) {
      if (!pieces.stream().allMatch(piece -> knows(piece.key()))) {
        return false;
      }
      ByteArrayOutputStream read = new ByteArrayOutputStream();
      for (Sealing piece : pieces) {
        byte[] plain = transcript.ciphertexts.get(piece).result();
        int from =
            piece.equals(pieces.getLast()) ? plain.length - (payload.length - read.size()) : 1;
        if (from < 1 || from > plain.length) {
          return false;
        }
        read.write(plain, from, plain.length - from);
      }
      return Arrays.equals(read.toByteArray(), payload);
    }

    /** Whether it has the view's key, or that of even one message. */
    boolean opensAnyOf(View view) {
      return knows(view.key())
          || view.payloads().keySet().stream()
              .flatMap(List::stream)
              .anyMatch(piece -> knows(piece.key()));
    }

    private boolean knows(Value value) {
      return known.contains(value) || !secrets.contains(value);
    }
  }
}
