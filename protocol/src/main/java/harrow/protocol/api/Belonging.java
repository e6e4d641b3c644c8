package harrow.protocol.api;

import harrow.crypto.Credential;
import java.util.Collections;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who belongs to a group, as far as this node knows.
 *
 * @param generations of each device that belongs, present or not
 * @param left the devices that have signed a leave
 * @param present the members of the latest view, in the order that all of them have
 */
public record Belonging(
    Map<String, Integer> generations,
    Set<String> left,
    SequencedMap<String, Present> present,
    Seniority seniority) {
  public static final Belonging UNKNOWN =
      new Belonging(Map.of(), Set.of(), Collections.emptyNavigableMap());

  public Belonging(
      Map<String, Integer> generations, Set<String> left, SequencedMap<String, Present> present) {
    this(generations, left, present, Seniority.UNKNOWN);
  }

  /**
   * A member of the view.
   *
   * @param generation that of its credential, or of a wider one under which it has registered
   * @param credential null until that has been fetched
   */
  public record Present(int generation, String site, @Nullable Credential credential) {}

  public @Nullable Credential credentialOf(String member) {
    return present.get(member) instanceof Present found ? found.credential : null;
  }
}
