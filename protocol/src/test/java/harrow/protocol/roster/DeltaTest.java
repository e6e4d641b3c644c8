package harrow.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeltaTest {
  private final Roster whole = Roster.of(Crowd.of(10, 30));
  private final Roster side = Roster.of(whole.members().subList(0, 30));

  @Test
  void withNothingInCommonEveryMemberIsSpeltOut() {
    assertThat(carry(List.of(), side.members())).isEqualTo(side.members());
  }

  @Test
  void leaversAndRestartsSurviveTheWire() {
    List<Member> members = new ArrayList<>(whole.members());
    members.subList(40, 70).clear();
    members.set(5, Crowd.restarted(members.get(5)));
    assertThat(carry(List.of(whole), members)).containsExactlyInAnyOrderElementsOf(members);
  }

  @Test
  void aHealOfThreeHundredCostsLessThanTwoMembers() {
    List<Roster> bases = List.of(side, whole);
    assertThat(bytes(bases, whole.members()))
        .hasSizeLessThan(bytes(List.of(), whole.members().subList(0, 2)).length);
    assertThat(carry(bases, whole.members())).isEqualTo(whole.members());
  }

  @Test
  void aDifferenceFromARosterThatWeLackIsMalformed() {
    Delta delta = Delta.between(List.of(whole), side.members());
    assertThatThrownBy(() -> delta.applyTo(List.of(side))).isInstanceOf(MalformedException.class);
  }

  private static List<Member> carry(List<Roster> bases, List<Member> members) {
    return Delta.read(Crowd.GROUP, new Reader(bytes(bases, members))).applyTo(bases);
  }

  private static byte[] bytes(List<Roster> bases, List<Member> members) {
    Writer out = new Writer(0);
    Delta.between(bases, members).write(out);
    return out.toBytes();
  }
}
