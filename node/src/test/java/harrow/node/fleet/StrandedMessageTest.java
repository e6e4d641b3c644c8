package harrow.node.fleet;

import static harrow.node.fleet.Region.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.Revocation;
import harrow.crypto.Warrant;
import harrow.node.clients.KeptRequest;
import harrow.node.clients.Request;
import harrow.node.fleet.Region.Device;
import harrow.protocol.api.Payload;
import harrow.store.PostReader;
import harrow.testing.OpenBug;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** G17: ben keeps a message for cho while it is cut off, and the roster then takes boats away. */
class StrandedMessageTest {
  @AutoClose private Region region;
  private Device cho;
  private Device ben;
  private Warrant warrant;

  @BeforeEach
  void loseTheGroupAsTheOnlyHolder(@TempDir Path dir) {
    region = new Region(dir, 1);
    cho = region.add("cho", "valley", "boats");
    ben = region.add("ben", "port", "boats");
    cho.named = ben.named = List.of("ops", "boats");
    region.start();
    region.run(MINUTE);
    region.cutOff.add("port");
    region.run(MINUTE);
    Request.Send send = new Request.Send("boats", "1", new Payload(new byte[] {1}, false));
    ben.join("boats", false).ask(new Request.ForStore(new KeptRequest.Keep(send, 3600, "", null)));
    region.run(MINUTE);

    warrant =
        region.ca.appoint(List.of("ben"), List.of("ops"), Entropy.seeded(2)).warrants().getFirst();
    Credential narrower = region.ca.signAgain("ben", List.of("ops", ben.fleet()));
    ben.installed = ben.installed.under(narrower).withEarlier(List.of(ben.installed.credential()));
    ben.named = List.of("ops");
    ben.restart();
    region.run(MINUTE);
  }

  @Test
  void itsRecipientLearnsOfItAtTheHeal() {
    assertItIsNotLostInSilence();
  }

  @Test
  @OpenBug(id = "B2345", failsWith = "the message or a gap")
  void evenIfADeputysEndHasRevokedTheEarlierCredential() {
    endTheDeputy();

    assertItIsNotLostInSilence();
  }

  @Test
  void itStillGetsOutIfTheGroupIsGrantedAgain() {
    endTheDeputy();
    region.cutOff.clear();
    region.run(5 * MINUTE);

    ben.installed =
        ben.installed.under(region.ca.signAgain("ben", List.of("ops", "boats", ben.fleet())));
    ben.named = List.of("ops", "boats");
    ben.restart();
    region.run(5 * MINUTE);

    assertThat(cho.store.replicas.of("boats").kept().reader().after(null, Long.MAX_VALUE).entries())
        .singleElement()
        .isInstanceOf(PostReader.Message.class);
  }

  private void endTheDeputy() {
    byte[] end = region.ca.keepIfIssuedSince(warrant, Revocation.NO_DEPUTY).orElseThrow().encode();
    cho.switchboard().protocol().revoke(region.nowUs, end);
  }

  private void assertItIsNotLostInSilence() {
    region.cutOff.clear();
    region.run(5 * MINUTE);

    assertThat(cho.store.replicas.of("boats").kept().reader().after(null, Long.MAX_VALUE).entries())
        .as("the message or a gap")
        .isNotEmpty();
  }
}
