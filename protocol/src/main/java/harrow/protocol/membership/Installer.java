package harrow.protocol.membership;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.frame.Receipts;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.keytree.Fold;
import harrow.protocol.keytree.Step;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last step of a {@link RollCall}: checks the terms, computes the key, and passes the install
 * down (V5, V6).
 */
final class Installer {
  /** A view that has passed every check. */
  record Decision(Terms terms, ViewKey key, Evidence evidence) {}

  private final Station station;
  private final Call call;
  private final @Nullable Channel caller;
  private final Views views;
  private final Fold fold;
  private final List<RollCall.Branch> branches;
  private final Set<Channel> left = new HashSet<>();

  /** The fold and the branches are the roll call's own, and grow as its answers come. */
  Installer(
      Station station,
      Call call,
      @Nullable Channel caller,
      Views views,
      Fold fold,
      List<RollCall.Branch> branches) {
    this.station = station;
    this.call = call;
    this.caller = caller;
    this.views = views;
    this.fold = fold;
    this.branches = branches;
  }

  void withholdFrom(Channel child) {
    left.add(child);
  }

  /** At the root, with the evidence of all who have answered. */
  Decision decide(Tally tally, Member me, Evidence all) {
    List<Receipts> totals = all.receipts().stream().map(Receipts::matched).toList();
    Terms terms = tally.terms(me, totals, views.current() instanceof View old && old.isClosed());
    check(terms, me);
    ViewKey key = fold.key(List.of(), terms.encode()).orElseThrow();
    Evidence evidence = new Evidence(totals);
    relay(terms, key.commitment(), List.of(), evidence);
    return new Decision(terms, key, evidence);
  }

  /** Below the root, with the members that the install lists. */
  Decision accept(Install install, Roster roster, Member me) {
    Terms terms =
        new Terms(
            roster, install.sequencer(), install.origins(), install.marked(), install.closed());
    check(terms, me);
    require(!install.steps().isEmpty(), "no steps");
    ViewKey key =
        fold.key(install.steps(), terms.encode())
            .orElseThrow(() -> new MalformedException("a false step"));
    if (!MessageDigest.isEqual(key.commitment(), install.commitment())) {
      key.erase();
      throw new MalformedException("our leaf leads to another key");
    }
    Evidence evidence = new Evidence(install.receipts());
    relay(terms, install.commitment(), install.steps(), evidence);
    return new Decision(terms, key, evidence);
  }

  /** V6: everyone with whom we made an exchange must be listed, and nobody revoked may be. */
  private void check(Terms terms, Member me) {
    Roster roster = terms.roster();
    int place = roster.indexOf(me);
    require(place >= 0 && roster.get(place).equals(me), "we are not listed as we answered");
    require(
        terms.sequencer() < roster.size() && (terms.sequencer() == place) == (caller == null),
        "a false sequencer");
    require(caller == null || lists(roster, caller, caller.run()), "our parent is not listed");
    for (RollCall.Branch branch : branches) {
      require(lists(roster, branch.link(), branch.run()), "a child is not listed");
    }
    require(!listsRevoked(station, roster), "a revoked device is listed");
  }

  private static boolean lists(Roster roster, Channel peer, long run) {
    int place = roster.indexOf(peer.name());
    return place >= 0 && isProved(roster.get(place), peer, run);
  }

  static boolean isProved(Member member, Channel peer, long run) {
    Credential credential = peer.credential();
    return credential != null && member.isProvedBy(credential, run);
  }

  /** A node that is revoked itself goes on alone, as it would if it had not heard. */
  static boolean listsRevoked(Station station, Roster roster) {
    return roster.size() > 1
        && !station.revocations.isEmpty()
        && roster.members().stream()
            .anyMatch(member -> station.revocations.covers(member.name(), member.generation()));
  }

  private void relay(Terms terms, byte[] commitment, List<Step> mine, Evidence evidence) {
    Map<List<Roster>, Delta> deltas = new HashMap<>();
    for (RollCall.Branch branch : branches) {
      if (left.contains(branch.link())) {
        continue;
      }
      Delta delta =
          deltas.computeIfAbsent(
              branch.bases(), shared -> Delta.between(shared, terms.roster().members()));
      List<Step> steps = new ArrayList<>(mine);
      steps.addFirst(fold.stepFor(branch.slot()));
      new Install(
              call.group(),
              call.attempt(),
              delta,
              terms.sequencer(),
              terms.origins(),
              terms.marked(),
              terms.closed(),
              commitment,
              steps,
              Receipts.forBranch(evidence.receipts(), branch.evidence().receipts()))
          .sendTo(branch.link());
      // A head installs many groups at once, and its children need not wait for all of them.
      branch.link().push();
    }
  }
}
