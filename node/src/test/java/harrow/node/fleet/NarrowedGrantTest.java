package harrow.node.fleet;

import static harrow.node.fleet.Region.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.Revocation;
import harrow.crypto.Warrant;
import harrow.node.clients.KeptRequest;
import harrow.node.clients.Notice;
import harrow.node.clients.Request;
import harrow.node.clients.StoreUsage;
import harrow.node.fleet.Region.Device;
import harrow.protocol.api.Payload;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G17: the roster takes boats from ben, whose next credential may lie beyond a deputy's. */
class NarrowedGrantTest {
  @AutoClose private Region region;
  private Device hq;
  private Device cho;
  private Device ben;

  @BeforeEach
  void start(@TempDir Path dir) {
    region = new Region(dir, 1);
    hq = region.add("hq", "hq", "fleet.*");
    cho = region.add("cho", "valley", "boats");
    ben = region.add("ben", "port", "boats");
    hq.coordinates = true;
    ben.coordinators = List.of("hq");
    cho.named = ben.named = List.of("ops", "boats");
    region.start();
    region.run(MINUTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatOnlyItHoldsStillGetsOut(boolean hasDeputy) {
    saveWhileCutOff();
    if (hasDeputy) {
      var _ = appoint();
    }
    takeBoatsAway();
    assertThat(isSoleHolder()).isTrue();

    region.cutOff.clear();
    region.run(MINUTE);

    assertThat(isSoleHolder()).isFalse();
    assertThat(ben.groups()).containsExactly("ops");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCanStillLeaveEvenWithAnEmptiedDisk(boolean isEmptied) {
    if (isEmptied) {
      ben.kill();
      ben.emptyState();
    }
    takeBoatsAway();
    assertThat(missing()).containsExactly("ben");

    var leave = hq.instruct(ben, "boats", new Instruction.Leave(List.of()));
    region.run(MINUTE);

    assertThat(hq.boardOf(ben).answerTo(leave).orElseThrow().result())
        .isEqualTo(Answer.Result.DONE);
    assertThat(missing()).isEmpty();
  }

  @Test
  void butItsClientsCanNeitherJoinNorVisit() {
    saveWhileCutOff();
    takeBoatsAway();

    for (boolean passing : List.of(false, true)) {
      assertThat(ben.join("boats", passing).told)
          .singleElement()
          .isInstanceOf(Notice.Rejected.class);
    }
  }

  @Test
  void andAVoidCredentialLetsItInNowhere() {
    saveWhileCutOff();
    Warrant warrant = appoint();
    takeBoatsAway();
    byte[] end = region.ca.keepIfIssuedSince(warrant, Revocation.NO_DEPUTY).orElseThrow().encode();

    cho.switchboard().protocol().revoke(region.nowUs, end);
    region.cutOff.clear();
    region.run(MINUTE);

    assertThat(cho.switchboard().protocol().status(region.nowUs).groups())
        .filteredOn(it -> it.members().toString().contains("ben/"))
        .extracting(it -> it.group())
        .containsExactly("ops");
    assertThat(isSoleHolder()).isTrue();
  }

  @Test
  void aGrantThatLapsesIsNoLeaveAndTheDeviceIsBackOnceItIsGrantedAgain() {
    ben.named = List.of("ops");
    ben.restart();
    region.run(MINUTE);
    var join = hq.instruct(ben, "boats", new Instruction.Join());
    region.run(MINUTE);
    Warrant warrant = appoint();
    takeBoatsAway();
    byte[] end = region.ca.keepIfIssuedSince(warrant, Revocation.NO_DEPUTY).orElseThrow().encode();
    cho.switchboard().protocol().revoke(region.nowUs, end);
    region.run(MINUTE);
    assertThat(hq.boardOf(ben).answerTo(join).orElseThrow().text())
        .contains("no longer granted boats");

    ben.installed =
        ben.installed.under(region.ca.signAgain("ben", List.of("ops", "boats", ben.fleet())));
    ben.restart();
    region.run(MINUTE);

    assertThat(ben.groups()).contains("boats");
  }

  /** B2853. */
  @Test
  void aRestoredAuthorityStrandsNothingByUsingAGenerationTwice() {
    var first = ben.installed;
    var restored = CertificateAuthority.create(Entropy.seeded(1));
    restored.acknowledge(ben.installed.credential());
    ben.installed =
        ben.installed.under(region.ca.signAgain("ben", List.of("ops", "boats", ben.fleet())));
    ben.restart();
    region.run(MINUTE);
    saveWhileCutOff();
    Credential earlier = ben.installed.credential();
    Credential narrower = restored.signAgain("ben", List.of("ops", ben.fleet()));
    assertThat(narrower.generation()).isEqualTo(earlier.generation());
    ben.installed = first.under(narrower).withEarlier(List.of(earlier));
    ben.named = List.of("ops");
    ben.restart();

    region.cutOff.clear();
    region.run(2 * MINUTE);

    assertThat(cho.store.replicas.of("boats").kept().reader().after(null, Long.MAX_VALUE).entries())
        .hasSize(1);
    var _ = hq.instruct(ben, "boats", new Instruction.Leave(List.of()));
    region.run(MINUTE);
    assertThat(missing()).isEmpty();
  }

  /** B2854: an image of the whole device, from before the grant, is put back. */
  @Test
  void aLeaveThatItCannotSignIsNotDone() {
    var first = ben.installed;
    ben.installed = first.under(region.ca.widen(first.credential(), List.of("evac")));
    ben.restart();
    region.run(MINUTE);
    var _ = hq.instruct(ben, "evac", new Instruction.Join());
    region.run(MINUTE);
    ben.kill();
    ben.emptyState();
    ben.emptySpare();
    ben.installed = first;
    ben.start();
    region.run(MINUTE);

    var leave = hq.instruct(ben, "evac", new Instruction.Leave(List.of()));
    var needless = hq.instruct(ben, "air", new Instruction.Leave(List.of()));
    ben.agentTurns = 0;
    region.run(MINUTE);

    assertThat(ben.agentTurns).as("a refusal must not wake its own agent").isLessThan(1000);
    assertThat(hq.boardOf(ben).answerTo(leave).orElseThrow().result())
        .isEqualTo(Answer.Result.REFUSED);
    assertThat(hq.boardOf(ben).answerTo(needless).orElseThrow().text())
        .contains("done", "no credential for air");
  }

  private Warrant appoint() {
    return region
        .ca
        .appoint(List.of("ben"), List.of("ops"), Entropy.seeded(2))
        .warrants()
        .getFirst();
  }

  @Test
  void norReadWhatIsKeptForItAfterwards() {
    takeBoatsAway();
    cho.join("boats", false).ask(new Request.ForStore(new KeptRequest.Keep(order(), 60, "", null)));
    var reader = ben.join("ops", false);
    region.run(MINUTE / 2);

    reader.told.clear();
    reader.ask(new Request.ForStore(new KeptRequest.Log("boats", "log")));
    reader.ask(new Request.ForStore(new KeptRequest.Follow("boats", "follow", null)));
    region.run(MINUTE / 6);

    assertThat(reader.told).hasSize(2).allMatch(Notice.Rejected.class::isInstance);
  }

  @Test
  void aVisitToMakeItsLeaveKnownNeitherHearsNorSpeaks() {
    takeBoatsAway();
    var member = cho.join("boats", false);
    var visitor = ben.join("ops", false);
    visitor.ask(new Request.Resign("boats", "leave"));
    visitor.ask(new Request.Join("boats", Optional.empty(), true));
    region.run(MINUTE);

    member.ask(order());
    visitor.ask(order());
    region.run(MINUTE / 6);

    assertThat(ben.memberships()).contains("boats");
    assertThat(visitor.told).noneMatch(Notice.Message.class::isInstance);
    assertThat(member.told).filteredOn(Notice.Message.class::isInstance).hasSize(1);
  }

  private static Request.Send order() {
    return new Request.Send("boats", "1", new Payload(new byte[] {1}, false));
  }

  private void saveWhileCutOff() {
    region.cutOff.add("port");
    region.run(MINUTE);
    ben.join("boats", false)
        .ask(new Request.ForStore(new KeptRequest.Keep(order(), 3600, "", null)));
    region.run(MINUTE);
  }

  private void takeBoatsAway() {
    Credential earlier = ben.installed.credential();
    Credential narrower = region.ca.signAgain("ben", List.of("ops", ben.fleet()));
    ben.installed = ben.installed.under(narrower).withEarlier(List.of(earlier));
    ben.named = List.of("ops");
    ben.restart();
    region.run(MINUTE);
  }

  private boolean isSoleHolder() {
    return ben.switchboard().stores().stream().anyMatch(StoreUsage::soleHolder);
  }

  private List<String> missing() {
    return cho.switchboard().protocol().absence("boats").missing();
  }
}
