package harrow.lab.attacker;

import harrow.lab.attacker.Biography.Incarnation;
import harrow.lab.attacker.Biography.Span;
import harrow.lab.attacker.Operation.Decrypt;
import harrow.lab.attacker.Transcript.Sealing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Hears what one process draws, computes, sends, stores and tells its clients. */
public final class Tap {
  private final Transcript transcript;
  private final Secrets secrets;
  private final String node;
  private final Biography biography;
  private final Map<String, Span<Incarnation>> byGroup = new HashMap<>();
  private String joining;
  private Sealing lastSealed;
  private byte[] lastPlain;

  /** Of the lane that was last opened, what has gone into no delivery yet. */
  private List<Sealing> pieces;

  Tap(Transcript transcript, String node, List<byte[]> longTermKeys) {
    this.transcript = transcript;
    this.node = node;
    secrets = transcript.secrets;
    biography = new Biography(node);
    for (byte[] key : longTermKeys) {
      secrets.add(Value.of(key));
      biography.own(Value.of(key));
    }
  }

  /** A member can be listed before it hears its own name, so that is taken from its next hash. */
  public void joining(String group) {
    joining = group;
  }

  /** The protocol has returned to its caller. */
  public void returned() {
    joining = null;
  }

  public void left(String group) {
    byGroup.remove(group).to = transcript.tick();
  }

  /** Shorter draws, such as the ids of attempts, are taken to be public. */
  public void drew(byte[] bytes) {
    if (bytes.length == Secrets.BYTES) {
      if (transcript.altered.test(Value.of(bytes))) {
        // X25519 ignores some bits of the first and last bytes.
        bytes[Secrets.BYTES / 2] ^= 1;
      }
      secrets.add(Value.of(bytes));
      biography.draw(Value.of(bytes), transcript.tick());
    }
  }

  public void hashed(byte[] message, byte[] digest) {
    if (joining != null) {
      String name = node + "/" + HexFormat.of().formatHex(digest, 0, Long.BYTES);
      byGroup.put(joining, biography.begin(name, transcript.tick()));
      joining = null;
    }
    computed(new Operation.Hash(Value.of(message)), digest);
  }

  public void derived(byte[] key, byte[] message, byte[] result) {
    transcript.keysByDerived.put(ByteBuffer.wrap(result).getLong(), Value.of(key));
    computed(new Operation.Derive(Value.of(key), Value.of(message)), result);
  }

  public void blinded(byte[] scalar, byte[] point) {
    transcript.points.add(Value.of(point));
    transcript.scalarsByPoint.put(Value.of(point), Value.of(scalar));
    transcript.blindings.merge(Value.of(scalar), 1, Integer::sum);
    biography.use(Value.of(scalar), transcript.tick());
  }

  public void agreed(byte[] scalar, byte[] point, byte[] shared) {
    transcript.points.add(Value.of(point));
    computed(new Operation.Agree(Value.of(scalar), Value.of(point)), shared);
  }

  private void computed(Operation operation, byte[] result) {
    List<Value> needs = operation.needs(secrets);
    if (!needs.isEmpty()) {
      long tick = transcript.tick();
      Value secret = Value.of(result);
      secrets.add(secret);
      transcript.operations.put(operation, secret);
      needs.forEach(need -> biography.use(need, tick));
      biography.use(secret, tick);
    }
  }

  public Cipher cipher(byte[] key) {
    return new Cipher(biography.keep(Value.of(key), transcript.tick()));
  }

  /** One key in use, which the process holds until it is erased. */
  public final class Cipher {
    private final Span<Value> key;
    private final Map<Integer, List<Sealing>> piecesByLane = new HashMap<>();

    private Cipher(Span<Value> key) {
      this.key = key;
    }

    public void sealed(byte[] nonce, byte[] header, byte[] plain, byte[] sealed) {
      lastSealed = new Sealing(key.what, Value.of(nonce));
      lastPlain = plain;
      if (!transcript.sealings.add(lastSealed)) {
        transcript.repeatedSealings.add(lastSealed);
      }
      transcript.ciphertexts.put(
          lastSealed,
          new Decrypt(key.what, lastSealed.nonce(), new Value(header), new Value(sealed)));
    }

    public void opened(byte[] nonce) {
      Sealing sealing = new Sealing(key.what, Value.of(nonce));
      if (transcript.ciphertexts.containsKey(sealing)) {
        int lane = ByteBuffer.wrap(nonce).getInt();
        pieces = piecesByLane.computeIfAbsent(lane, _ -> new ArrayList<>());
        pieces.add(sealing);
      }
    }

    public void erased() {
      key.to = transcript.tick();
    }
  }

  /** A datagram that ends with what was just sealed is a link's, and the attacker sees inside. */
  public void transmitted(byte[] datagram) {
    transcript.datagrams++;
    transcript.exposed.addAll(secrets.glimpsedIn(datagram));
    Decrypt outer = transcript.ciphertexts.get(lastSealed);
    if (outer != null && endsWith(datagram, outer.sealed().bytes())) {
      transcript.ciphertexts.remove(lastSealed);
      transcript.datagramsStripped++;
      transcript.exposed.addAll(secrets.glimpsedIn(lastPlain));
    }
  }

  /** The attacker reads the audits too. */
  public void published(byte[] audit) {
    transcript.exposed.addAll(secrets.glimpsedIn(audit));
  }

  /** What is on a disk stays there. */
  public void stored(byte[] bytes) {
    secrets.glimpsedIn(bytes).forEach(secret -> biography.keep(secret, transcript.tick()));
  }

  public void installed(String group, String view, String keyId, List<String> members) {
    Value key =
        transcript.keysByDerived.get(HexFormat.fromHexDigitsToLong(keyId, 0, 2 * Long.BYTES));
    if (key == null) {
      throw new AssertionError("the key id of view " + view + " was derived from no key");
    }
    transcript.views.putIfAbsent(
        view, new Transcript.View(view, members, key, new LinkedHashMap<>()));
    byGroup.get(group).what.installed().add(view);
  }

  /** A message is delivered as soon as its last piece is opened, which ties all to its view. */
  public void delivered(String view, byte[] payload) {
    transcript.views.get(view).payloads().putIfAbsent(List.copyOf(pieces), Value.of(payload));
    pieces.clear();
  }

  List<Value> draws() {
    return biography.draws();
  }

  List<Victim> victims() {
    return biography.victims();
  }

  static boolean endsWith(byte[] bytes, byte[] end) {
    int start = bytes.length - end.length;
    return start >= 0 && Arrays.equals(bytes, start, bytes.length, end, 0, end.length);
  }
}
