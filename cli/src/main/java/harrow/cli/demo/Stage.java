package harrow.cli.demo;

import harrow.client.Send;
import java.io.IOException;
import java.io.InputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * The half of {@code demo --web} that runs in the sandbox: the nodes, their people's talk, and the
 * firewall. {@link Show} reaches it by Unix sockets, which a network namespace does not hide.
 */
final class Stage {
  static final String CONTROL = "control";
  static final Duration KEEP = Duration.ofHours(24);
  static final int CUT = 'c';
  static final int HEAL = 'h';

  private record Remark(String speaker, String text) {}

  private static final Duration PAUSE = Duration.ofSeconds(7);
  private static final List<Remark> TALK =
      List.of(
          new Remark("ben", "Convoy leaves hq at noon."),
          new Remark("ida", "Valley copies. We need saline and blankets."),
          new Remark("cho", "Forty litres of saline loaded."),
          new Remark("kim", "The bridge at km 14 is out. Take the ridge road."),
          new Remark("dev", "Helicopter is on standby until dusk."),
          new Remark("jo", "We are moving the clinic to the school."),
          new Remark("fay", "Two more medics are on their way."),
          new Remark("lev", "River is at 4.2 m and rising slowly."));

  private final Camp camp;

  Stage(Camp camp) {
    this.camp = camp;
  }

  /** Returns when the other half has gone. */
  void run(Path sockets) throws IOException, InterruptedException {
    camp.start();
    for (Person person : camp.everyone()) {
      var _ = person.client().join(Camp.GROUP);
    }
    Story.await("all to agree on a view", () -> Story.agreed(camp.everyone()).isPresent());
    Thread.ofPlatform().daemon().name("talk").start(this::talk);
    var control = UnixDomainSocketAddress.of(sockets.resolve(CONTROL));
    try (InputStream orders = Channels.newInputStream(SocketChannel.open(control))) {
      for (int order = orders.read(); order >= 0; order = orders.read()) {
        if (order == CUT) {
          camp.cut();
        } else {
          camp.heal();
        }
      }
    }
  }

  private void talk() {
    while (true) {
      for (Remark remark : TALK) {
        LockSupport.parkNanos(PAUSE.toNanos());
        Person speaker = camp.everyone().get(Camp.NAMES.indexOf(remark.speaker()));
        var _ = speaker.client().keeping().send(Send.text(Camp.GROUP, remark.text()), KEEP);
      }
    }
  }
}
