package harrow.store;

import harrow.protocol.api.Belonging;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Chooses whom to exchange with around members that may not hold some kept messages (H5).
 *
 * <p>Such members cut the tree into parts. The top of each part turns to the first recipient of its
 * site, and that one to the first of the view, which joins the parts up again.
 */
final class Bypass {
  private Set<String> last = Set.of();
  private List<Object> lastTerms = List.of();

  /** Those who belong or are present have changed. */
  void forget() {
    lastTerms = List.of();
  }

  /**
   * The members that this node turns to.
   *
   * @param parent empty at the root
   * @param guests those that have turned to this node
   * @param unsound the neighbours whose disks fail
   */
  Set<String> choose(Posts posts, String parent, Set<String> guests, Set<String> unsound) {
    List<Object> terms = List.of(parent, guests, unsound, posts.feeds.version());
    if (!terms.equals(lastTerms)) {
      lastTerms = terms;
      last = chooseAfresh(posts, parent, guests, unsound);
    }
    return last;
  }

  private static Set<String> chooseAfresh(
      Posts posts, String parent, Set<String> guests, Set<String> unsound) {
    String self = posts.records.self().name();
    Entitlement entitlement = posts.feeds.entitlement;
    Map<String, Belonging.Present> present = entitlement.belonging().present();
    Set<String> chosen = new TreeSet<>();
    if (!(present.get(self) instanceof Belonging.Present me)) {
      return chosen;
    }
    long nowUs = posts.records.nowUs();
    Set<List<Object>> seen = new HashSet<>();
    for (Feed feed : posts.feeds.all()) {
      Predicate<String> admitted = member -> entitlement.firstAdmitted(feed, member) == 1;
      if (!posts.feeds.isOffered(feed, nowUs)
          || !seen.add(List.of(feed.header.recipients(), feed.extent.addendum.fingerprint()))
          || !posts.mayHold(feed)) {
        continue;
      }
      // An author that is only passing is given nothing, but has something to give.
      boolean isTop =
          parent.isEmpty() || unsound.contains(parent)
              ? !present.keySet().stream().allMatch(admitted)
              : !admitted.test(parent);
      if (isTop
          || guests.stream()
              .anyMatch(guest ->
                  entitlement.firstFor(feed, guest, Integer.MAX_VALUE) != Entitlement.NONE)) {
        List<String> all = present.keySet().stream().filter(admitted).toList();
        List<String> near =
            present.entrySet().stream()
                .filter(each -> each.getValue().site().equals(me.site()))
                .map(Map.Entry::getKey)
                .filter(admitted)
                .toList();
        List<String> tried = Detours.upToFirstSound(near, unsound);
        chosen.addAll(tried);
        if (tried.contains(self) || unsound.containsAll(tried)) {
          chosen.addAll(Detours.upToFirstSound(all, unsound));
        }
      }
    }
    chosen.remove(self);
    return chosen;
  }
}
