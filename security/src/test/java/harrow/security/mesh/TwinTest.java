package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** L1, V18: two devices of one name are running. */
@Tag("long")
class TwinTest {
  private Mesh.Datagram lastDial;
  private long replayedUs;
  private int replays;

  /** Nobody is hostile: a folder of credentials was copied, and both machines are on. */
  @Test
  void twoDevicesOfOneNameDoNotStopTheBystanders() {
    Mesh mesh = new Mesh(7, 20 * MS);
    List<Host> members = mesh.sites(3, 2, 5 * SECOND);
    Host bystander = members.getFirst();
    mesh.start(members.getLast().identity(), bystander.contact().site()).join(GROUP);
    mesh.runFor(15 * SECOND);

    int troubled = 0;
    for (int second = 0; second < 20; second++) {
      bystander.forgetEvents();
      mesh.runFor(SECOND);
      troubled += bystander.view(GROUP) != null && bystander.all(Event.class).isEmpty() ? 0 : 1;
    }

    assertThat(troubled).as("seconds in which a bystander had no view, or lost one").isZero();
  }

  /** Places are by rank: 0 is the root, 3 the other site's head. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, 1, false", "0, 1, 5, true", "0, 4, 4, false", "0, 4, 2, true", "3, 1, 2, false",
    "3, 1, 5, true", "3, 4, 5, false", "5, 1, 2, false", "5, 1, 2, true", "2, 4, 4, true"
  })
  void oneOfThemIsAMemberAndTheOtherWhenItIsGone(
      int place, int siteOf, int onlyPeer, boolean reissued) {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> others = new ArrayList<>(mesh.sites(2, 3, 5 * SECOND));
    Host first = others.get(place);
    Identity identity = reissued ? issuedAgain(mesh, first.identity()) : first.identity();
    String site = others.get(siteOf).contact().site();
    Host second = mesh.start(identity, site, List.of(others.get(onlyPeer).address())).join(GROUP);
    others.remove(first);
    mesh.runFor(60 * SECOND);
    boolean firstIsIn = Mesh.shareView(GROUP, with(others, first));

    mesh.awaitAllHeard(2 * SECOND, with(others, firstIsIn ? first : second));
    mesh.runFor(20 * SECOND);
    assertThat(others).flatMap(other -> other.all(Event.Rekeying.class)).isEmpty();
    assertThat(others).flatMap(Host::twins).containsOnly(first.name());

    (firstIsIn ? first : second).freeze(true);
    mesh.awaitView(30 * SECOND, with(others, firstIsIn ? second : first));
  }

  @Test
  void aReplacementTakesTheOldOnesPlace() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> others = new ArrayList<>(mesh.sites(2, 3, 5 * SECOND));
    Host old = others.removeFirst();

    Host replacement = mesh.start(mesh.enrol(old.name(), GROUP), old.contact().site()).join(GROUP);

    mesh.awaitView(Promised.HEAL_US, with(others, replacement));
    mesh.runFor(Promised.HEAL_US);
    assertThat(Mesh.shareView(GROUP, with(others, replacement))).isTrue();
    assertThat(old.view(GROUP).members()).as("the old one's view").hasSize(1);
  }

  /** The members cross to it a few at a time, and each crossing makes a view on both sides. */
  @ParameterizedTest
  @CsvSource({"1, 12", "2, 12", "3, 12", "1, 20", "2, 20", "3, 20"})
  void aReplacementForTheRootOfALargerGroupHasThemAllInTime(int seed, int size) {
    Mesh mesh = new Mesh(seed, MS);
    List<Host> others = new ArrayList<>(mesh.sites(1, size, 12 * SECOND));
    Host old = others.removeFirst();

    Host replacement =
        mesh.start(
                mesh.enrol(old.name(), GROUP),
                old.contact().site(),
                List.of(others.getLast().address()))
            .join(GROUP);

    mesh.awaitView(Promised.HEAL_US, with(others, replacement));
  }

  @Test
  void aRestartAtAnotherAddressIsNoTwin() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> others = new ArrayList<>(mesh.sites(2, 3, 5 * SECOND));
    Host run = others.removeLast();
    for (int restarts = 0; restarts < 4; restarts++) {
      run.freeze(true);
      run = mesh.start(run.identity(), run.contact().site()).join(GROUP);
      mesh.awaitView(Promised.SPLIT_US, with(others, run));
    }

    assertThat(others).flatMap(Host::twins).isEmpty();
  }

  /**
   * A dial that is refused is never proved, so only a dial back tells a recording from a device.
   */
  @Test
  void aReplayOfAnEarlierRunIsNoTwin() {
    Mesh mesh = new Mesh(1, MS);
    Host ana = mesh.start(mesh.enrol("ana", GROUP), "").join(GROUP);
    List<Mesh.Datagram> recorded = new ArrayList<>();
    Host earlier = mesh.start(mesh.enrol("bo", GROUP), "").join(GROUP);
    mesh.eavesdrop(recorded::add);
    mesh.awaitView(Promised.HEAL_US, List.of(ana, earlier));
    earlier.freeze(true);
    Host later = mesh.start(issuedAgain(mesh, earlier.identity()), "").join(GROUP);
    mesh.awaitView(Promised.HEAL_US, List.of(ana, later));
    mesh.runFor(Promised.HEAL_US);
    Address outsider = Address.v4(0x0a000063, 7400);

    List.copyOf(recorded).stream()
        .filter(sent -> sent.from().equals(earlier.address()))
        .forEach(sent -> mesh.inject(new Mesh.Datagram(outsider, sent.to(), sent.bytes())));
    mesh.runFor(Promised.SPLIT_US);

    assertThat(ana.twins()).as("warnings of twins").isEmpty();
  }

  /** The stranger has recorded the twin's dials, and sends them from ever new ports. */
  @Test
  void norDoReplaysHideOne() {
    Mesh mesh = new Mesh(1, MS);
    Host ana = amidReplaysOfARefusedTwin(mesh).getFirst();

    assertThat(ana.twins()).as("warnings of twins").containsOnly("bo");
  }

  @Test
  void orTakeItsDialAtTheVerdict() {
    Mesh mesh = new Mesh(1, MS);
    List<Host> hosts = amidReplaysOfARefusedTwin(mesh);
    Host ana = hosts.getFirst();
    Host twin = hosts.getLast();
    // Its own dials have grown rare, and here none comes in time.
    mesh.deafen(ana);
    mesh.eavesdrop(sent -> {
      if (sent.to().equals(ana.address()) && !isDial(sent)) {
        mesh.inject(sent);
      }
    });

    hosts.get(1).freeze(true);

    mesh.await(
        Promised.HEAL_US,
        "the twin has the link",
        () -> {
          replay(mesh);
          return ana.status().peers().stream()
              .anyMatch(peer -> peer.name().equals("bo") && peer.address().equals(twin.address()));
        });
  }

  /** Returns Ana, the device that has the link, and its twin of an earlier generation. */
  private List<Host> amidReplaysOfARefusedTwin(Mesh mesh) {
    Identity earlier = mesh.enrol("bo", GROUP);
    Host ana = mesh.start(mesh.enrol("ana", GROUP), "").join(GROUP);
    Host bo = mesh.start(issuedAgain(mesh, earlier), "").join(GROUP);
    mesh.awaitView(Promised.HEAL_US, List.of(ana, bo));
    Host twin = mesh.start(earlier, "", List.of(ana.address())).join(GROUP);
    mesh.eavesdrop(sent -> {
      if (sent.from().equals(twin.address()) && isDial(sent)) {
        // It is nearer to Ana than the twin is.
        lastDial = sent;
        replayedUs = Long.MIN_VALUE;
        replay(mesh);
      }
    });
    for (int step = 0; step < 300; step++) {
      mesh.runFor(100 * MS);
      replay(mesh);
    }
    return List.of(ana, bo, twin);
  }

  private void replay(Mesh mesh) {
    if (lastDial != null && mesh.nowUs() >= replayedUs + 100 * MS) {
      replayedUs = mesh.nowUs();
      mesh.inject(
          new Mesh.Datagram(Address.v4(0x0a000063, ++replays), lastDial.to(), lastDial.bytes()));
    }
  }

  private static boolean isDial(Mesh.Datagram sent) {
    return sent.bytes()[0] == 1;
  }

  /** Only the directory can see that there are two, by their addresses. */
  @Test
  void bothAreRootsAndTheirMembersHaveNeverMet() {
    Mesh mesh = new Mesh(1, 20 * MS);
    Host hub = mesh.start(mesh.enrol("hub", "medics"), "here");
    List<Host> one = new ArrayList<>();
    for (String name : List.of("ana", "bo", "cy")) {
      one.add(mesh.start(mesh.enrol(name, GROUP), "here", List.of()));
    }
    one.sort(Comparator.comparingLong(Host::rank));
    Host twin = mesh.start(one.getFirst().identity(), "here", List.of());
    List<Host> other = List.of(twin, one.removeLast());
    for (List<Host> side : List.of(one, other)) {
      side.getLast().engine().seek(mesh.nowUs(), side.getFirst().address());
      side.forEach(host -> host.join(GROUP));
      mesh.awaitView(Promised.HEAL_US, side);
    }

    one.getLast().engine().seek(mesh.nowUs(), hub.address());
    other.getLast().engine().seek(mesh.nowUs(), hub.address());
    mesh.runFor(60 * SECOND);

    assertThat(one.getLast().view(GROUP).keyId().equals(other.getLast().view(GROUP).keyId()))
        .as("the others share a key")
        .isTrue();
  }

  @Test
  void soDoLargerHalvesWhicheverIsTheLater() {
    meetAsHalves(60 * SECOND);
  }

  /** A root repeats its claim only every 20 s, so both must be told at the first chance. */
  @Test
  void andInTime() {
    meetAsHalves(Promised.HEAL_US);
  }

  private static void meetAsHalves(long withinUs) {
    for (int seed = 1; seed <= 40; seed++) {
      Mesh mesh = new Mesh(seed, 20 * MS);
      Host hub = mesh.start(mesh.enrol("hub", "medics"), "here");
      List<Host> all = new ArrayList<>();
      for (int i = 0; i < 7; i++) {
        all.add(mesh.start(mesh.enrol("m" + i, GROUP), "here", List.of()));
      }
      all.sort(Comparator.comparingLong(Host::rank));
      Host root = all.getFirst();
      Identity identity = seed % 2 == 0 ? root.identity() : mesh.enrol(root.name(), GROUP);
      Host twin = mesh.start(identity, "here", List.of());
      for (List<Host> half :
          List.of(with(all.subList(1, 4), root), with(all.subList(4, 7), twin))) {
        half.subList(0, 3)
            .forEach(host -> host.engine().seek(mesh.nowUs(), half.getLast().address()));
        half.forEach(host -> host.join(GROUP));
        mesh.awaitView(Promised.HEAL_US, half);
      }
      mesh.runFor(seed * SECOND);

      all.get(3).engine().seek(mesh.nowUs(), hub.address());
      all.get(6).engine().seek(mesh.nowUs(), hub.address());

      List<Host> withTwin = with(all.subList(1, 7), twin);
      mesh.await(
          withinUs,
          "the halves merge",
          () -> Mesh.shareView(GROUP, all) || Mesh.shareView(GROUP, withTwin));
    }
  }

  private static Identity issuedAgain(Mesh mesh, Identity device) {
    return device.under(mesh.ca.signAgain(device.name(), List.of(GROUP)));
  }

  private static List<Host> with(List<Host> others, Host one) {
    List<Host> all = new ArrayList<>(others);
    all.add(one);
    return all;
  }
}
