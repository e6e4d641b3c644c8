package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Identity;
import harrow.protocol.frame.DeviceFrame.Ask;
import harrow.protocol.frame.DeviceFrame.Give;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.station.CredentialName;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** G1 to G3: every member comes to hold the credential of every other. */
class CredentialSpreadTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>();

  @Test
  void eachIsFetchedOnceThoughManyGroupsNeedIt() {
    start(false);
    List<List<Frame>> heard = hosts.stream().map(CredentialSpreadTest::listenAt).toList();
    hosts.forEach(host -> host.join("maps").join("medics"));
    form();
    mesh.runFor(SECOND);

    assertThat(hosts).allMatch(this::holdsAll);
    assertThat(heard).anyMatch(frames -> frames.stream().anyMatch(Give.class::isInstance));
    for (List<Frame> frames : heard) {
      assertThat(frames)
          .filteredOn(Give.class::isInstance)
          .flatMap(give -> ((Give) give).credentials())
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void theyOutlastARestart() {
    start(false);
    form();
    mesh.runFor(SECOND);
    hosts.forEach(host -> host.restart(host.disk()));

    assertThat(hosts).allMatch(this::holdsAll);
  }

  @Test
  void devicesThatWereEnrolledTogetherAskForNone() {
    start(true);
    List<List<Frame>> heard = hosts.stream().map(CredentialSpreadTest::listenAt).toList();
    assertThat(hosts).allMatch(this::holdsAll);
    form();
    mesh.runFor(SECOND);

    assertThat(heard).flatMap(frames -> frames).noneMatch(Ask.class::isInstance);
  }

  @Test
  void aRootThatWithholdsThemIsPassedBy() {
    start(false);
    String root = hosts.stream().min(Comparator.comparingLong(Host::rank)).orElseThrow().name();
    for (Host host : hosts) {
      new Implant(host)
          .tamper((from, frame) ->
              from.equals(root) && frame instanceof Give ? List.of() : List.of(frame));
    }
    form();
    mesh.runFor(SECOND);
    assertThat(hosts).anyMatch(host -> !holdsAll(host));

    mesh.runFor(15 * SECOND);
    assertThat(hosts).allMatch(this::holdsAll);
  }

  /** V20. The view stands, so nothing else would make the root doubt its members. */
  @Test
  void aRootThatIsGivenNoneCallsAnAudit() {
    start(false);
    form();
    mesh.runFor(5 * SECOND);
    Host root = hosts.stream().min(Comparator.comparingLong(Host::rank)).orElseThrow();
    Host leaf = hosts.stream().max(Comparator.comparingLong(Host::rank)).orElseThrow();
    List<Frame> heard = new ArrayList<>();
    new Implant(root).record(heard, frame -> !(frame instanceof Give));
    Host late =
        mesh.start(mesh.enrol("late", GROUP), leaf.contact().site(), List.of(leaf.address()));
    mesh.sever(root, late);
    hosts.add(late.join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    assertThat(holdsAll(root)).isFalse();

    mesh.runFor(30 * SECOND);
    assertThat(holdsAll(root)).isTrue();
    assertThat(heard)
        .filteredOn(Vouch.class::isInstance)
        .flatMap(each -> ((Vouch) each).vouchers())
        .hasSize(1);
    mesh.awaitView(0, hosts);
  }

  private void start(boolean preload) {
    List<Identity> issued =
        IntStream.range(0, 24).mapToObj(i -> mesh.enrol("node-" + i, "*")).toList();
    for (Identity identity : issued) {
      hosts.add(
          mesh.start(
              preload ? identity.withPeers(mesh.ca.peersFor(List.of("*"))) : identity,
              "site-" + hosts.size() / 8,
              hosts.stream().limit(1).map(Host::address).toList()));
    }
  }

  private void form() {
    hosts.forEach(host -> host.join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
  }

  private static List<Frame> listenAt(Host host) {
    List<Frame> heard = new ArrayList<>();
    new Implant(host).record(heard, _ -> true);
    return heard;
  }

  private boolean holdsAll(Host host) {
    Station station = host.internals().station();
    return hosts.stream()
        .map(other -> other.identity().credential())
        .allMatch(credential ->
            credential.equals(station.credentials.find(CredentialName.of(credential))));
  }
}
