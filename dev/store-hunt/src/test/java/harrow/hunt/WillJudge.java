package harrow.hunt;

import static harrow.hunt.Finding.Rule.FALSE_WILL;
import static harrow.hunt.Finding.Rule.NO_WILL;

import harrow.hunt.History.Entry;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges that a will is fired when its claim ends, and only then. */
final class WillJudge {
  private final History history;
  private final List<Finding> findings;
  private final Map<String, Entry<Fact.Stored>> stored;
  private final Map<String, Entry<Fact.Release>> releases;
  private final Set<String> refused;

  WillJudge(History history, List<Finding> findings) {
    this.history = history;
    this.findings = findings;
    stored = history.first(Fact.Stored.class, Fact.Stored::label);
    releases = history.first(Fact.Release.class, Fact.Release::claim);
    refused = history.refused();
    releases.values().removeIf(release -> refused.contains(release.fact().label()));
  }

  void judge() {
    history.all(Fact.Claim.class).forEach(this::judge);
  }

  private void judge(Entry<Fact.Claim> claim) {
    String label = claim.fact().label();
    var firings =
        history.all(Fact.Value.class).stream()
            .filter(it -> it.fact().label().equals(label))
            .toList();
    Entry<Fact.Release> release = releases.get(label);
    if (!firings.isEmpty() && !mayFire(claim, release, firings.getFirst())) {
      findings.add(FALSE_WILL.of("%s, of %s", firings.getFirst(), claim));
    }
    Entry<?> end = history.end();
    boolean isDue = release == null ? !history.isOpen(claim.client(), end) : release.fact().fire();
    // Once it is on a disk, it is owed to the others as any value is.
    if (isDue
        && !history.voidKeys().contains(claim.fact().name())
        && stored.containsKey(label)
        && history.inService().contains(claim.device())
        && history.lasts(claim, end)
        && history.all(Fact.Claim.class).stream().noneMatch(other -> mayOutrank(other, claim))
        && firings.stream().allMatch(it -> it.fact().live())) {
      findings.add(NO_WILL.of("%s", claim));
    }
  }

  private boolean mayFire(Entry<Fact.Claim> claim, Entry<Fact.Release> release, Entry<?> firing) {
    boolean isOpen = history.isOpen(claim.client(), firing);
    boolean hasEnded =
        !isOpen || history.happened(Fact.Change.STOPPING, claim.device(), claim, firing);
    if (release == null || firing.isBefore(release)) {
      return hasEnded;
    }
    boolean isDiscarded =
        stored.containsKey(release.fact().label()) && history.lasts(release, firing);
    return release.fact().fire() || (hasEnded && !isDiscarded);
  }

  private boolean mayOutrank(Entry<Fact.Claim> other, Entry<Fact.Claim> claim) {
    String label = other.fact().label();
    return other.fact().name().equals(claim.fact().name())
        && !refused.contains(label)
        && (!stored.containsKey(label) || stampOf(other).compareTo(stampOf(claim)) > 0);
  }

  private String stampOf(Entry<Fact.Claim> claim) {
    return stored.get(claim.fact().label()).fact().stamp();
  }
}
