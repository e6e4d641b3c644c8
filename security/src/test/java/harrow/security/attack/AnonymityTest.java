package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.security.mesh.Host;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * V13, against ways that nobody thought of: whatever a past member says, the group either does not
 * notice, or has the device's name in a view or in a log.
 */
@Tag("long")
class AnonymityTest {
  private static final int ATTACKS = 300;
  private static final int MAX_FRAMES = 12;
  private static final long BEAT_US = 100 * MS;

  /** Drawn more often, since most frames are heard only from a neighbour in the tree. */
  private static final List<Class<?>> OPENERS =
      List.of(Hello.class, Attach.class, Report.class, Call.class);

  @Test
  void noTroubleGoesUnattributed() {
    int troubled = 0;
    for (int seed = 1; seed <= ATTACKS; seed++) {
      Siege siege = new Siege(Intruder.FORMER);
      if (attack(siege, new Random(seed))) {
        troubled++;
        siege.mesh.runFor(10 * SECOND);
        assertThat(siege.members)
            .as("attack %d", seed)
            .anyMatch(member -> names(member, siege.intruder));
      }
    }
    assertThat(troubled).isGreaterThan(ATTACKS / 10);
  }

  @Test
  void butOneThatSaysNothingIsNotNamed() {
    Siege siege = new Siege(Intruder.FORMER);
    siege.mesh.runFor(20 * SECOND);

    assertThat(talks(siege)).isTrue();
    assertThat(siege.members).noneMatch(member -> names(member, siege.intruder));
  }

  /** Returns whether a view ended or a send was held up. */
  private static boolean attack(Siege siege, Random random) {
    if (random.nextBoolean()) {
      // Or its own engine would answer that it is absent.
      siege.hand.record(siege.sentToIntruder, _ -> false);
    }
    boolean calm = true;
    Host victim = any(siege.members, random);
    for (int frames = 1 + random.nextInt(MAX_FRAMES); frames > 0; frames--) {
      victim = random.nextInt(4) == 0 ? any(siege.members, random) : victim;
      siege.hand.say(victim, anyFrame(siege, random));
      if (random.nextBoolean()) {
        calm &= talks(siege);
      }
    }
    for (int beat = 0; beat < 30; beat++) {
      calm &= talks(siege);
    }
    return !calm || siege.members.stream().anyMatch(m -> !m.all(Event.Rekeying.class).isEmpty());
  }

  private static Frame anyFrame(Siege siege, Random random) {
    long attempt = Usurper.ATTEMPT;
    for (Frame frame : siege.sentToIntruder) {
      attempt = frame instanceof Call call ? call.attempt() : attempt;
    }
    List<Frame> frames = Forgeries.everyKind(siege, attempt);
    List<Class<?>> all = frames.stream().<Class<?>>map(Frame::getClass).distinct().toList();
    Class<?> kind = any(random.nextBoolean() ? OPENERS : all, random);
    if (kind == Hello.class) {
      return new Hello(GROUP, new Place(List.of(0L), random.nextBoolean()), random.nextBoolean());
    }
    return any(frames.stream().filter(kind::isInstance).toList(), random);
  }

  /** Whether a message from every member is stable within a beat. */
  private static boolean talks(Siege siege) {
    List<Long> before = siege.members.stream().map(AnonymityTest::stable).toList();
    siege.members.forEach(member -> member.send(GROUP, "well?"));
    siege.mesh.runFor(BEAT_US);
    return siege.members.stream()
        .allMatch(member -> stable(member) > before.get(siege.members.indexOf(member)));
  }

  private static long stable(Host member) {
    return member.results().stream().filter(Result.Stable.class::isInstance).count();
  }

  private static boolean names(Host member, Host device) {
    return member.unfinishedJoins().contains(device.name())
        || member.all(Event.View.class).stream()
            .flatMap(view -> view.members().stream())
            .anyMatch(listed -> listed.startsWith(device.name() + "/"));
  }

  private static <T> T any(List<T> list, Random random) {
    return list.get(random.nextInt(list.size()));
  }
}
