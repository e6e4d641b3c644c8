package harrow.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.protocol.station.Contact;
import harrow.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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
  void oneMadeFromAnotherIsTheSameAsOneMadeAfresh() {
    Random random = new Random(1);
    List<Member> all = Crowd.of(7, 20);
    Roster last = Roster.EMPTY;
    for (int round = 0; round < 200; round++) {
      double share = random.nextDouble();
      List<Member> wanted =
          all.stream()
              .filter(_ -> random.nextDouble() < share)
              .map(each -> random.nextInt(10) == 0 ? Crowd.restarted(each) : each)
              .sorted()
              .toList();
      Roster next = Delta.between(List.of(last), wanted).rosterFrom(List.of(last));

      assertThat(next.members()).isEqualTo(wanted);
      assertThat(next.labels()).isEqualTo(Roster.labels(wanted));
      assertThat(next.digest()).isEqualTo(Roster.of(wanted).digest());
      List<String> names = wanted.stream().map(Member::name).toList();
      for (Member each : all) {
        assertThat(next.indexOf(each.name())).isEqualTo(names.indexOf(each.name()));
      }
      assertThat(next.select(next.placesOfSame(last)))
          .isEqualTo(wanted.stream().filter(last.members()::contains).toList());
      last = next;
    }
  }

  @Test
  void namesWithOneHashAreAllFound() {
    List<Member> alike = new ArrayList<>();
    for (int i = 64; i < 128; i++) {
      String name = Integer.toBinaryString(i).replace("0", "an").replace("1", "c0");
      assertThat(name).hasSameHashCodeAs("an".repeat(7));
      Contact contact = new Contact(name, "", first.contact().address());
      alike.add(new Member(Crowd.GROUP, contact, new Incarnation(i, 0), 1, 0, false));
    }
    Roster crowded = Roster.of(alike);

    assertThat(alike).allMatch(each -> crowded.get(crowded.indexOf(each)).equals(each));
    assertThat(crowded.indexOf("an".repeat(7))).isNegative();
    for (Member each : alike) {
      assertThatThrownBy(() -> crowded.keeping(crowded.everyone(), List.of(Crowd.restarted(each))))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void noNameIsListedTwice() {
    members.add(Crowd.restarted(first));
    assertThatThrownBy(() -> Roster.of(members)).isInstanceOf(MalformedException.class);
  }
}
