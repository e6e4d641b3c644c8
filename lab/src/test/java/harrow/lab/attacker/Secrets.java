package harrow.lab.attacker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Every value of a run that came from a node's entropy or long-term key, directly or through the
 * primitives. Whatever is not here is taken to be public.
 */
final class Secrets {
  static final int BYTES = 32;

  private final Map<Long, Value> byHead = new HashMap<>();
  private final Map<Long, Value> byTail = new HashMap<>();

  void add(Value secret) {
    ByteBuffer bytes = ByteBuffer.wrap(secret.bytes());
    byHead.put(bytes.getLong(0), secret);
    byTail.put(bytes.getLong(BYTES - Long.BYTES), secret);
  }

  boolean contains(Value value) {
    return value.equals(byHead.get(ByteBuffer.wrap(value.bytes()).getLong()));
  }

  Collection<Value> all() {
    return byHead.values();
  }

  /** Those that lie whole in the bytes, at any offset. */
  List<Value> within(byte[] bytes) {
    List<Value> found = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int at = 0; at + BYTES <= bytes.length; at++) {
      Value secret = byHead.get(buffer.getLong(at));
      if (secret != null && Arrays.equals(bytes, at, at + BYTES, secret.bytes(), 0, BYTES)) {
        found.add(secret);
      }
    }
    return found;
  }

  /** Those of which either end shows, so that one cut in two between packets counts as well. */
  List<Value> glimpsedIn(byte[] bytes) {
    List<Value> found = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int at = 0; at + Long.BYTES <= bytes.length; at++) {
      Long window = buffer.getLong(at);
      Value secret = byHead.getOrDefault(window, byTail.get(window));
      if (secret != null) {
        found.add(secret);
      }
    }
    return found;
  }
}
