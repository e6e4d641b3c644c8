package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.keytree.Step;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Attacks on the roll call from inside the links, where only a member could really be. The victim
 * must install nothing while they last, and the group must recover when they stop.
 */
class KeyAgreementTest {
  /** Every encoding of a point of low order on Curve25519, bar the unused top bit. */
  private static final List<String> LOW_ORDER =
      List.of(
          "00".repeat(32),
          "01" + "00".repeat(31),
          "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
          "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
          "ec" + "ff".repeat(30) + "7f",
          "ed" + "ff".repeat(30) + "7f",
          "ee" + "ff".repeat(30) + "7f");

  private final Siege siege = new Siege(Intruder.UNGRANTED);
  private final Host victim = siege.members.get(1);
  private final Host sibling = siege.members.get(2);

  static Stream<byte[]> lowOrderPoints() {
    return LOW_ORDER.stream().map(HexFormat.of()::parseHex);
  }

  @Test
  void withoutTamperingTheVictimInstalls() {
    siege.implants.get(victim).rewrite(Install.class, install -> install);
    rekey();
    assertThat(victim.all(Event.View.class)).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("lowOrderPoints")
  void aChildsKeyOfLowOrderIsNotFoldedIn(byte[] point) {
    onAnswer(answer -> Fields.with(answer, "blinded", point));
    assertThat(siege.root().all(Event.View.class))
        .filteredOn(view -> view.members().toString().contains(victim + "/"))
        .as("only the view after the attack lists it")
        .hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("lowOrderPoints")
  void aParentsKeyOfLowOrder(byte[] point) {
    onInstall(install ->
        Fields.with(
            install, "steps", List.of(new Step(point, install.steps().getFirst().sealedCopath()))));
  }

  @Test
  void aSiblingsCopath() {
    List<Install> waiting = new ArrayList<>();
    Implant root = siege.implants.get(siege.root());
    // The victim's own install is held back, and its sibling's for the same attempt takes its
    // place.
    siege
        .implants
        .get(sibling)
        .tamper((_, frame) -> {
          if (frame instanceof Install install && isForOurs(install)) {
            waiting.add(install);
            root.say(victim, install);
          }
          return List.of(frame);
        });
    siege
        .implants
        .get(victim)
        .tamper((_, frame) ->
            frame instanceof Install install && !isAmong(waiting, install)
                ? List.of()
                : List.of(frame));
    assertRepelled(victim);
  }

  private static boolean isAmong(List<Install> installs, Install install) {
    byte[] copath = install.steps().getFirst().sealedCopath();
    return installs.stream()
        .anyMatch(i -> Arrays.equals(i.steps().getFirst().sealedCopath(), copath));
  }

  private static boolean isForOurs(Install install) {
    return install.group().equals(GROUP);
  }

  @ParameterizedTest
  @ValueSource(strings = {GROUP, Siege.OTHER_GROUP})
  void stepsAndCommitmentSplicedFromAnotherAttempt(String group) {
    Install other = last(Install.class, group);
    onInstall(install ->
        Fields.with(
            Fields.with(install, "steps", other.steps()), "commitment", other.commitment()));
  }

  @ParameterizedTest
  @ValueSource(strings = {GROUP, Siege.OTHER_GROUP})
  void aBlindedKeySplicedFromAnotherAttempt(String group) {
    byte[] other = last(Answer.class, group).blinded();
    siege.implants.get(siege.root()).tamper(fromVictim(a -> Fields.with(a, "blinded", other)));
    assertRepelled(victim);
  }

  @Test
  void aMemberHiddenFromTheList() {
    onInstall(install -> {
      List<Member> fewer = siege.view.roster().members().subList(0, 2);
      return Fields.with(install, "members", new Delta(0, new BitSet(), fewer));
    });
  }

  @Test
  void anotherSequencer() {
    onInstall(install -> Fields.with(install, "sequencer", 2));
  }

  @Test
  void anotherCut() {
    onInstall(install -> {
      Origin origin = install.origins().getFirst();
      Holding further = Fields.with(origin.holding(), "cut", origin.holding().cut() + 1);
      return Fields.with(install, "origins", List.of(new Origin(further, origin.movers())));
    });
  }

  /** The run is the one that the link proved, so that the name is all that is false. */
  @Test
  void anAnswerUnderAnotherName() {
    Incarnation incarnation = siege.view.roster().get(1).origin();
    Member renamed =
        new Member(
            GROUP,
            siege.intruder.contact(),
            incarnation,
            siege.intruder.identity().credential(),
            false);
    onAnswer(answer -> listing(answer, renamed));
  }

  /** That one is also refused because its old view lacks the name. A joiner claims no old view. */
  @Test
  void aJoinersAnswerUnderAnotherName() {
    Incarnation incarnation = siege.view.roster().get(1).origin();
    Member renamed =
        new Member(
            GROUP,
            siege.intruder.contact(),
            incarnation,
            siege.intruder.identity().credential(),
            false);
    onAnswer(answer -> Stowaway.answer(answer.attempt(), answer.blinded(), renamed));

    assertThat(siege.members)
        .flatMap(member -> member.all(Event.View.class))
        .noneMatch(view -> view.members().contains(renamed.toString()));
  }

  /**
   * R2 goes by the generation in the list, so a thief would like to be listed under a later one.
   */
  @Test
  void anAnswerUnderALaterGeneration() {
    Incarnation incarnation = siege.view.roster().get(1).origin();
    onAnswer(answer ->
        listing(
            answer,
            new Member(
                GROUP,
                victim.contact(),
                incarnation,
                9,
                victim.identity().credential().shortId(),
                false)));
  }

  static Answer listing(Answer answer, Member member) {
    Delta alone = new Delta(0, new BitSet(), List.of(member));
    return Fields.with(
        answer, "parties", List.of(new Party(answer.parties().getFirst().holding(), alone)));
  }

  private void onInstall(UnaryOperator<Install> change) {
    siege.implants.get(victim).rewrite(Install.class, change);
    assertRepelled(victim);
  }

  private void onAnswer(UnaryOperator<Answer> change) {
    siege.implants.get(siege.root()).tamper(fromVictim(change));
    assertRepelled(siege.root());
  }

  private Implant.Tamperer fromVictim(UnaryOperator<Answer> change) {
    return (from, frame) ->
        List.of(from.equals(victim.name()) && frame instanceof Answer a ? change.apply(a) : frame);
  }

  private void assertRepelled(Host detector) {
    long rejected = detector.count(Counter.FRAMES_REJECTED);
    rekey();
    assertThat(detector.count(Counter.FRAMES_REJECTED)).isGreaterThan(rejected);
    assertThat(victim.all(Event.View.class)).isEmpty();
    siege.implants.values().forEach(implant -> implant.tamper((_, frame) -> List.of(frame)));
    siege.mesh.runFor(10 * SECOND);
    siege.assertNothingGained();
  }

  private void rekey() {
    siege.members.removeLast().leave(GROUP);
    siege.mesh.runFor(2 * SECOND);
  }

  private <T extends RollCallFrame> T last(Class<T> kind, String group) {
    return siege.frames.stream()
        .filter(kind::isInstance)
        .map(kind::cast)
        .filter(frame -> frame.group().equals(group))
        .toList()
        .getLast();
  }
}
