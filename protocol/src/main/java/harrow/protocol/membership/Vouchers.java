package harrow.protocol.membership;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Hash;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.Voucher;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A subtree's evidence for the names that one call disputes (V20). An honest child has checked its
 * own children's in the same way, so a missing or false voucher is the child's own lie.
 */
final class Vouchers {
  private static final String LABEL = "harrow answer";

  private final Station station;
  private final Call call;
  private final List<Voucher> held = new ArrayList<>();

  /** The name of each that is held, and this member's own, whose voucher is added last. */
  private List<String> vouched;

  Vouchers(Station station, Call call) {
    vouched = List.of(station.identity.name());
    this.station = station;
    this.call = call;
  }

  /**
   * Keeps a child's, if each disputed member of its parties has one. Throws if there is no room.
   */
  boolean take(List<Holding> holdings, List<List<Member>> parties, List<Voucher> offered) {
    List<Voucher> checked = new ArrayList<>();
    List<String> names = new ArrayList<>(vouched);
    for (int i = 0; i < parties.size(); i++) {
      for (Member member : parties.get(i)) {
        if (call.disputed().contains(member.name())) {
          require(
              Collections.frequency(names, member.name()) < Voucher.MAX_FOR_A_NAME,
              "too many of one name");
          byte[] statement = statement(member, holdings.get(i));
          long entry = idOf(statement);
          Voucher voucher =
              offered.stream().filter(each -> each.entry() == entry).findFirst().orElse(null);
          if (voucher == null || !isTrue(voucher, member, statement)) {
            return false;
          }
          require(
              !station.revocations.covers(member.name(), member.generation()),
              "a revoked device is listed");
          names.add(member.name());
          checked.add(voucher);
        }
      }
    }
    vouched = names;
    held.addAll(checked);
    return true;
  }

  /** Those of the subtree, and this member's own if its name is in dispute. */
  List<Voucher> with(Member me, Holding mine) {
    List<Voucher> all = new ArrayList<>(held);
    if (call.disputed().contains(me.name())) {
      byte[] statement = statement(me, mine);
      byte[] signature = station.identity.sign(LABEL, statement);
      all.add(new Voucher(idOf(statement), station.identity.credential().encode(), signature));
    }
    return all;
  }

  private boolean isTrue(Voucher voucher, Member member, byte[] statement) {
    return station
        .identity
        .authority()
        .check(voucher.credential())
        .filter(member::holds)
        .filter(credential -> credential.grants(call.group()))
        .filter(credential -> credential.verify(LABEL, statement, voucher.signature()))
        .isPresent();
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
