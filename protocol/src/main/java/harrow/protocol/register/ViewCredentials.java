package harrow.protocol.register;

import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gets a member the credentials of all others in its view, by choosing whom to ask (G3). */
public final class ViewCredentials {
  /** A handshake costs about as many bytes as five credentials, and a round trip besides. */
  private static final int WORTH_A_HANDSHAKE = 8;

  /** Between rounds of asking others. It doubles after every third, up to 16 times this. */
  private static final long ROUND_US = 5 * Promised.LONGEST_RTT_US;

  private static final int MAX_DOUBLINGS = 4;

  /** By then every kind of source has been asked. */
  private static final int OVERDUE_ROUNDS = 4;

  /** In one round. A view may list thousands who do not exist. */
  private static final int MAX_DIALS = 8;

  /**
   * A member whose credential is not held.
   *
   * @param head the best member of its site
   * @param branch the child by which it answered the roll call, if it did so through this member
   */
  private record Lack(Member member, Member head, @Nullable Link branch) {}

  private final Station station;
  private final Links links;
  private final Tree tree;
  private final CredentialExchange exchange;
  private final List<Lack> lacks = new ArrayList<>();
  private Roster roster = Roster.EMPTY;
  private int round;
  private final Set<Member> dialled = new HashSet<>();
  private long roundUs;
  private int fruitlessRounds;

  public ViewCredentials(Station station, Links links, Tree tree, CredentialExchange exchange) {
    this.station = station;
    this.links = links;
    this.tree = tree;
    this.exchange = exchange;
  }

  /** A view has been decided. The branches say through which child each name has answered. */
  public void onDecided(Roster decided, Supplier<Map<String, Channel>> branches) {
    BitSet held = lacks.isEmpty() ? decided.placesOfSame(roster) : new BitSet();
    roster = decided;
    // An audit has had its chance. Otherwise the count goes on, as a liar may invent a new name.
    if (areOverdue() || lacks.stream().anyMatch(lack -> holds(lack.member))) {
      fruitlessRounds = 0;
    }
    lacks.clear();
    Map<String, Channel> branchOf = null;
    Member head = roster.get(0);
    for (int place = 0; place < roster.size(); place++) {
      Member member = roster.get(place);
      head = Rank.sameSite(head.rank(), member.rank()) ? head : member;
      if (!held.get(place) && !holds(member)) {
        branchOf = branchOf == null ? branches.get() : branchOf;
        lacks.add(
            new Lack(
                member,
                head,
                branchOf.get(member.name()) instanceof Channel branch
                    ? links.find(branch.name())
                    : null));
      }
    }
    if (lacks.isEmpty()) {
      round = fruitlessRounds = 0;
      return;
    }
    Map<Member, Integer> lackingBySite = new HashMap<>();
    lacks.forEach(lack -> lackingBySite.merge(lack.head, 1, Integer::sum));
    dialled.clear();
    for (Lack lack : lacks) {
      if (!exchange.isOnItsWay(lack.member.credential())
          && firstChoice(lack, lackingBySite.getOrDefault(lack.head, 0)) instanceof Link source) {
        exchange.fetch(lack.member.credential(), source);
      }
    }
    exchange.flush();
    // The rounds outlast a view, or one that withholds would need only to keep the views changing.
    if (round == 0) {
      beginRound();
    }
  }

  private @Nullable Link firstChoice(Lack lack, int lackingOfItsSite) {
    if (lack.branch != null) {
      return lack.branch;
    }
    Link parent = tree.parentLink();
    if (parent == null || !parent.isFar()) {
      return parent;
    }
    // Each site serves its own credentials, which spares the root's uplink.
    if (links.find(lack.head.name()) instanceof Link head && head.isLively()) {
      return head;
    }
    return lackingOfItsSite >= WORTH_A_HANDSHAKE && linkTo(lack.head) instanceof Link head
        ? head
        : parent;
  }

  public void poll() {
    if (round == 0 || !station.agenda.due(roundUs)) {
      return;
    }
    fruitlessRounds = lacks.removeIf(lack -> holds(lack.member)) ? 0 : fruitlessRounds + 1;
    if (lacks.isEmpty()) {
      round = fruitlessRounds = 0;
      return;
    }
    dialled.clear();
    List<Link> fellows =
        links.all().stream()
            .filter(
                link -> link.isLively() && !tree.isParent(link) && roster.indexOf(link.name()) >= 0)
            .toList();
    Link fellow = fellows.isEmpty() ? null : fellows.get(station.pick(fellows.size()));
    for (Lack lack : lacks) {
      if (!exchange.isOnItsWay(lack.member.credential())
          && laterChoice(lack, fellow) instanceof Link source) {
        exchange.fetch(lack.member.credential(), source);
      }
    }
    exchange.flush();
    beginRound();
  }

  /**
   * It tries in turn the way along the tree, some other member, and the holder or its site's head.
   */
  private @Nullable Link laterChoice(Lack lack, @Nullable Link fellow) {
    Link alongTree =
        lack.branch != null && tree.child(lack.branch) != null ? lack.branch : tree.parentLink();
    Link choice =
        switch (round % 3) {
          // Within a site the fault is more likely further up, and its head deals with that.
          case 1 ->
              alongTree != null
                      && alongTree.isFar()
                      && exchange.hasAsked(alongTree, lack.member.credential())
                  ? linkTo(alongTree.name().equals(lack.head.name()) ? lack.member : lack.head)
                  : alongTree;
          case 2 -> fellow;
          // One dial serves a whole site, and a round has only a few. Later rounds ask the holder.
          default ->
              round == 3
                      && linkTo(lack.head) instanceof Link head
                      && !exchange.hasAsked(head, lack.member.credential())
                  ? head
                  : null;
        };
    return choice != null ? choice : linkTo(lack.member);
  }

  private @Nullable Link linkTo(Member member) {
    if (links.find(member.name()) instanceof Link link && link.hasSession()) {
      return link;
    }
    boolean isMe = member.name().equals(station.identity.name());
    return !isMe && links.hasRoomFor(member.contact()) && mayDial(member)
        ? links.to(member.contact())
        : null;
  }

  private boolean mayDial(Member member) {
    return dialled.contains(member) || (dialled.size() < MAX_DIALS && dialled.add(member));
  }

  /** Whether some have been asked for in every way, and none of them has come. */
  public boolean areOverdue() {
    return fruitlessRounds >= OVERDUE_ROUNDS;
  }

  private void beginRound() {
    roundUs = station.nowUs() + (ROUND_US << Math.min(round++ / 3, MAX_DOUBLINGS));
    station.agenda.wakeAt(roundUs);
  }

  private boolean holds(Member member) {
    return station.credentials.find(member.credential()) != null;
  }
}
