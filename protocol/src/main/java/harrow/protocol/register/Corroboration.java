package harrow.protocol.register;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.protocol.frame.RegisterFrame.Attest;
import harrow.protocol.frame.RegisterFrame.Attestation;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from taking one neighbour's word for who is missing (G12). That neighbour must bring
 * another member's signature on the same list, so the node needs no second link. Each collection
 * has two entries for each neighbour at most.
 */
final class Corroboration {
  private static final String LABEL = "harrow absent from view";

  /** A request and its answer, with the packets that carry them. */
  private static final int EXCHANGE_BYTES = 250;

  /** A neighbour may want a signature for itself, and this node's for somebody else. */
  private record Asker(Link link, boolean byAnother) {}

  private final Station station;
  private final Register register;
  private final Pacer pacer;

  /** The requests that wait for this node's list to be the one that they name. */
  private final Map<Asker, Attest> owed = new LinkedHashMap<>();

  // These four are about the present list.
  private @Nullable Link consulted;
  private @Nullable Attestation brought;
  private final Set<Link> asked = new HashSet<>();
  private final Map<Link, Attestation> answers = new LinkedHashMap<>();

  /** A signature names it, so that one from an earlier view of the same members is of no use. */
  private long view;

  private Roster roster = Roster.EMPTY;
  private Register.Absent absent = Register.Absent.NOBODY;
  private byte @Nullable [] statement;
  private long list;
  private boolean isCorroborated;

  /**
   * Those whom the corroborated view listed as only passing. It says nothing of their belonging.
   */
  private List<String> visitors = List.of();

  Corroboration(Station station, Register register, Pacer pacer) {
    this.pacer = pacer;
    this.station = station;
    this.register = register;
  }

  /**
   * A node that comes with one companion or none may have missed anything. With more, one of them
   * could attest to whatever they had all been told, so asking again would prove nothing.
   */
  void onView(long id, Roster next, List<Member> movers) {
    view = id;
    statement = null;
    isCorroborated =
        isCorroborated
            && movers.stream()
                    .filter(each -> !each.name().equals(station.identity.name()))
                    .limit(2)
                    .count()
                == 2
            && visitors.stream().allMatch(name -> next.indexOf(name) >= 0);
  }

  void onAbsent(Roster view, Register.Absent latest) {
    roster = view;
    absent = latest;
    statement = null;
  }

  void onAttest(Link from, Attest request) {
    owed.put(new Asker(from, request.byAnother()), request);
  }

  void onAttestation(Link from, Attestation answer) {
    if (answer.list() == list && from.equals(consulted) && !answer.witness().equals(from.name())) {
      brought = answer;
    } else if (answer.list() == list && asked.contains(from)) {
      answers.put(from, answer);
    }
  }

  /** The link is no edge of the tree any more, or has lost what was on it. */
  void forget(Link link) {
    owed.keySet().removeIf(asker -> asker.link.equals(link));
    asked.remove(link);
    answers.remove(link);
    if (link.equals(consulted)) {
      consulted = null;
      brought = null;
    }
  }

  /** Whether the list rests on one member's word, although the view has others. */
  boolean isLacking(Roster members) {
    return !isCorroborated && members.size() > 2;
  }

  /** An edge that was made anew may have lost a request at its other end. */
  void askAgain() {
    consulted = brought == null ? null : consulted;
    asked.retainAll(answers.keySet());
  }

  boolean isIdle() {
    return !isLacking(roster) && owed.isEmpty();
  }

  /**
   * Returns whether the list has just been corroborated.
   *
   * @param isBehind whether some neighbour may know of more absent devices
   */
  boolean poll(Set<Link> neighbours, boolean isBehind, boolean isCalm) {
    boolean seeks = isLacking(roster) && !isBehind;
    if (!seeks && owed.isEmpty()) {
      return false;
    }
    List<Link> members =
        neighbours.stream().filter(link -> roster.indexOf(link.name()) >= 0).toList();
    byte[] signed = statement();
    owed.entrySet()
        .removeIf(each ->
            !isBehind
                && each.getValue().list() == list
                && serve(each.getKey().link, each.getValue(), members));
    if (seeks) {
      isCorroborated =
          members.size() > 1
              || (members.size() == 1 && isAttested(members.getFirst(), signed, isCalm));
    }
    if (!seeks || !isCorroborated) {
      return false;
    }
    visitors =
        roster.members().stream()
            .map(Member::name)
            .filter(name -> !register.belongs(name))
            .toList();
    return true;
  }

  private boolean isAttested(Link through, byte[] signed, boolean isCalm) {
    if (!through.equals(consulted)
        && (!through.isFar()
            || (isCalm && (pacer.takeRequest() || pacer.allows(through, Pacer.Share.MODEST))))) {
      consulted = through;
      brought = null;
      new Attest(register.group, list, true).sendTo(through);
      if (through.isFar()) {
        pacer.onSent(through, EXCHANGE_BYTES);
      }
    }
    if (!(brought instanceof Attestation answer)) {
      return false;
    }
    int place = roster.indexOf(answer.witness());
    if (place < 0
        || answer.witness().equals(through.name())
        || answer.witness().equals(station.identity.name())
        || !(station.credentials.find(roster.get(place).credential())
            instanceof Credential witness)) {
      return false;
    }
    brought = null;
    return witness.grants(register.group) && witness.verify(LABEL, signed, answer.signature());
  }

  /** Returns whether the request has been answered. One signature serves all who ask for it. */
  private boolean serve(Link to, Attest request, List<Link> members) {
    if (to.isFlooded()) {
      return false;
    } else if (!request.byAnother()) {
      byte[] signature = station.identity.sign(LABEL, statement());
      new Attestation(register.group, list, station.identity.name(), signature).sendTo(to);
      return true;
    }
    for (Map.Entry<Link, Attestation> answer : answers.entrySet()) {
      if (!answer.getValue().witness().equals(to.name())) {
        answer.getValue().sendTo(to);
        return true;
      }
    }
    if (asked.stream().allMatch(to::equals)) {
      members.stream()
          .filter(link -> !link.equals(to))
          .min(Comparator.comparing(Link::isFar).thenComparing(Link::name))
          .ifPresent(witness -> {
            asked.add(witness);
            new Attest(register.group, list, false).sendTo(witness);
          });
    }
    return false;
  }

  private byte[] statement() {
    if (statement == null) {
      Writer out =
          new Writer(128)
              .text(register.group)
              .id(view)
              .raw(roster.digest())
              .flag(absent.hasUnnamed());
      statement = Hash.of(LABEL, out.list(absent.names(), (name, to) -> to.text(name)).toBytes());
      long latest = new Reader(statement).id();
      if (latest != list) {
        list = latest;
        consulted = null;
        brought = null;
        asked.clear();
        answers.clear();
      }
    }
    return statement;
  }
}
