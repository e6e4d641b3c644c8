package harrow.protocol.api;

import java.util.List;

/**
 * A member's public account of how it came by a view's cipher (K6). One says little, but those of
 * all members must fit together. Each number is the first eight bytes of a public value.
 *
 * @param origin the mark that the cipher's key inherited, or 0 if it descends from no marked secret
 * @param specimen the tag of an empty message, sealed as this member's own are
 */
public record Audit(Place place, long origin, long specimen) {
  /**
   * Where a member was in the key tree.
   *
   * @param leaf its blinded leaf
   * @param subtree the blinded key with which it answered; 0 at the root
   * @param parent the blinded leaf with which it made its first exchange upwards; 0 at the root
   * @param children the blinded keys that it folded in
   * @param top the mark of the secret that it climbed to
   */
  public record Place(long leaf, long subtree, long parent, List<Long> children, long top) {}
}
