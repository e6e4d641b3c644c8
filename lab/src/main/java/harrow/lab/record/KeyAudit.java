package harrow.lab.record;

import java.util.List;

/** The {@code audit} of a {@code view} event: what a node says that it did to agree on the key. */
public record KeyAudit(
    long leaf,
    long subtree,
    long parent,
    List<Long> children,
    long top,
    long origin,
    long specimen) {
  /** The parent of the root, and the origin of a key that comes from no tree. */
  public static final long NONE = 0;
}
