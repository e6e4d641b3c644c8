package harrow.store.kept;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Names;
import harrow.protocol.api.Belonging;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The devices that an author knew to belong to the group, each with its generation (H2). */
public final class Recipients {
  /** It must fit one reply. Names that differ only in a final number take four bytes each. */
  public static final int MAX_BYTES = 96 << 10;

  /** It is set in a visitor's generation. A build that does not know it gives that one nothing. */
  private static final int VISITOR = 1 << 30;

  private final NavigableMap<String, Integer> generations;
  private final byte[] encoded;
  private final Digest id;

  public Recipients(Map<String, Integer> generations) {
    this.generations = new TreeMap<>(generations);
    // Front coding: each name gives only what it does not share with the one before.
    Writer out = new Writer(8 * generations.size());
    String before = "";
    for (Map.Entry<String, Integer> each : this.generations.entrySet()) {
      int shared = Arrays.mismatch(before.toCharArray(), each.getKey().toCharArray());
      out.number(shared).text(each.getKey().substring(shared)).number(each.getValue());
      before = each.getKey();
    }
    encoded = out.toBytes();
    id = Digest.of(Hash.of("harrow recipients", encoded));
  }

  /** Those who belong, the view's visitors, and the author. */
  public static Recipients of(Belonging belonging, Credential author) {
    Map<String, Integer> all = new HashMap<>(belonging.generations());
    belonging
        .present()
        .forEach((name, member) -> {
          if (!belonging.left().contains(name)) {
            all.putIfAbsent(name, member.generation() | VISITOR);
          }
        });
    all.put(author.name(), author.generation());
    return new Recipients(all);
  }

  public static Recipients parse(byte[] bytes) {
    require(bytes.length <= MAX_BYTES, "too many recipients");
    Reader in = new Reader(bytes);
    Map<String, Integer> generations = new HashMap<>();
    String name = "";
    while (in.remaining() > 0) {
      name = name.substring(0, in.upTo(name.length())) + in.text();
      require(!name.isEmpty() && name.length() <= Names.MAX_BYTES, "not a name");
      generations.put(name, in.upTo(Integer.MAX_VALUE));
    }
    return new Recipients(generations);
  }

  /** These, and those whom the addendum gives the message with that number. */
  public Recipients with(Addendum addendum, long seq) {
    if (addendum.entries().isEmpty()) {
      return this;
    }
    Map<String, Integer> all = new HashMap<>(generations);
    addendum
        .entries()
        .forEach((name, added) -> {
          if (added.fromSeq() <= seq) {
            all.put(name, added.generation());
          }
        });
    return new Recipients(all);
  }

  public Digest id() {
    return id;
  }

  /** In alphabetical order. */
  public Set<String> names() {
    return generations.keySet();
  }

  /** It is -1 for a name that is not listed. */
  public int generationOf(String name) {
    return generations.get(name) instanceof Integer listed ? listed & ~VISITOR : -1;
  }

  /** Whether it is listed only for having been in the view. It may have them, and is owed none. */
  public boolean isVisitor(String name) {
    return (generations.getOrDefault(name, 0) & VISITOR) != 0;
  }

  /** The array is shared, and must not be changed. */
  public byte[] encoded() {
    return encoded;
  }
}
