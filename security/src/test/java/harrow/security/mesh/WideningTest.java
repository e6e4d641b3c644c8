package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.frame.DeviceFrame.Widened;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** G11: a running node takes a wider credential. */
class WideningTest {
  private static final String BOATS = "boats";

  @TempDir static Path directory;

  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(2, 2, 10 * SECOND));
  private final Host ana = hosts.getFirst();
  private final Host bo = hosts.get(1);

  @Test
  void allJoinTheNewGroupAndTheOldViewGoesOn() {
    var before = ana.view(GROUP);
    hosts.forEach(host -> widen(host).join(BOATS));
    mesh.await(10 * SECOND, "one view of boats", () -> Mesh.shareView(BOATS, hosts));

    assertAllAreHeard(BOATS, GROUP);
    assertThat(ana.view(GROUP)).isEqualTo(before);
    assertThat(hosts).allMatch(host -> host.count(Counter.FRAMES_REJECTED) == 0);
  }

  /** Its handshakes show only the wider credentials, and one view lists the earlier ones. */
  @Test
  void aLatecomerSharesBothGroupsThroughASplit() {
    hosts.forEach(host -> widen(host).join(BOATS));
    mesh.runFor(5 * SECOND);
    hosts.add(mesh.start(mesh.enrol("late", GROUP, BOATS), "far").join(GROUP).join(BOATS));
    awaitBoth(hosts);
    List<Host> side = List.of(bo, hosts.getLast());
    mesh.split(side);
    awaitBoth(side);
    mesh.heal();
    awaitBoth(hosts);

    assertAllAreHeard(BOATS, GROUP);
  }

  @Test
  void newsThatIsLostInACutIsToldAgain() {
    widen(bo).join(BOATS);
    mesh.split(List.of(ana));
    widen(ana).join(BOATS);
    mesh.runFor(10 * SECOND);
    mesh.heal();

    mesh.await(10 * SECOND, "one view of boats", () -> Mesh.shareView(BOATS, List.of(ana, bo)));
  }

  @Test
  void aCredentialForAnotherKeyGrantsNothing() {
    Credential replacement = mesh.enrol(ana.name(), GROUP, BOATS).credential();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ana.engine().widen(mesh.nowUs(), replacement));

    new Implant(ana).say(bo, new Widened(replacement.encode()));
    mesh.runFor(SECOND);

    assertThat(bo.count(Counter.FRAMES_REJECTED)).isOne();
    assertThat(bo.engine().status(mesh.nowUs()).peers())
        .noneMatch(peer -> peer.grants().contains(BOATS));
  }

  @Test
  void aNodeThatHadNoGrantsIsToldToRestart() {
    Host bare = mesh.start(mesh.enrol("bare"), "");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> widen(bare))
        .withMessageContaining("restart");
  }

  @Test
  void aDeviceWhoseOldDiskHasTheNarrowerCredentialIsStillOwedKeptMessages() {
    Identity narrower = bo.identity();
    Credential wider = mesh.ca.widen(narrower.credential(), List.of(BOATS));
    runBoAs(narrower.widenedBy(wider).in(BOATS));
    runBoAs(narrower);

    assertBoIsOwedAsOneAndPresentAs(1);
  }

  @Test
  void andCanStillLeaveAndJoin() {
    Identity narrower = bo.identity();
    runBoAs(narrower.under(mesh.ca.widen(narrower.credential(), List.of(BOATS))));
    runBoAs(narrower);
    Host restored = hosts.get(1);

    restored.resign(GROUP);
    mesh.runFor(5 * SECOND);
    assertThat(restored.engine().resign(mesh.nowUs(), GROUP)).isNotEmpty();
    assertThat(ana.engine().bulk().belonging(GROUP).left()).containsExactly(bo.name());

    restored.join(GROUP);
    mesh.runFor(15 * SECOND);
    assertBoIsOwedAsOneAndPresentAs(1);
  }

  @Test
  void alsoIfOnlyItsCredentialWasPutBack() {
    Identity narrower = bo.identity();
    runBoAs(narrower.under(mesh.ca.widen(narrower.credential(), List.of(BOATS))));
    hosts.get(1).resign(GROUP);
    mesh.runFor(5 * SECOND);
    hosts.get(1).kill();

    hosts.set(1, mesh.start(narrower, "far").restart(hosts.get(1).disk()).join(GROUP));
    mesh.runFor(20 * SECOND);

    assertBoIsOwedAsOneAndPresentAs(1);
  }

  @Test
  void evenIfTheLaterCredentialHasFewerGroups() {
    Identity wide = mesh.enrol("dee", GROUP, BOATS);
    Host first = mesh.start(wide.under(mesh.ca.signAgain("dee", List.of(GROUP))), "far");
    first.join(GROUP);
    mesh.runFor(10 * SECOND);
    first.kill();
    Host back = mesh.start(wide, "far").join(GROUP);
    mesh.runFor(20 * SECOND);

    back.resign(GROUP);
    mesh.runFor(10 * SECOND);

    assertThat(ana.engine().bulk().belonging(GROUP).left()).containsExactly("dee");
  }

  @Test
  void andCanFetchThemFromOutsideTheView() {
    Identity narrower = bo.identity();
    runBoAs(narrower.under(mesh.ca.widen(narrower.credential(), List.of(BOATS))));
    hosts.remove(1).kill();
    List<Bulk.Outsider> outsiders = new ArrayList<>();
    ana.engine()
        .bulk()
        .listen(
            new Bulk.Listener() {
              @Override
              public void onNeighbours(String group, Bulk.View view, List<Neighbour> all) {}

              @Override
              public void onPiece(String group, long neighbour, byte[] piece) {}

              @Override
              public void onOutsiders(String group, boolean isMember, List<Bulk.Outsider> all) {
                outsiders.addAll(all);
              }
            });
    ana.engine().bulk().open(GROUP);

    mesh.start(narrower, "far", List.of(ana.address()));
    mesh.runFor(30 * SECOND);

    assertThat(outsiders).map(Bulk.Outsider::generation).containsOnly(1);
  }

  @Test
  void aLeaveSpreadsThoughTheDeviceHasSinceBeenGrantedMore() {
    Identity wider = bo.identity().under(mesh.ca.widen(bo.identity().credential(), List.of(BOATS)));
    Host witness = hosts.getLast();
    mesh.split(List.of(bo, witness));
    mesh.runFor(10 * SECOND);
    bo.resign(GROUP);
    mesh.runFor(6 * SECOND);
    bo.kill();
    witness.kill();
    mesh.heal();

    mesh.start(wider, "far").restart(bo.disk());
    mesh.runFor(30 * SECOND);

    assertThat(ana.status().groups().getFirst().missing()).containsExactly(witness.name());
  }

  /** A restored authority gives such a pair, if it is handed a stale copy of the credential. */
  @Test
  void aDeviceIsPresentUnderALowerGenerationWithOtherGrants() throws IOException {
    DeviceKey key = DeviceKey.create(mesh.entropy);
    Identity wide = enrol(key, "low", GROUP, BOATS);
    Host first = mesh.start(enrol(key, "high", GROUP), "far").join(GROUP);
    mesh.runFor(10 * SECOND);
    first.freeze(true);

    hosts.add(mesh.start(wide, "far").restart(first.disk()).join(GROUP));
    mesh.runFor(20 * SECOND);

    mesh.awaitView(0, hosts);
    assertThat(ana.status().groups().getFirst().missing()).isEmpty();
    assertThat(hosts)
        .map(host -> host.engine().bulk().belonging(GROUP).present().get("dee").generation())
        .containsOnly(1);
  }

  /** An authority that was upgraded or moved, or has a deputy, issues again in a later block. */
  @Test
  void andUnderTheCredentialThatItHadBeforeItWasIssuedAgain() throws IOException {
    DeviceKey key = DeviceKey.create(mesh.entropy);
    Identity earlier = enrol(key, "low", GROUP);
    var _ = mesh.ca.appoint(List.of("dee"), List.of(GROUP), mesh.entropy);
    Host first = mesh.start(enrol(key, "high", GROUP), "far").join(GROUP);
    mesh.runFor(10 * SECOND);
    first.freeze(true);

    hosts.add(mesh.start(earlier, "far").join(GROUP));
    mesh.runFor(20 * SECOND);

    mesh.awaitView(0, hosts);
    assertThat(ana.status().groups().getFirst().missing()).isEmpty();
    assertThat(hosts)
        .map(host -> host.engine().bulk().belonging(GROUP).present().get("dee").generation())
        .containsOnly(1100);
  }

  private Identity enrol(DeviceKey key, String folder, String... grants) throws IOException {
    Path home = Files.createTempDirectory(directory, folder);
    CredentialFiles.saveDeviceKey(home, key);
    CredentialFiles.savePublicFiles(
        home,
        EarlierAuthority.issue(mesh.ca, "dee", List.of(grants), key).credential(),
        mesh.ca.authority(),
        Optional.empty());
    return CredentialFiles.loadIdentity(home);
  }

  private void runBoAs(Identity identity) {
    hosts.get(1).kill();
    mesh.runFor(5 * SECOND);
    hosts.set(1, mesh.start(identity, "far").join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(10 * SECOND);
  }

  private void assertBoIsOwedAsOneAndPresentAs(int generation) {
    for (Host host : hosts) {
      Belonging belonging = host.engine().bulk().belonging(GROUP);
      assertThat(belonging.generations()).containsEntry(bo.name(), 1);
      assertThat(belonging.present())
          .hasEntrySatisfying(bo.name(), it -> assertThat(it.generation()).isEqualTo(generation));
    }
  }

  private Host widen(Host host) {
    host.engine().widen(mesh.nowUs(), mesh.ca.widen(host.identity().credential(), List.of(BOATS)));
    return host;
  }

  private void awaitBoth(List<Host> side) {
    mesh.await(
        10 * SECOND,
        "both views",
        () -> Mesh.shareView(BOATS, side) && Mesh.shareView(GROUP, side));
  }

  /** Urgent messages are signed, and carry their sender's credential. */
  private void assertAllAreHeard(String... groups) {
    for (String group : groups) {
      hosts.forEach(host -> host.send(group, "here", Priority.URGENT));
    }
    mesh.runFor(5 * SECOND);
    for (Host host : hosts) {
      assertThat(host.results()).hasSize(groups.length).allMatch(Result.Stable.class::isInstance);
    }
  }
}
