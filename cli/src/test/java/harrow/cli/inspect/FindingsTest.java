package harrow.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class FindingsTest {
  private final Findings findings =
      new Findings(
          List.of(new Target("", List.of("a:1"), true), new Target("", List.of("b:1"), true)));

  @Test
  void anAnswerStandsWhileADeadAddressIsWaitedFor() {
    findings.note(List.of(peer("a:1", "up"), peer("b:1", "probing")));
    findings.note(List.of(peer("a:1", "idle"), peer("b:1", "no_answer")));

    assertThat(findings.areSettled()).isFalse();
    assertThat(findings.peers()).map(Status.Peer::reach).containsExactly("up", "no_answer");
  }

  @Test
  void aPeerThatWasHeardIsOneWayUntilItAnswers() {
    findings.note(List.of(peer("a:1", "one_way"), peer("b:1", "one_way")));
    findings.note(List.of(peer("a:1", "no_answer"), peer("b:1", "up")));

    assertThat(findings.peers()).map(Status.Peer::reach).containsExactly("one_way", "up");
  }

  @Test
  void onlyTheAddressesAskedAboutCount() {
    findings.note(List.of(peer("c:1", "no_answer"), peer("b:1", "revoked"), peer("a:1", "up")));

    assertThat(findings.areSettled()).isTrue();
    assertThat(findings.peers()).map(Status.Peer::address).containsExactly("a:1", "b:1");
  }

  @Test
  void aNarrowPathIsGivenTimeToShowThatItCarriesMore() {
    Status.Peer narrow = new Status.Peer("", "", "a:1", "up", 0, 548, List.of());
    findings.note(List.of(narrow, peer("b:1", "other_version")));
    assertThat(findings.areSettled()).isFalse();

    findings.note(List.of(peer("a:1", "up")));
    assertThat(findings.areSettled()).isTrue();
  }

  @Test
  void aSizeStandsWhileAnotherCheckMeasuresThePathAgain() {
    findings.note(List.of(new Status.Peer("", "", "a:1", "up", 0, 1232, List.of())));
    findings.note(List.of(new Status.Peer("", "", "a:1", "up", 0, 548, List.of())));

    assertThat(findings.peers().getFirst().packetBytes()).isEqualTo(1232);
  }

  private static Status.Peer peer(String address, String reach) {
    return new Status.Peer("", "", address, reach, 0, 1452, List.of());
  }
}
