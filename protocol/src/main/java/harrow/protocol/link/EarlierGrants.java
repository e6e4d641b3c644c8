package harrow.protocol.link;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import java.util.List;
import java.util.stream.Stream;

/** G17: the earlier credentials that a peer has shown on its link, each for its own groups. */
public final class EarlierGrants {
  private EarlierGrants() {}

  /** Whether one of that generation is worth the check of its signature. */
  public static boolean lacks(Link link, int generation) {
    List<Credential> held = link.peer.earlier();
    return held.size() < Identity.MAX_EARLIER
        && held.stream().noneMatch(each -> each.generation() == generation);
  }

  /** It must have been checked, and have the keys that the link has proved. */
  public static void add(Link link, Credential shown) {
    link.peer.setEarlier(Stream.concat(link.peer.earlier().stream(), Stream.of(shown)).toList());
    link.reviewGrants();
  }

  /** The reset takes the peer out of those groups' trees, and its valid credential goes on. */
  static void dropRevoked(Link link, Links links) {
    List<Credential> valid =
        link.peer.earlier().stream().filter(each -> !links.isRevoked(each)).toList();
    if (valid.size() < link.peer.earlier().size()) {
      link.peer.setEarlier(valid);
      link.reviewGrants();
      link.abandon();
    }
  }
}
