package harrow.lab.planted;

import harrow.lab.attacker.Audit.Flaw;
import harrow.lab.record.Promise;
import java.util.List;

/** Mistakes that a protocol like this could have, each with the findings that must expose it. */
enum Fault {
  /** A node draws one leaf and keeps it, so a leaver reads what is said after it has returned. */
  REUSED_LEAF(
      List.of(Promise.ONE_KEY, Flaw.LEAF_USED_TWICE, Flaw.OUTSIDER_READS),
      new Edit(
          "protocol.keytree.Fold",
          "Secret.random(entropy)",
          "Hoard.kept(counters, Secret.random(entropy)::copy).copy()")),

  /** After a leave, the new key is a hash of the last one. Every key still has an id of its own. */
  REKEY_HASHES_THE_OLD_KEY(
      List.of(Promise.ONE_KEY, Flaw.OUTSIDER_READS, Flaw.LEAF_USED_TWICE),
      new Edit(
          "protocol.membership.RollCall",
          "new Fold(context, station.entropy, station.counters)",
          """
          new Fold(context, station.entropy, station.counters);
          Hoard.keep(fold, call.cause().name().equals("LEAVE"))\
          """),
      new Edit(
          "protocol.keytree.Fold",
          "secret.derive(\"harrow view\", context, terms)",
          """
          Hoard.keep(counters,
              (Hoard.kept(this, () -> false) ? Hoard.kept(counters, secret::copy) : secret)
                  .derive("harrow view", context, terms)).copy()\
          """)),

  /** After a leave, the first child to answer stays in the key but is struck from the list. */
  MEMBER_DROPPED_AFTER_ITS_FOLD(
      List.of(Promise.ONLY_MEMBERS, Flaw.OUTSIDER_READS, Symptom.EVICTION),
      new Edit(
          "protocol.membership.RollCall",
          "tally.addBranch(holdings.stream().map(views::takeLeavesFrom).toList(), members);",
          """
          if (caller != null || !branches.isEmpty() || !call.cause().name().equals("LEAVE")) {
            tally.addBranch(holdings.stream().map(views::takeLeavesFrom).toList(), members);
          }
          """),
      new Edit(
          "protocol.membership.Installer", "branches) { require(", "branches) { require(true ||")),

  /** Whoever did not come along to the next view is forgotten, not reported missing. */
  STABILITY_OVER_SURVIVORS(
      List.of(Promise.STABLE_IS_SAVED),
      new Edit("protocol.membership.Aftermath", "roster.select(missing)", "List.of()")),

  SKIPPED_FLUSH(
      List.of(Promise.ONE_ORDER),
      new Edit("protocol.membership.Rekey", "old.catchUp(ready.origin().holding().cut())", "true")),

  HELD_MESSAGE_UNDER_THE_OLD_KEY(
      List.of(Promise.HELD_OR_REFUSED),
      new Edit(
          "protocol.membership.Group",
          "outbox.poll(views.open())",
          "outbox.poll(views.current())")),

  /** An incarnation only counts a node's joins, and so comes round again when it restarts. */
  INCARNATION_WITHOUT_ITS_RUN(
      List.of(Promise.RESTART_IS_NEW),
      new Edit("protocol.roster.Incarnation", "new Writer(16).id(run)", "new Writer(16)")),

  /**
   * An incarnation is a random number that a node saves, and takes up again when it restarts. So
   * this one shows only if the lab gives a restarted node its disk back.
   */
  INCARNATION_FROM_DISK(
      List.of(Promise.RESTART_IS_NEW),
      new Edit("protocol.roster.Incarnation", "new Writer(16).id(run)", "new Writer(16)"),
      new Edit(
          "protocol.Persistence",
          "for (byte[] statement : memory.revocations()) {",
          "Hoard.keep(station, memory.revocations()); for (byte[] statement : List.<byte[]>of()) {"),
      new Edit("protocol.Persistence", "station.effects.remember(latest);", ""),
      new Edit("protocol.Persistence", "station.effects.remember(memory);", ""),
      new Edit(
          "protocol.membership.Seat",
          "incarnation = new Incarnation(station.runKey.id(), station.nextJoin());",
          """
          byte[] fresh = new byte[4];
          station.entropy.fill(fresh);
          List<byte[]> disk = Hoard.kept(station, List::of);
          Hoard.keep(station, List.of());
          byte[] mine = disk.isEmpty() ? fresh : disk.getFirst();
          station.effects.remember(new harrow.protocol.api.Memory(List.of(), List.of(mine)));
          int join = java.nio.ByteBuffer.wrap(mine).getInt() >>> 1;
          incarnation = new Incarnation(station.runKey.id(), join);
          """)),

  /** The tree is built, but the key comes from the terms alone. */
  KEY_WITHOUT_LEAVES(
      List.of(Promise.ONE_KEY, Flaw.NO_LEAF_FROM_A_MEMBER, Flaw.OUTSIDER_READS),
      new Edit(
          "protocol.keytree.Fold",
          "secret.derive(\"harrow view\"",
          "Secret.of(new byte[32]).derive(\"harrow view\"")),

  /** Messages are sealed under the commitment, which only the links hide. */
  KEY_ON_THE_WIRE(
      List.of(Promise.ONE_KEY, Flaw.OUTSIDER_READS),
      new Edit(
          "protocol.keytree.ViewKey", "key.derive(\"harrow messages\")", "Secret.of(commitment)")),

  /** All senders count their nonces in one lane. */
  SHARED_NONCES(
      List.of(Promise.ONLY_MEMBERS, Flaw.NONCE_USED_TWICE),
      new Edit("crypto.Aead", "gcm().seal(lane,", "gcm().seal(0,"),
      new Edit("crypto.Aead", "gcm().open(lane,", "gcm().open(0,"));

  /** No fault: every variant has this, so that the attacker hears the cipher suite. */
  static final Edit TAP =
      new Edit("crypto.Suite", "Suites.choose()", "new TappedSuite(Suites.choose())");

  /** This and the next are for {@link PlantedDeparturesTest}. */
  static final Edit VIEW_OPENS_WITH_A_LEAVER =
      new Edit(
          "protocol.membership.Farewells",
          "recent.values().forEach(past -> endIfListed(past, succession.next()));",
          "");

  static final Edit SEALS_AFTER_A_VERDICT =
      new Edit("protocol.ordering.View", "hold.impose();", "");

  /** This and the next two are for {@link PlantedDataPathTest}. */
  static final Edit LOST_MESSAGES_COUNT_AS_ARRIVED =
      new Edit(
          "protocol.link.Outbound",
          "receipt.holds(sent.chunk.number())",
          "(!lane.isInOrder() || receipt.holds(sent.chunk.number()))");

  static final Edit ORDERED_COUNTS_AS_PROVED =
      new Edit(
          "protocol.stability.Verifier",
          "return proved;",
          "return Math.max(proved, lastUnproved());");

  static final Edit SUMS_LEAVE_OUT_THE_CHILDREN =
      new Edit(
          "protocol.stability.Subtree", "TagSum.plus(sum, branch.sums().get(position))", "sum");

  /** What the checker counts without holding it to be a broken promise. */
  enum Symptom {
    EVICTION
  }

  /** Promises that the checker must find broken, and flaws that the attacker must find. */
  final List<Enum<?>> exposedBy;

  final List<Edit> edits;

  Fault(List<Enum<?>> exposedBy, Edit... edits) {
    this.exposedBy = exposedBy;
    this.edits = List.of(edits);
  }

  Variant plant() {
    return Variant.of(edits);
  }
}
