package harrow.protocol.membership;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.frame.Voucher;
import harrow.protocol.link.Channel;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A subtree's signed answers in an audit (V20). An honest child has checked its own children's in
 * the same way, so a missing or false voucher is the child's own lie.
 */
final class Vouchers {
  private static final String LABEL = "harrow answer";

  /** Enough to show twins. Of more, the third waits for the next attempt. */
  private static final int MAX_FOR_A_NAME = 2;

  /** What one takes in memory besides its credential (O9). */
  private static final int OVERHEAD_BYTES = 200;

  private final Station station;
  private final Call call;

  /** Of the view that the exemptions are from. It is empty if this member comes from another. */
  private final Roster trusted;

  private final Map<Channel, Map<Long, Voucher>> offered = new HashMap<>();
  private final List<Voucher> checked = new ArrayList<>();
  private Map<String, Integer> timesVouched;
  private final Set<String> takenOnTrust = new HashSet<>();
  private long weight;

  Vouchers(Station station, Call call, Roster trusted) {
    this.station = station;
    this.call = call;
    this.trusted = trusted;
    timesVouched = Map.of(station.identity.name(), 1);
  }

  /** Those that this member passes on. It grants none that it could not check. */
  BitSet exemptions() {
    return call.exempt().get(0, trusted.size());
  }

  /** Keeps what comes ahead of a child's answer. Throws if there is no room. */
  void onVouch(Channel child, Vouch frame) {
    require(call.audit(), "vouchers that nobody asked for");
    Map<Long, Voucher> byEntry = offered.computeIfAbsent(child, _ -> new HashMap<>());
    long more =
        frame.vouchers().stream()
            .mapToLong(each -> each.credential().length + OVERHEAD_BYTES)
            .sum();
    require(
        byEntry.size() < Roster.MAX_MEMBERS && station.rosters.grants(more, weight + more),
        "no room for so many vouchers");
    weight += more;
    frame.vouchers().forEach(each -> byEntry.put(each.entry(), each));
  }

  /** Whether each member of a child's parties is exempt or has vouched. Throws if too many have. */
  boolean cover(Channel child, List<Holding> holdings, List<List<Member>> parties) {
    if (!call.audit()) {
      return true;
    }
    Map<Long, Voucher> byEntry = offered.getOrDefault(child, Map.of());
    List<Voucher> sound = new ArrayList<>();
    List<String> exempt = new ArrayList<>();
    Map<String, Integer> times = new HashMap<>(timesVouched);
    for (int i = 0; i < parties.size(); i++) {
      for (Member member : parties.get(i)) {
        if (isExempt(member, holdings.get(i))) {
          exempt.add(member.name());
          continue;
        }
        if (member.name().equals(child.name()) && isStranger(member, holdings.get(i))) {
          return false;
        }
        byte[] statement = statement(member, holdings.get(i));
        Voucher voucher = byEntry.get(idOf(statement));
        if (voucher == null || !isTrue(voucher, member, statement)) {
          return false;
        }
        require(
            times.merge(member.name(), 1, Integer::sum) <= MAX_FOR_A_NAME, "too many of one name");
        require(
            !station.revocations.covers(member.name(), member.generation()),
            "a revoked device is listed");
        sound.add(voucher);
      }
    }
    timesVouched = times;
    takenOnTrust.addAll(exempt);
    checked.addAll(sound);
    return true;
  }

  /** Whether all who have answered under that name have vouched. */
  boolean isVouchedFor(String name) {
    return call.audit() && !takenOnTrust.contains(name);
  }

  /** Sends those of the subtree, and this member's own unless it is exempt. */
  void sendTo(Channel parent, Member me, Holding mine) {
    if (call.audit() && !isExempt(me, mine)) {
      byte[] statement = statement(me, mine);
      byte[] signature = station.identity.sign(LABEL, statement);
      checked.add(
          new Voucher(
              idOf(statement), station.identityIn(call.group()).credential().encode(), signature));
    }
    for (int from = 0; from < checked.size(); from += Vouch.MOST) {
      List<Voucher> some = checked.subList(from, Math.min(checked.size(), from + Vouch.MOST));
      new Vouch(call.group(), call.attempt(), some).sendTo(parent);
    }
  }

  long weight() {
    return weight;
  }

  private boolean isExempt(Member member, Holding holding) {
    int place = trusted.indexOf(member);
    return place >= 0
        && call.exempt().get(place)
        && holding.view() == call.heard().view()
        && trusted.get(place).credential().equals(member.credential());
  }

  /** Whether it is said to come from a view that did not list it. */
  private boolean isStranger(Member member, Holding holding) {
    return trusted.size() > 0
        && holding.view() == call.heard().view()
        && trusted.indexOf(member) < 0;
  }

  private boolean isTrue(Voucher voucher, Member member, byte[] statement) {
    Optional<Credential> holder =
        station
            .identity
            .authority()
            .check(voucher.credential())
            .filter(member::holds)
            .filter(credential -> credential.grants(call.group()))
            .filter(credential -> credential.verify(LABEL, statement, voucher.signature()));
    holder.ifPresent(station.credentials::add);
    return holder.isPresent();
  }

  private static long idOf(byte[] statement) {
    return new Reader(Hash.of(LABEL, statement)).id();
  }

  private byte[] statement(Member member, Holding holding) {
    Writer out = new Writer(96).text(call.group()).id(call.attempt()).id(holding.view());
    member.write(out);
    return out.toBytes();
  }
}
