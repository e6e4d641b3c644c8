package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.attack.Stowaway.ghost;
import static harrow.security.attack.Stowaway.party;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Credential;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status.Absence;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.frame.Voucher;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** V20: a stolen member is an honest engine in all but its answers, and an honest device joins. */
class SpoilerTest {
  enum Lie {
    THE_ROOT_AGAIN,
    A_MEMBER_OF_ANOTHER_BRANCH_AGAIN,
    A_LATER_RUN_OF_A_MEMBER,
    A_REVOKED_NAME,
    A_STRANGER_AS_FROM_THE_OLD_VIEW,
    A_MESSAGE_THAT_IT_NEVER_SERVES,
    ANOTHER_STRANGER_EACH_TIME,
    A_JOINER_THAT_IS_NOT_THERE,
    ANOTHER_JOINER_EACH_TIME,
    ITSELF_AS_A_STRANGER_FROM_THE_OLD_VIEW,
    A_KNOWN_DEVICE_THAT_IS_NOT_THERE,
    ANOTHER_MEMBER_EACH_TIME,
    ITSELF_AS_ITS_PARENTS_RUN,
    ITSELF_TWICE,
    MANY_OF_ITSELF,
    STRANGERS_AND_THEN_A_MEMBER
  }

  @ParameterizedTest
  @EnumSource(from = "THE_ROOT_AGAIN", to = "ANOTHER_MEMBER_EACH_TIME")
  void theOthersGoOnAndOnlyTheThiefIsNamed(Lie lie) {
    for (boolean belowTheRoot : new boolean[] {false, true}) {
      Theft theft = new Theft(lie, belowTheRoot);
      theft.assertThatTheOthersGoOn();
      assertThat(theft.named()).containsOnly(theft.thief.name());
    }
  }

  /** It was only unlucky: two flushes in a row got nothing from it. */
  @Test
  void oneThatWasLeftOutForATimeoutComesBackForGood() {
    Mesh mesh = new Mesh(3);
    List<Host> all = mesh.sites(1, 3, 5 * SECOND);
    Host root = all.getFirst();
    Implant hand = new Implant(root);
    hand.tamper((from, frame) ->
        from.equals(all.getLast().name()) && frame instanceof Answer answer
            ? List.of(withFalseCut(answer))
            : List.of(frame));
    List<Host> more = new ArrayList<>(all);
    more.add(mesh.start(mesh.enrol("joiner", GROUP), "elsewhere").join(GROUP));
    mesh.await(20 * SECOND, "a name", () -> !root.spoilers().isEmpty());
    hand.tamper((_, frame) -> List.of(frame));
    mesh.runFor(SECOND);
    all.getLast().leave(GROUP);
    mesh.runFor(6 * SECOND);
    all.getLast().join(GROUP);
    mesh.awaitView(10 * SECOND, more);
    mesh.runFor(SECOND);
    root.forgetEvents();
    mesh.runFor(30 * SECOND);
    assertThat(root.all(Event.View.class)).isEmpty();
  }

  private static Answer withFalseCut(Answer answer) {
    Party own = answer.parties().getFirst();
    Holding more = Fields.with(own.holding(), "cut", 999L);
    return Fields.with(answer, "parties", List.of(Fields.with(own, "holding", more)));
  }

  /** The thief signs only as itself, and its parent passes on what it has checked. */
  @ParameterizedTest
  @EnumSource(names = {"ITSELF_AS_ITS_PARENTS_RUN", "ITSELF_TWICE", "MANY_OF_ITSELF"})
  void itsVouchersDoNotTellAgainstItsParent(Lie lie) {
    // The seed decides which of its runs is barred as the twin.
    for (int seed = 1; seed <= 10; seed++) {
      Theft theft = new Theft(lie, false, seed);
      theft.assertThatTheOthersGoOn();
      assertThat(theft.named()).allMatch(theft.thief.name()::equals);
    }
  }

  @Test
  void theTrueBearerOfANameIsNotNamed() {
    Theft theft = new Theft(Lie.STRANGERS_AND_THEN_A_MEMBER, true);
    assertThat(theft.named()).containsOnly(theft.thief.name());
  }

  @Test
  void anInventedNameIsNeverMissedAndItsDoubtEndsWithTheRevocation() {
    Theft theft = new Theft(Lie.A_JOINER_THAT_IS_NOT_THERE, false);
    Host root = theft.all.getFirst();
    assertThat(root.status().groups().getFirst().absence())
        .isEqualTo(new Absence(List.of(theft.thief.name()), false, List.of()));

    root.revoke(theft.mesh.ca.revoke(theft.thief.name()).encode());
    theft.mesh.runFor(5 * SECOND);
    assertThat(theft.honest)
        .map(host -> host.status().groups().getFirst().absence())
        .containsOnly(new Absence(List.of(), true, List.of()));
  }

  /** The harness changes frames as they arrive, so the thief's answers are spoilt at its parent. */
  @Test
  void aMemberThatSpoilsItsAnswersDoesNotStopTheGroup() {
    Mesh mesh = new Mesh(3);
    List<Host> all = mesh.group("ana", "bo", "cy", "di", "eve");
    Host thief = all.getLast();
    List<Host> honest = all.subList(0, 4);
    Member twice = Usurper.entryOf(all.getFirst());
    for (Host host : honest) {
      new Implant(host)
          .tamper((from, frame) ->
              List.of(
                  from.equals(thief.name()) && frame instanceof Answer answer
                      ? alsoListing(answer, twice)
                      : frame));
    }
    mesh.runFor(5 * SECOND);
    all.forEach(Host::forgetEvents);

    mesh.start(mesh.enrol("joiner", GROUP), "").join(GROUP);
    mesh.runFor(60 * SECOND);

    assertThat(honest)
        .flatMap(host -> host.all(Event.View.class))
        .as("views in the minute after an honest join")
        .isNotEmpty();
  }

  private static Answer alsoListing(Answer answer, Member member) {
    List<Party> parties = new ArrayList<>(answer.parties());
    parties.addAll(Stowaway.answer(0, answer.blinded(), member).parties());
    return Fields.with(answer, "parties", parties);
  }

  private static final class Theft {
    final Mesh mesh;
    final List<Host> all;
    final List<Host> honest;
    final Host thief;
    final Roster roster;
    final Credential idle;
    final List<Frame> ahead = new ArrayList<>();
    boolean audit;
    int lies;

    Theft(Lie lie, boolean belowTheRoot) {
      this(lie, belowTheRoot, 3);
    }

    Theft(Lie lie, boolean belowTheRoot, int seed) {
      mesh = new Mesh(seed);
      all = mesh.sites(2, 3, 5 * SECOND);
      honest = new ArrayList<>(all);
      roster = new Implant(all.getFirst()).view(GROUP).roster();
      thief = honest.remove(belowTheRoot ? 2 : 5);
      new Implant(thief)
          .rewrite(
              Call.class,
              call -> {
                audit = call.audit();
                return call;
              });
      idle = mesh.enrol("idle", GROUP).credential();
      all.forEach(host -> host.internals().station().credentials.add(idle));
      mesh.enrol("lost", GROUP);
      all.getFirst().revoke(mesh.ca.revoke("lost").encode());
      mesh.runFor(2 * SECOND);
      honest.add(mesh.start(mesh.enrol("joiner", GROUP), all.getFirst().contact().site()));
      for (Host host : honest) {
        new Implant(host)
            .tamper((from, frame) ->
                from.equals(thief.name()) && frame instanceof Answer answer
                    ? framesFor(answer, lie)
                    : List.of(frame));
      }
      honest.getLast().join(GROUP);
      mesh.runFor(60 * SECOND);
    }

    void assertThatTheOthersGoOn() {
      Host sender = honest.getFirst();
      for (int second = 0; second < 60; second++) {
        sender.send(GROUP, "still here");
        mesh.runFor(SECOND);
      }
      assertThat(sender.results().stream().filter(Result.Stable.class::isInstance).count())
          .as("stable sends of 60")
          .isGreaterThan(50);
      assertThat(honest).allMatch(host -> host.heard().size() > 50);
    }

    List<String> named() {
      return honest.stream()
          .flatMap(host -> Stream.of(host.spoilers(), host.announced(), host.twins()))
          .flatMap(List::stream)
          .toList();
    }

    private List<Frame> framesFor(Answer answer, Lie lie) {
      ahead.clear();
      Answer spoilt = spoil(answer, lie);
      return Stream.concat(ahead.stream(), Stream.of(spoilt)).toList();
    }

    private Answer spoil(Answer answer, Lie lie) {
      List<Party> parties = new ArrayList<>(answer.parties());
      Holding own = parties.getFirst().holding();
      Holding none = new Holding(0, 0, 0, new BitSet());
      switch (lie) {
        case THE_ROOT_AGAIN -> parties.add(party(none, Usurper.entryOf(all.getFirst())));
        case A_MEMBER_OF_ANOTHER_BRANCH_AGAIN ->
            parties.add(party(none, Usurper.entryOf(all.get(1))));
        case A_LATER_RUN_OF_A_MEMBER -> parties.add(party(none, ghost(all.get(1).name())));
        case A_REVOKED_NAME -> parties.add(party(none, ghost("lost")));
        case A_STRANGER_AS_FROM_THE_OLD_VIEW ->
            parties.add(party(own, ghost("nobody" + lies++ % 2)));
        case A_MESSAGE_THAT_IT_NEVER_SERVES -> parties = withFalseCut(answer).parties();
        case ANOTHER_STRANGER_EACH_TIME -> parties.add(party(own, ghost("nobody" + lies++)));
        case A_JOINER_THAT_IS_NOT_THERE -> parties.add(party(none, ghost("nobody").withSerial(1)));
        case ANOTHER_JOINER_EACH_TIME -> parties.add(party(none, ghost("nobody" + lies++)));
        case A_KNOWN_DEVICE_THAT_IS_NOT_THERE ->
            parties.add(
                party(
                    none,
                    new Member(
                        GROUP, ghost("idle").contact(), new Incarnation(1, 0), idle, false)));
        case ANOTHER_MEMBER_EACH_TIME -> parties.add(party(own, entryOf(all.get(lies++ % 2))));
        case ITSELF_AS_A_STRANGER_FROM_THE_OLD_VIEW -> {
          Member stranger = Usurper.entryOf(thief);
          parties = List.of(party(own, stranger));
          Voucher signed = Stowaway.voucher(thief.identity(), answer.attempt(), own, stranger);
          ahead.add(new Vouch(GROUP, answer.attempt(), List.of(signed)));
        }
        case STRANGERS_AND_THEN_A_MEMBER -> {
          if (++lies < 5) {
            parties.add(party(own, ghost("nobody" + lies)));
          } else if (lies == 5) {
            parties.add(party(none, entryOf(all.get(1))));
          }
        }
        case ITSELF_AS_ITS_PARENTS_RUN -> {
          return alsoAs(answer, List.of(entryOf(all.get(3)).origin()));
        }
        case ITSELF_TWICE -> {
          return alsoAs(answer, List.of(new Incarnation(entryOf(thief).origin().run(), 100)));
        }
        case MANY_OF_ITSELF -> {
          long run = entryOf(thief).origin().run();
          return alsoAs(
              answer,
              IntStream.range(100, 162).mapToObj(join -> new Incarnation(run, join)).toList());
        }
      }
      return Fields.with(answer, "parties", parties);
    }

    private Member entryOf(Host host) {
      return roster.get(roster.indexOf(host.name()));
    }

    /** It lists its parent too, except in an audit. */
    private Answer alsoAs(Answer answer, List<Incarnation> origins) {
      List<Party> parties = new ArrayList<>(answer.parties());
      List<Voucher> vouchers = new ArrayList<>();
      Holding none = new Holding(0, 0, 0, new BitSet());
      Member me = entryOf(thief);
      for (Incarnation origin : origins) {
        Member copy =
            new Member(GROUP, me.contact(), origin, me.generation(), me.credentialId(), false);
        parties.add(party(none, copy));
        vouchers.add(Stowaway.voucher(thief.identity(), answer.attempt(), none, copy));
      }
      if (audit) {
        ahead.add(new Vouch(GROUP, answer.attempt(), vouchers));
      } else {
        parties.add(party(none, entryOf(all.get(3))));
      }
      return Fields.with(answer, "parties", parties);
    }
  }
}
