package harrow.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.client.Member;
import harrow.client.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What netcheck makes of Ana's node, which has a link to Ben, and an old one to Dee. */
class NetcheckTest {
  private static final Map<String, String> VIEW =
      Map.of(
          "ana",
          "192.0.2.1:7400",
          "ben",
          "192.0.2.2:7400",
          "cho",
          "192.0.2.3:7400",
          "dee",
          "192.0.2.4:7400");

  private final List<String> missing = new ArrayList<>();
  private final List<String> given = new ArrayList<>();
  private final List<String> twins = new ArrayList<>();
  private final List<Status.Peer> peers =
      new ArrayList<>(
          List.of(peer("ben", "192.0.2.9:7400", "up"), peer("dee", "192.0.2.9:7400", "idle")));
  private final Status status =
      new Status(
          "ana",
          "",
          new Status.Uplink(0, false),
          "0.0.0.0:7400",
          "",
          List.of(),
          List.of(
              new Status.Group(
                  "ops",
                  "open",
                  "v",
                  "k",
                  VIEW.keySet().stream().map(Member::parse).toList(),
                  missing,
                  true,
                  List.of(),
                  0,
                  "",
                  List.of(),
                  List.of(),
                  null,
                  VIEW)),
          peers,
          given,
          twins,
          List.of(),
          Map.of(),
          Map.of(),
          List.of(),
          Map.of(),
          List.of());

  @Test
  void aDeviceIsSoughtWhereItsLinkLeadsAndWhereTheViewSays() throws IOException {
    assertThat(Target.of("ben", status).addresses())
        .containsExactly("192.0.2.9:7400", "192.0.2.2:7400");
    assertThat(Target.of("cho", status).addresses()).containsExactly("192.0.2.3:7400");
  }

  @Test
  void anotherDeviceAtItsOldAddressDoesNotAnswerForIt() throws IOException {
    Target dee = Target.of("dee", status);
    assertThat(dee.addresses()).contains("192.0.2.4:7400");
    assertThat(dee.is(peers.getFirst())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana", "0.0.0.0:7400", "127.0.0.1"})
  void theNodeItselfIsRefused(String target) {
    assertThatThrownBy(() -> Target.of(target, status)).hasMessageContaining("is this node");
  }

  @Test
  void soIsAPortAloneButNotAnotherPortOfThisMachine() throws IOException {
    assertThatThrownBy(() -> Target.of("7400", status)).hasMessageContaining("a port alone");
    assertThat(Target.of("127.0.0.1:7401", status).addresses()).containsExactly("127.0.0.1:7401");
  }

  @Test
  void aMemberBehindANatAndAnAddressThatHasLapsedAreNoFault() {
    peers.add(peer("", "192.0.2.77:7400", "no_answer"));
    assertThat(verdicts()).containsExactly("ben ok", "dee indirect");
    assertThat(diagnoses()).allMatch(Diagnosis::ok);
  }

  /** The node lists no peer there, since ben answers at the name's other address. */
  @Test
  void aNamesSilentAddressIsShownAsUnknown() {
    given.addAll(List.of("192.0.2.9:7400", "192.0.2.77:7400"));
    assertThat(verdicts()).containsExactlyInAnyOrder(" unknown", "ben ok", "dee indirect");
    assertThat(diagnoses()).allMatch(Diagnosis::ok);
  }

  @Test
  void aSilentPeerThatWasGivenIsOne() {
    peers.add(peer("", "192.0.2.77:7400", "no_answer"));
    given.add("192.0.2.77:7400");
    assertThat(verdicts()).containsExactly(" no_answer", "ben ok", "dee indirect");
  }

  @Test
  void soIsAMissingDeviceToWhichThereIsNoLink() {
    missing.add("eve");
    assertThat(verdicts()).containsExactly("eve no_answer", "ben ok", "dee indirect");
  }

  @Test
  void andAnySilenceWhileNobodyAnswers() {
    peers.clear();
    peers.add(peer("", "192.0.2.77:7400", "no_answer"));
    assertThat(verdicts()).containsExactly(" no_answer");
  }

  @Test
  void aTwinIsNamedThoughOneOfTheTwoAnswers() {
    twins.add("ben");
    assertThat(verdicts()).containsExactly("ben twin", "dee indirect");
  }

  @Test
  void noEmptyListOfGrantsIsShown() {
    assertThat(new StatusPage(status, false).lines())
        .anyMatch(it -> it.contains("may join no group"));
  }

  @Test
  void statusSaysWhyAPeerRefusesThisNode() {
    peers.add(peer("cho", "192.0.2.3:7400", "refuses_us"));
    assertThat(new StatusPage(status, false).lines().get(1))
        .contains("a peer says that this node's credential is revoked", "under a new name");
  }

  @Test
  void soItDoesIfAnotherKeyHasItsName() {
    peers.add(peer("cho", "192.0.2.3:7400", "name_taken"));
    assertThat(new StatusPage(status, false).lines().get(1))
        .contains("another device's key has this node's name", "under a new name");
    assertThat(verdicts()).contains("cho name_taken");
  }

  private List<Diagnosis> diagnoses() {
    Findings findings = new Findings(Target.known(status));
    findings.note(peers);
    return findings.diagnoses(status, List.of());
  }

  private List<String> verdicts() {
    return diagnoses().stream().map(found -> found.name() + " " + found.verdict()).toList();
  }

  private static Status.Peer peer(String name, String address, String reach) {
    return new Status.Peer(name, "", address, reach, 1, 1452, List.of());
  }

  @Test
  void noNeededDeviceIsLeftOutForTheirNumber() {
    List<Target> known =
        Stream.of("ana", "ben", "cho", "spare")
            .map(it -> new Target(it, List.of(), !it.equals("spare")))
            .toList();

    assertThat(Target.lotsOf(known, 2)).containsExactly(known.subList(0, 2), known.subList(2, 3));
  }

  @Test
  void aRelayNeedsNoGrant() {
    Status self =
        new Status(
            "ana",
            "",
            status.uplink(),
            status.listen(),
            "",
            List.of("ops"),
            List.of(),
            peers,
            given,
            twins,
            List.of(),
            Map.of(),
            Map.of(),
            List.of(),
            Map.of(),
            List.of());
    Status.Peer relay =
        new Status.Peer(
            "hub",
            "",
            "192.0.2.5:7400",
            "up",
            1,
            1232,
            List.of(),
            new Status.Way("", false, true, 0, false));

    assertThat(Diagnosis.of(self, new Target("hub", List.of(), true), relay, List.of("ops")).ok())
        .isTrue();
  }
}
