package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.frame.StreamFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** V10, V24: a leave or a join goes without a gap only if it proves that nothing was missed. */
class UnheardTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));

  enum Between {
    NOTHING,
    A_RESTART,
    A_KILL
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaverIsExcusedOnlyIfItDeliveredNoMore(boolean heard) {
    Host root = hosts.removeFirst();
    for (Host host : hosts) {
      new Implant(host)
          .record(new ArrayList<>(), frame -> heard || !(frame instanceof StreamFrame.Ordered));
    }
    root.send(GROUP, "the last word");
    mesh.runFor(10 * MS);
    root.leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);

    assertThat(root.heard()).hasSize(1);
    for (Host host : hosts) {
      assertThat(host.heard()).hasSize(heard ? 1 : 0);
      assertThat(host.all(Event.View.class)).flatMap(Event.View::left).hasSize(heard ? 1 : 0);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDeviceThatSpokeApartDoesNotComeBackAsAMereJoiner(Between between) {
    Host device = leave(hosts.getLast());
    speakApart(device, between);

    assertThat(isExcusedAt(hosts.getFirst(), device)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void norDoesOneThatNobodyHadSeen(Between between) {
    Host device = mesh.start(mesh.enrol("stranger", GROUP), "far");
    speakApart(device, between);

    assertThat(isExcusedAt(hosts.getFirst(), device)).isFalse();
  }

  @Test
  void norDoesOneWhoseDiskTookNoWritesMeanwhile() {
    Host device = leave(hosts.getLast());
    Memory full = device.disk();
    speakApart(device, Between.NOTHING);

    assertThat(isExcusedAt(hosts.getFirst(), device.restart(full)))
        .as("came back without a gap")
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseBackupWasPutBack(boolean restartsAgain) {
    Host device = leave(hosts.getLast());
    Memory backup = device.disk();
    speakApart(device, Between.NOTHING);
    device.restart(backup);
    if (restartsAgain) {
      mesh.runFor(SECOND);
      device.restart(device.disk());
    }

    assertThat(isExcusedAt(hosts.getFirst(), device)).isFalse();
  }

  @Test
  void norDoesOneWhoseDiskCannotSay() {
    Host device = leave(hosts.getLast());

    assertThat(isExcusedAt(hosts.getFirst(), device.restart(Memory.EMPTY))).isFalse();
  }

  @Test
  void oneThatWasInNoOtherViewDoes() {
    Host device = hosts.getLast();
    for (int visit = 0; visit < 3; visit++) {
      mesh.awaitAllHeard(5 * SECOND, hosts);
      leave(device);
      assertThat(isExcusedAt(hosts.getFirst(), device)).isTrue();
    }
  }

  @Test
  void soDoesOneWhoseLastViewEndedBeforeTheListenerCame() {
    Host device = leave(hosts.getLast());
    Host listener = mesh.start(mesh.enrol("listener", GROUP), "far");
    assertThat(isExcusedAt(hosts.getFirst(), listener)).as("a first join").isTrue();
    mesh.runFor(20 * SECOND);

    assertThat(isExcusedAt(listener, device)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aDeviceThatSpokeApartCannotResignUnnoticed(Between between) {
    Host device = leave(hosts.getLast());
    speakApart(device, between);
    device.resign(GROUP);
    mesh.runFor(30 * SECOND);

    hosts.forEach(host -> assertThat(unheardAt(host)).containsExactly(device.name()));
  }

  @Test
  void norCanOneThatResignsWhileItIsApart() {
    Host device = leave(hosts.getLast());
    mesh.split(List.of(device));
    mesh.awaitView(30 * SECOND, List.of(device.join(GROUP)));
    device.send(GROUP, "unheard");
    device.resign(GROUP);
    mesh.runFor(6 * SECOND);
    mesh.heal();
    mesh.runFor(60 * SECOND);

    hosts.forEach(host -> assertThat(unheardAt(host)).containsExactly(device.name()));
  }

  /** It resigns that long after it has joined again, or without doing so if that is negative. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 20, 50, 80, 120, 200, 5000})
  void aCalmResignationLeavesNoGap(int afterMs) {
    Host device = leave(hosts.getLast());
    if (afterMs >= 0) {
      device.join(GROUP);
      mesh.runFor(afterMs * MS);
    }
    device.resign(GROUP);
    mesh.runFor(30 * SECOND);

    for (Host host : hosts) {
      assertThat(host.status().groups().getFirst().absence().missing()).isEmpty();
      assertThat(unheardAt(host)).isEmpty();
    }
  }

  private static List<String> unheardAt(Host host) {
    return host.all(Event.Unheard.class).stream().flatMap(it -> it.devices().stream()).toList();
  }

  private Host leave(Host device) {
    hosts.remove(device);
    device.leave(GROUP);
    mesh.runFor(6 * SECOND);
    return device;
  }

  private void speakApart(Host device, Between between) {
    mesh.split(List.of(device));
    mesh.awaitView(30 * SECOND, List.of(device.join(GROUP)));
    device.send(GROUP, "unheard");
    mesh.runFor(SECOND);
    if (between != Between.A_KILL) {
      leave(device);
    }
    if (between != Between.NOTHING) {
      device.restart(device.disk());
    }
    mesh.heal();
    mesh.runFor(30 * SECOND);
  }

  private boolean isExcusedAt(Host listener, Host joiner) {
    joiner.forgetEvents();
    hosts.add(joiner.join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    assertThat(joiner.all(Event.View.class)).as("views since it joined").hasSize(1);
    return listener.view(GROUP).joined().contains(joiner.view(GROUP).me());
  }
}
