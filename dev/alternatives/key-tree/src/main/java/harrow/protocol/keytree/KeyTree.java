package harrow.protocol.keytree;

import harrow.crypto.Entropy;
import harrow.protocol.api.Counters;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.link.Link;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** What the roll call asks of a {@link Fold}, and what a tree built after it needs besides. */
public interface KeyTree {
  String PROPERTY = "harrow.key-tree";

  static KeyTree chosen(
      Call call, @Nullable Link caller, byte[] context, Entropy entropy, Counters counters) {
    Climber climber = new Climber(context, entropy, counters);
    return switch (System.getProperty(PROPERTY, "")) {
      case "level-by-level" -> new LevelByLevel(call, caller, climber);
      case "binary-fold" -> new BinaryFold(climber);
      default ->
          throw new IllegalStateException(PROPERTY + " must be level-by-level or binary-fold");
    };
  }

  OptionalInt add(Link child, byte[] childKey);

  byte[] blinded();

  Step stepFor(int slot);

  Optional<ViewKey> key(List<Step> steps, byte[] terms);

  void erase();

  /** No more children are awaited. Returns whether to answer now or, at the root, to decide. */
  default boolean close() {
    return true;
  }

  default boolean isClosed() {
    return false;
  }

  default void receive(Link from, byte[] body) {}

  default void lose(Link child) {}

  /** Whether the attempt can no longer give a key. */
  default boolean hasFailed() {
    return false;
  }
}
