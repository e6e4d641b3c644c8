package harrow.lab.attacker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** All the cryptography of one simulated run, as the nodes' {@link Tap}s saw it. */
public final class Transcript {
  /** A key and a nonce, which name one ciphertext. */
  record Sealing(Value key, Value nonce) {}

  /** A view that somebody installed, and each payload delivered in it, by its pieces (O15). */
  record View(String id, List<String> members, Value key, Map<List<Sealing>, Value> payloads) {
    @Override
    public String toString() {
      return "view " + id + " of " + members;
    }
  }

  final Secrets secrets = new Secrets();
  final List<Tap> taps = new ArrayList<>();
  final Map<String, View> views = new LinkedHashMap<>();

  /** Those with a secret input, and what each gave. */
  final Map<Operation, Value> operations = new LinkedHashMap<>();

  /** Every ciphertext but the links' own, whose contents count as sent in the clear. */
  final Map<Sealing, Operation.Decrypt> ciphertexts = new LinkedHashMap<>();

  final Map<Value, Value> scalarsByPoint = new LinkedHashMap<>();
  final Map<Value, Integer> blindings = new HashMap<>();
  final Set<Value> points = new LinkedHashSet<>();

  /** Secrets that showed in a packet, once its link's encryption was removed. */
  final Set<Value> exposed = new HashSet<>();

  final Set<Sealing> sealings = new HashSet<>();
  final List<Sealing> repeatedSealings = new ArrayList<>();

  /** The key of each derivation by the start of its result, to find a key by its id. */
  final Map<Long, Value> keysByDerived = new HashMap<>();

  final Predicate<Value> altered;
  long datagrams;
  long datagramsStripped;
  private long clock;

  public Transcript() {
    this(_ -> false);
  }

  /** Of a run in which one bit is flipped in each of those secrets as it is drawn. */
  Transcript(Predicate<Value> altered) {
    this.altered = altered;
  }

  /** A process of that node has started. */
  public Tap started(String node, List<byte[]> longTermKeys) {
    Tap tap = new Tap(this, node, longTermKeys);
    taps.add(tap);
    return tap;
  }

  /** Orders all that happens, more finely than simulated time does. */
  long tick() {
    return ++clock;
  }

  /** Each incarnation by itself, and each process as a whole, in a group or not. */
  List<Victim> victims() {
    return taps.stream().flatMap(tap -> tap.victims().stream()).toList();
  }
}
