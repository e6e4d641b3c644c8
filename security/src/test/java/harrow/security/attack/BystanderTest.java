package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.NodeFrame.OutageNews;
import harrow.protocol.frame.NodeFrame.SiteName;
import harrow.protocol.frame.NodeFrame.UplinkNews;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L15: a device that may join none of a node's groups has no say in how that node sends. */
class BystanderTest {
  private final Mesh mesh = new Mesh(7, 20 * MS);
  private final Host victim = mesh.start(mesh.enrol("ana", "ops*"), "here").join(GROUP);
  private final Host far = mesh.start(mesh.enrol("bo", GROUP), "there").join(GROUP);

  BystanderTest() {
    mesh.awaitView(10 * SECOND, List.of(victim, far));
    mesh.runFor(5 * SECOND);
  }

  /** Its clock jumps ahead, which looks like a queue of ours. The victim could join ops-2. */
  @ParameterizedTest
  @ValueSource(strings = {"medics", "ops-2"})
  void notByLyingAboutDelay(String grant) {
    Rogue rogue = new Rogue(mesh, mesh.enrol("mallory", grant), "elsewhere", victim);

    for (int round = 0; round < 15; round++) {
      for (int i = 5; i >= 0; i--) {
        Writer header = new Writer(16).u8(4 | 32).number(400);
        header.fixed((mesh.nowUs() + round * 1300 * MS) / 128, 3);
        header.fixed((mesh.nowUs() - i * 101 * MS) / 128, 3);
        rogue.caller.send(header.number(0).number(0).number(0).toBytes());
      }
      mesh.runFor(650 * MS);
    }

    assertThat(victim.status().site().congested()).isFalse();
  }

  /** It states the victim's label, which every handshake shows. */
  @Test
  void norByNewsOfTheSite() {
    Rogue rogue = new Rogue(mesh, mesh.enrol("mallory", "medics"), "here", victim);

    rogue.say(new UplinkNews(1000, 0, 0));
    rogue.say(new OutageNews(1400 * MS, 0));
    mesh.runFor(500 * MS);

    assertThat(victim.status().site().congested()).isFalse();
    assertThat(new Implant(victim).nearPatienceUs(mesh.nowUs())).isEqualTo(500 * MS);
  }

  @Test
  void norCanItRenameASite() {
    Mesh lan = new Mesh(7, MS);
    Host unlabelled = lan.group("ana", "bo").getFirst();
    Implant hand = new Implant(lan.start(lan.enrol("mallory", "medics"), ""));
    lan.runFor(10 * SECOND);

    for (int i = 0; i < 20; i++) {
      hand.say(unlabelled, new SiteName(1000, true, "!"));
      lan.runFor(5 * MS);
    }

    assertThat(unlabelled.status().site().name()).isNotEqualTo("!");
  }

  @Test
  void neighboursWithUnlikeGrantsAgreeOnTheirSiteOnceTheyShareAGroup() {
    Mesh lan = new Mesh(7, MS);
    Host ana = lan.start(lan.enrol("ana", GROUP, "medics"), "");
    Host bo = lan.start(lan.enrol("bo", GROUP, "drivers"), "");
    lan.runFor(20 * SECOND);

    ana.join(GROUP);
    lan.runFor(20 * SECOND);
    bo.join(GROUP);
    lan.runFor(2 * SECOND);

    assertThat(ana.status().site().name()).isEqualTo(bo.status().site().name());
  }
}
