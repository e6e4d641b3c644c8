package harrow.protocol.keytree;

import harrow.crypto.Entropy;
import harrow.crypto.Secret;
import harrow.protocol.api.Audit;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in one attempt's key tree (K1 to K4). It draws a fresh leaf, and makes one
 * exchange with each child on the way up and one with each ancestor on the way down.
 */
public final class Fold {
  private final Counters counters;
  private final byte[] context;
  private final Secret leaf;
  private final byte[] blindedLeaf;
  private final List<Exchange> exchanges = new ArrayList<>();
  private final Set<ByteBuffer> childKeys = new HashSet<>();
  private final List<Long> folded = new ArrayList<>();
  private @Nullable ShareTree shares;
  private @Nullable Secret subtree;
  private byte @Nullable [] blindedSubtree;

  /** The context names the group and the attempt, and is bound into every exchange. */
  public Fold(byte[] context, Entropy entropy, Counters counters) {
    this.context = context;
    this.counters = counters;
    leaf = Secret.random(entropy);
    blindedLeaf = blind(leaf);
  }

  /** Folds in a child's subtree, for good. Returns its slot, or nothing if its key is unusable. */
  public OptionalInt add(byte[] childKey) {
    if (subtree != null) {
      throw new IllegalStateException("a child was folded in after the answer");
    }
    if (!childKeys.add(ByteBuffer.wrap(childKey))) {
      // Two equal exchanges would seal two copaths under one key and nonce.
      return OptionalInt.empty();
    }
    Optional<Exchange> exchange = exchange(leaf, childKey, blindedLeaf, childKey);
    if (exchange.isEmpty()) {
      return OptionalInt.empty();
    }
    exchanges.add(exchange.get());
    folded.add(head(childKey));
    return OptionalInt.of(exchanges.size() - 1);
  }

  /** The blinded key of this member's subtree. No child can be added after this. */
  public byte[] blinded() {
    if (blindedSubtree == null) {
      Secret secret = subtree();
      blindedSubtree = exchanges.isEmpty() ? blindedLeaf : blind(secret);
    }
    return blindedSubtree;
  }

  public Step stepFor(int slot) {
    byte[] copath = shares().copath(slot);
    Step step = new Step(blindedLeaf, exchanges.get(slot).seal(copath));
    ShareTree.wipe(copath);
    return step;
  }

  /**
   * The key that these steps lead to from our own leaf, bound to the terms of the view. The root
   * has no steps. Empty if a step is not authentic.
   */
  public Optional<ViewKey> key(List<Step> steps, byte[] terms) {
    Secret secret = subtree().copy();
    for (int i = 0; i < steps.size(); i++) {
      Optional<Secret> above = climb(secret, i == 0 ? blinded() : blind(secret), steps.get(i));
      secret.erase();
      if (above.isEmpty()) {
        return Optional.empty();
      }
      secret = above.get();
    }
    Audit.Place place = place(steps, secret.mark());
    ViewKey key = new ViewKey(secret.derive("harrow view", context, terms), place);
    secret.erase();
    return Optional.of(key);
  }

  public void erase() {
    leaf.erase();
    exchanges.forEach(Exchange::erase);
    if (shares != null) {
      shares.erase();
    }
    if (subtree != null) {
      subtree.erase();
    }
  }

  private Audit.Place place(List<Step> steps, long top) {
    long answered = steps.isEmpty() ? 0 : head(blinded());
    long parent = steps.isEmpty() ? 0 : head(steps.getFirst().parentKey());
    return new Audit.Place(head(blindedLeaf), answered, parent, List.copyOf(folded), top);
  }

  private static long head(byte[] blinded) {
    return ByteBuffer.wrap(blinded).getLong();
  }

  private Optional<Secret> climb(Secret secret, byte[] blinded, Step step) {
    Optional<Exchange> exchange = exchange(secret, step.parentKey(), step.parentKey(), blinded);
    if (exchange.isEmpty()) {
      return Optional.empty();
    }
    Optional<byte[]> copath = exchange.get().open(step.sealedCopath());
    Optional<Secret> above =
        copath.isPresent()
            ? Optional.of(ShareTree.climb(exchange.get().share(), copath.get()))
            : Optional.empty();
    exchange.get().erase();
    return above;
  }

  private Secret subtree() {
    if (subtree == null) {
      subtree = exchanges.isEmpty() ? leaf.copy() : shares().top();
    }
    return subtree;
  }

  private ShareTree shares() {
    if (shares == null) {
      List<byte[]> all = new ArrayList<>();
      for (Exchange exchange : exchanges) {
        all.add(exchange.share());
      }
      shares = new ShareTree(all);
    }
    return shares;
  }

  private Optional<Exchange> exchange(
      Secret mine, byte[] theirs, byte[] parentKey, byte[] childKey) {
    counters.count(Counter.REKEY_DH);
    return Exchange.of(mine, theirs, context, parentKey, childKey);
  }

  private byte[] blind(Secret secret) {
    counters.count(Counter.REKEY_DH);
    return secret.blind();
  }
}
