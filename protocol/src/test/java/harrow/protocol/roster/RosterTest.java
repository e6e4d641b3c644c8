package harrow.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.protocol.wire.MalformedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final List<Member> members = Crowd.of(3, 4);
  private final Member first = members.getFirst();
  private final Roster roster = Roster.of(members);

  @Test
  void theOrderOfArrivalDoesNotMatter() {
    Roster reversed = Roster.of(members.reversed());
    assertThat(reversed.members()).isEqualTo(roster.members());
    assertThat(reversed.digest()).isEqualTo(roster.digest());
  }

  @Test
  void aRestartedNodeIsAnotherMember() {
    Member restarted = Crowd.restarted(first);
    assertThat(roster.indexOf(restarted)).isNegative();
    assertThat(roster.select(roster.placesOf(List.of(restarted, members.get(1)))))
        .containsExactly(members.get(1));
    members.set(0, restarted);
    assertThat(Roster.of(members).digest()).isNotEqualTo(roster.digest());
  }

  @Test
  void theDigestCoversAWishForSignatures() {
    members.set(0, new Member(Crowd.GROUP, first.contact(), first.origin(), 1, 0, true));
    assertThat(Roster.of(members).digest()).isNotEqualTo(roster.digest());
  }

  @Test
  void noNameIsListedTwice() {
    members.add(Crowd.restarted(first));
    assertThatThrownBy(() -> Roster.of(members)).isInstanceOf(MalformedException.class);
  }
}
