package harrow.lab.attacker;

import harrow.lab.attacker.Transcript.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges the part of promises 1, 2 and 7 that no client can see. */
public final class Audit {
  public enum Flaw {
    /** Those whom a view does not list can open it. */
    OUTSIDER_READS,
    /** The attacker is too weak to be believed: it cannot do what a member did. */
    MEMBER_CANNOT_READ,
    NO_LEAF_FROM_A_MEMBER,
    LEAF_USED_TWICE,
    NONCE_USED_TWICE
  }

  private final Transcript transcript;
  private final Attacker attacker;
  private final List<Victim> victims;
  private final Map<Flaw, List<String>> flaws = new EnumMap<>(Flaw.class);

  private Audit(Transcript transcript, Attacker attacker) {
    this.transcript = transcript;
    this.attacker = attacker;
    victims = transcript.victims();
  }

  /** What was found of each kind, in words. */
  public static Map<Flaw, List<String>> of(Transcript transcript) {
    return of(transcript, new Attacker(transcript));
  }

  static Map<Flaw, List<String>> of(Transcript transcript, Attacker attacker) {
    if (transcript.views.isEmpty()) {
      throw new AssertionError("no view was installed, so there is nothing to attack");
    }
    if (2 * transcript.datagramsStripped < transcript.datagrams) {
      throw new AssertionError("the tap no longer sees through the links' encryption");
    }
    Audit audit = new Audit(transcript, attacker);
    audit.victims.forEach(audit::takeMember);
    transcript.views.values().forEach(audit::takeOutsiders);
    audit.traceLeaves();
    audit.countUses();
    return audit.flaws;
  }

  /** Given only what it drew, since being handed the key would show nothing. */
  private void takeMember(Victim victim) {
    Attacker.Knowledge knowledge = attacker.given(victim.drawn());
    for (String id : victim.installed()) {
      if (!knowledge.opensAllOf(transcript.views.get(id))) {
        found(Flaw.MEMBER_CANNOT_READ, victim + " installed " + transcript.views.get(id));
      }
    }
  }

  /** More loot never opens less, so the largest coalition speaks for all smaller ones. */
  private void takeOutsiders(View view) {
    List<Victim> outsiders = victims.stream().filter(victim -> !victim.isListedIn(view)).toList();
    if (opens(outsiders, view)) {
      List<Victim> needed = new ArrayList<>(outsiders);
      for (Victim victim : outsiders.reversed()) {
        needed.remove(victim);
        if (!opens(needed, view)) {
          needed.add(victim);
        }
      }
      found(Flaw.OUTSIDER_READS, view + " is opened by the packets and the secrets of " + needed);
    }
  }

  private boolean opens(List<Victim> coalition, View view) {
    return attacker
        .given(coalition.stream().flatMap(victim -> victim.held().stream()).toList())
        .opensAnyOf(view);
  }

  private void traceLeaves() {
    Lineage lineage = new Lineage(transcript);
    Map<Value, View> users = new HashMap<>();
    for (View view : transcript.views.values()) {
      Set<Value> leaves = lineage.leavesOf(view.key());
      for (String member : view.members()) {
        if (Collections.disjoint(leaves, drawnBy(victims, member))) {
          found(Flaw.NO_LEAF_FROM_A_MEMBER, member + " has no part in the key of " + view);
        }
      }
      for (Value leaf : leaves) {
        View earlier = users.put(leaf, view);
        if (earlier != null) {
          found(Flaw.LEAF_USED_TWICE, "one secret is in both " + earlier + " and " + view);
        }
      }
    }
  }

  /** What the node drew while it was that incarnation. */
  static Set<Value> drawnBy(List<Victim> victims, String member) {
    return victims.stream()
        .filter(victim -> victim.name().equals(member))
        .map(Victim::drawn)
        .findFirst()
        .orElse(Set.of());
  }

  /** This also covers abandoned attempts, and the links' handshakes and packets. */
  private void countUses() {
    Set<Value> seen = new HashSet<>();
    for (Tap tap : transcript.taps) {
      for (Value secret : tap.draws()) {
        if (!seen.add(secret) || transcript.blindings.getOrDefault(secret, 0) > 1) {
          found(Flaw.LEAF_USED_TWICE, secret + " was drawn or blinded more than once");
        }
      }
    }
    transcript.repeatedSealings.forEach(again -> found(Flaw.NONCE_USED_TWICE, again.toString()));
  }

  private void found(Flaw flaw, String what) {
    flaws.computeIfAbsent(flaw, _ -> new ArrayList<>()).add(what);
  }
}
