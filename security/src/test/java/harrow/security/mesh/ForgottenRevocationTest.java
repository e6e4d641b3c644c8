package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.security.mesh.Mesh.Datagram;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has heard of a revocation, loses its disk, and then meets the revoked device first. */
class ForgottenRevocationTest {
  /** R6. The one that knows is out of reach at first, as if a dial were lost or its path long. */
  @ParameterizedTest
  @ValueSource(ints = {300, 900})
  void itWaitsForTheOtherPeersThatItWasGiven(int lateMs) {
    Mesh mesh = new Mesh(1, MS);
    Host thief = mesh.start(mesh.enrol("thief", GROUP), "").join(GROUP);
    Host knows = oneThatRevokes(thief, mesh, GROUP);

    knows.freeze(true);
    Host blank = mesh.start(mesh.enrol("bo", GROUP), "").join(GROUP);
    blank.send(GROUP, "secret");
    mesh.runFor(lateMs * MS);
    knows.freeze(false);
    mesh.awaitView(5 * SECOND, List.of(knows, blank));

    assertThat(thief.all(Event.View.class)).allMatch(view -> view.members().size() == 1);
    assertThat(thief.heard()).isEmpty();
  }

  /** Its disk stalls before its first dial, or its machine just after. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void timeInWhichItDidNotRunIsNoPartOfTheWait(int ranMs) {
    Mesh mesh = new Mesh(1, MS);
    Host thief = mesh.start(mesh.enrol("thief", GROUP), "").join(GROUP);
    Host knows = oneThatRevokes(thief, mesh, GROUP);

    knows.freeze(true);
    Host slow = mesh.start(mesh.enrol("bo", GROUP), "").join(GROUP);
    slow.freeze(ranMs == 0);
    mesh.runFor(ranMs * MS);
    slow.freeze(true);
    mesh.runFor(3 * SECOND);
    slow.freeze(false);
    mesh.runFor(300 * MS);
    knows.freeze(false);
    mesh.awaitView(5 * SECOND, List.of(knows, slow));

    assertThat(thief.all(Event.View.class)).allMatch(view -> view.members().size() == 1);
  }

  @Test
  void soDoesOneThatWasOffWithItsDiskIntact() {
    Mesh mesh = new Mesh(1, MS);
    Host thief = mesh.start(mesh.enrol("thief", GROUP), "").join(GROUP);
    Host knows = oneThatRevokes(thief, mesh, GROUP);

    knows.freeze(true);
    Memory old = new Memory(List.of(Address.v4(9, 9)), List.of(), Map.of());
    Host back = mesh.start(mesh.enrol("bo", GROUP), "").restart(old).join(GROUP);
    back.send(GROUP, "secret");
    mesh.runFor(600 * MS);
    knows.freeze(false);
    mesh.awaitView(5 * SECOND, List.of(knows, back));

    assertThat(thief.heard()).isEmpty();
  }

  /** The one that knows is 600 ms away, and its handshake takes up to four round trips. */
  @ParameterizedTest
  @CsvSource({"10, false", "0, true", "10, true"})
  void itWaitsForAPeerThatWantsACookieOrHasTwoAddresses(int moreGrants, boolean twoAddresses) {
    Mesh mesh = new Mesh(1, MS);
    Host thief = mesh.start(mesh.enrol("thief", GROUP), "").join(GROUP);
    String[] grants =
        Stream.concat(Stream.of(GROUP), Collections.nCopies(moreGrants, "a-long-group").stream())
            .toArray(String[]::new);
    Host knows = oneThatRevokes(thief, mesh, grants);

    Address given = twoAddresses ? Address.v4(9, 9) : knows.address();
    Host blank = mesh.start(mesh.enrol("bo", GROUP), "", List.of(thief.address(), given));
    mesh.split(List.of(knows));
    NavigableMap<Long, List<Datagram>> farWay = new TreeMap<>();
    mesh.eavesdrop(sent -> {
      Address to = sent.to().equals(given) ? knows.address() : sent.to();
      if (List.of(sent.from(), to).containsAll(List.of(knows.address(), blank.address()))) {
        farWay
            .computeIfAbsent(mesh.nowUs() + 300 * MS, _ -> new ArrayList<>())
            .add(new Datagram(sent.from(), to, sent.bytes()));
      }
    });
    blank.join(GROUP).send(GROUP, "secret");
    for (int ms = 0; ms < 10_000; ms++) {
      mesh.runFor(MS);
      while (!farWay.isEmpty() && farWay.firstKey() <= mesh.nowUs()) {
        farWay.pollFirstEntry().getValue().forEach(mesh::inject);
      }
    }

    assertThat(thief.all(Event.View.class)).allMatch(view -> view.members().size() == 1);
    assertThat(thief.heard()).isEmpty();
    mesh.awaitView(0, List.of(knows, blank));
  }

  @Test
  void aPeerThatIsOffCostsItNoViewOfOne() {
    Mesh mesh = new Mesh(1, 300 * MS);
    List<Host> members = mesh.group("ana", "bo");
    mesh.start(mesh.enrol("off", GROUP), "").freeze(true);

    Host blank = mesh.start(mesh.enrol("cy", GROUP), "").join(GROUP);
    mesh.awaitView(5 * SECOND, List.of(members.getFirst(), members.getLast(), blank));

    assertThat(blank.all(Event.View.class)).hasSize(1);
  }

  @Test
  void aRunUnderAnotherAuthorityLosesNone() {
    Mesh home = new Mesh(1);
    home.enrol("thief", GROUP);
    byte[] statement = home.ca.revoke("thief").encode();

    Mesh abroad = new Mesh(2);
    Host peer = abroad.start(abroad.enrol("zed", GROUP), "");
    Host lent = abroad.start(abroad.enrol("ana", GROUP), "");
    lent.restart(new Memory(List.of(), List.of(statement)));
    abroad.runFor(20 * SECOND);

    assertThat(lent.disk().names()).containsValue(peer.name());
    assertThat(lent.disk().revocations()).contains(statement);
  }

  /** Of these names, some outrank the root and some do not. */
  @ParameterizedTest
  @ValueSource(strings = {"cy", "dee", "eve", "fay", "gus", "hal"})
  void whileItWaitsTheOthersKeepTheirKey(String name) {
    Mesh mesh = new Mesh(1);
    List<Host> members = mesh.group("ana", "bo");
    mesh.start(mesh.enrol("off", GROUP), "").freeze(true);

    Host starter = mesh.start(mesh.enrol(name, GROUP), "").join(GROUP);
    int withoutKeyMs = 0;
    for (int ms = 0; ms < 5000; ms += 10) {
      mesh.runFor(10 * MS);
      withoutKeyMs += members.stream().anyMatch(host -> host.view(GROUP) == null) ? 10 : 0;
    }

    assertThat(withoutKeyMs).isLessThan(100);
    mesh.awaitView(0, List.of(members.getFirst(), members.getLast(), starter));
  }

  /** No design can pass this and also let two new nodes talk while their other peers are off. */
  @Test
  @OpenBug(id = "B140", failsWith = "views with the revoked device")
  void itSharesNoKeyWithIt() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo", "cy");
    Host thief = hosts.getFirst();
    Host forgetful = hosts.getLast();
    mesh.split(List.of(thief));
    forgetful.revoke(mesh.ca.revoke(thief.name()).encode());
    mesh.awaitView(5 * SECOND, hosts.subList(1, 3));

    mesh.split(List.of(hosts.get(1)));
    forgetful.restart(Memory.EMPTY).join(GROUP).forgetEvents();
    mesh.runFor(20 * SECOND);

    assertThat(forgetful.all(Event.View.class))
        .as("views with the revoked device")
        .allMatch(view -> view.members().size() == 1);
  }

  private static Host oneThatRevokes(Host thief, Mesh mesh, String... grants) {
    Host knows = mesh.start(mesh.enrol("ana", grants), "", List.of()).join(GROUP);
    knows.revoke(mesh.ca.revoke(thief.name()).encode());
    mesh.runFor(5 * SECOND);
    return knows;
  }
}
