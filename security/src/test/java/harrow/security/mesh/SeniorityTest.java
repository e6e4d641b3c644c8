package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Seniority;
import harrow.protocol.frame.DeviceFrame.Resign;
import harrow.protocol.frame.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G15: since when a device is known to belong. */
class SeniorityTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = mesh.sites(2, 1, 10 * SECOND);
  private final Host witness = hosts.getFirst();
  private final Host dan = hosts.getLast();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewAddressKeepsItAndAnUnseenLeaveEndsIt(boolean leaves) {
    Seniority.Join before = at(witness).others().get(dan.name());
    mesh.split(List.of(dan));
    if (leaves) {
      dan.resign(GROUP);
    }
    mesh.runFor(6 * SECOND);
    dan.freeze(true);
    mesh.start(dan.identity(), "far").restart(dan.disk()).join(GROUP);
    mesh.heal();
    mesh.runFor(20 * SECOND);

    Seniority.Join after = at(witness).others().get(dan.name());
    assertThat(after.serial()).isGreaterThan(before.serial());
    assertThat(after.knownUs() > before.knownUs()).isEqualTo(leaves);
  }

  @Test
  void aJoinThatAnEarlierBuildSavedIsOld() {
    var tables = new HashMap<>(dan.disk().tables());
    tables.keySet().removeIf(table -> table.startsWith("since/"));
    dan.restart(dan.disk().withTables(tables)).join(GROUP);
    mesh.runFor(10 * SECOND);

    assertThat(at(dan).ownUs()).isEqualTo(Seniority.LONG_AGO);
  }

  @Test
  void aLeaveThatAnEmptiedDiskHadLostDoesNotEndIt() {
    dan.resign(GROUP);
    mesh.runFor(6 * SECOND);
    mesh.split(List.of(dan));
    mesh.awaitView(30 * SECOND, List.of(dan.restart(Memory.EMPTY).join(GROUP)));
    long sinceUs = at(dan).ownUs();
    mesh.heal();
    mesh.runFor(20 * SECOND);

    assertThat(at(dan).ownUs()).isEqualTo(sinceUs);
  }

  @Test
  void aJoinThatNobodyNotesIsSeldomRepeated() {
    Host hq = mesh.start(mesh.enrol("hq", "*"), "west").join("maps");
    Host car = mesh.start(mesh.enrol("car", "*"), "east", List.of(hq.address())).join("maps");
    mesh.await(30 * SECOND, "a view", () -> Mesh.shareView("maps", List.of(hq, car)));
    car.join("unused");
    mesh.runFor(5 * SECOND);
    List<Frame> told = new ArrayList<>();
    new Implant(hq).record(told, _ -> true);
    car.leave("unused");
    mesh.runFor(600 * SECOND);

    assertThat(told).filteredOn(Resign.class::isInstance).hasSizeBetween(1, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCredentialFromBeyondADeputyKeepsItOnlyWithTheSameKey(
      boolean sameKey, @TempDir Path directory) throws IOException {
    DeviceKey key = DeviceKey.create(mesh.entropy);
    Host earlier = joinAndStop(enrol(key, directory));
    long knownUs = at(witness).others().get("eve").knownUs();
    var _ = mesh.ca.appoint(List.of("eve"), List.of(GROUP), mesh.entropy);
    Identity later = enrol(sameKey ? key : DeviceKey.create(mesh.entropy), directory);
    mesh.start(later, "far").restart(earlier.disk()).join(GROUP);
    mesh.runFor(20 * SECOND);

    Seniority.Join after = at(witness).others().get("eve");
    assertThat(after.generation()).isEqualTo(later.credential().generation());
    assertThat(after.knownUs() == knownUs).isEqualTo(sameKey);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceThatIsOffOutlastsItsDeputyOnlyIfItIsKept(boolean isKept) {
    var held = List.of(joinAndStop(mesh.enrol("eve", GROUP)).identity().credential());
    var deputy = mesh.ca.appoint(List.of("eve"), List.of(GROUP), mesh.entropy);
    var end =
        isKept ? mesh.ca.keep(deputy.warrants().getFirst(), held).end() : mesh.ca.revoke("eve");
    witness.revoke(end.encode());
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), "far").join(GROUP);
    mesh.runFor(20 * SECOND);

    for (Host host : List.of(witness, newcomer)) {
      var absence = host.status().groups().getFirst().absence();
      assertThat(absence.missing()).isEqualTo(isKept ? List.of("eve") : List.of());
      assertThat(absence.complete()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {GROUP, "maps"})
  void andOnlyInTheGroupsThatItIsStillGranted(String granted) {
    joinAndStop(mesh.enrol("eve", GROUP));
    var deputy = mesh.ca.appoint(List.of("eve"), List.of(GROUP), mesh.entropy);
    Identity again = mesh.enrol("eve", granted);
    witness.revoke(EarlierAuthority.end(mesh.ca, deputy.warrants().getFirst()).encode());
    Host inBoth = mesh.start(mesh.enrol("flo", GROUP, "maps"), "far").join(GROUP);
    Host eve = mesh.start(again, "far", List.of(inBoth.address()));
    hosts.forEach(host -> mesh.sever(host, eve));
    mesh.runFor(20 * SECOND);
    eve.freeze(true);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), "far").join(GROUP);
    dan.restart(dan.disk()).join(GROUP);
    mesh.runFor(20 * SECOND);

    for (Host host : List.of(inBoth, witness, dan, newcomer)) {
      var absence = host.status().groups().getFirst().absence();
      assertThat(absence.missing()).isEqualTo(granted.equals(GROUP) ? List.of("eve") : List.of());
      assertThat(absence.complete()).isTrue();
    }
  }

  private Host joinAndStop(Identity device) {
    Host host = mesh.start(device, "far").join(GROUP);
    mesh.runFor(10 * SECOND);
    host.freeze(true);
    mesh.runFor(10 * SECOND);
    return host;
  }

  private Identity enrol(DeviceKey key, Path directory) throws IOException {
    Path home = Files.createTempDirectory(directory, "eve");
    CredentialFiles.saveDeviceKey(home, key);
    CredentialFiles.savePublicFiles(
        home,
        EarlierAuthority.issue(mesh.ca, "eve", List.of(GROUP), key).credential(),
        mesh.ca.authority(),
        Optional.empty());
    return CredentialFiles.loadIdentity(home);
  }

  private static Seniority at(Host host) {
    return host.engine().bulk().belonging(GROUP).seniority();
  }
}
