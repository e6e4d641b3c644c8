package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.crypto.Identity;
import harrow.crypto.Secret;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.BitSet;
import java.util.List;

/** What a device that is granted the group can do to it through one member, and stay unlisted. */
final class Sabotage {
  enum Way {
    /** The whole tree turns over to hang from it, so that no root is left. */
    SILENT_PARENT,
    /** It greets the root as a better tree would. Messages flow, but nobody can call the roll. */
    FALSE_ROOT,
    CALL_NEVER_DECIDED,
    /** It lets go every few seconds, and lures the tree again. */
    PARENT_THAT_LEAVES,
    PARENT_WITH_A_FALSE_LEAD,
    NEED_AND_NO_ANSWER,
    NEED_AND_DECLINE,
    NEED_AND_DETACH,
    /**
     * Each answer lists a new stranger as from the view, so that the root can make no other. The
     * thief has that device's key too, so an audit does not stop it.
     */
    SPOILT_ANSWER,
    /** It asks for nothing, and others' roll calls wait for it. */
    MUTE_CHILD,
    /** It keeps saying that it has lost its parent, and the victim puts off its answer. */
    ENDLESS_INVITATIONS
  }

  private static final Place BEST = new Place(List.of(0L), true);
  private static final Place WORST = new Place(List.of(Long.MAX_VALUE), true);
  private static final long BEAT_US = 100 * MS;
  private static final int BEATS = 10;

  private final Way way;
  private final Mesh mesh;
  private final Host device;
  private final Host victim;
  private final Implant hand;
  private long second;
  private long view;
  private int lies;

  Sabotage(Way way, Mesh mesh, Host device, Host victim) {
    this.way = way;
    this.mesh = mesh;
    this.device = device;
    this.victim = victim;
    hand = new Implant(device);
    view = hand.view(GROUP) instanceof View own ? own.id() : 0;
    hand.tamper((_, frame) -> {
      if (frame instanceof Call call) {
        onCall(call);
      } else if (frame instanceof Lead lead) {
        view = lead.view();
      }
      return List.of();
    });
  }

  /** Attacks for one second. */
  void strike() {
    second++;
    for (int beat = 0; beat < BEATS; beat++) {
      if (beat == 0 || way == Way.ENDLESS_INVITATIONS) {
        open();
      } else if (beat == 1 && way == Way.CALL_NEVER_DECIDED) {
        say(new Call(GROUP, second, Cause.MERGE, 1, List.of()));
      }
      mesh.runFor(BEAT_US);
    }
  }

  private void open() {
    Frame lure = new Hello(GROUP, BEST, true);
    boolean letsGo = second % 3 == 0;
    switch (way) {
      case SILENT_PARENT, CALL_NEVER_DECIDED -> say(lure);
      case FALSE_ROOT -> say(new Hello(GROUP, BEST, false));
      case PARENT_THAT_LEAVES -> say(letsGo ? new Gone(GROUP, 1, 0) : lure);
      case PARENT_WITH_A_FALSE_LEAD ->
          say(letsGo ? new Lead(GROUP, WORST, 0, true, 0, 0, 0) : lure);
      case NEED_AND_NO_ANSWER, NEED_AND_DECLINE, NEED_AND_DETACH, SPOILT_ANSWER -> {
        attach();
        say(new Report(GROUP, 0, 0, new BitSet(), new BitSet(), new BitSet(), 1, Need.FROZEN));
      }
      case MUTE_CHILD -> attach();
      case ENDLESS_INVITATIONS -> say(new Hello(GROUP, new Place(WORST.path(), false), true));
    }
  }

  private void attach() {
    if (second == 1 || way == Way.NEED_AND_DETACH) {
      say(new Attach(GROUP));
    }
  }

  private void onCall(Call call) {
    if (way == Way.NEED_AND_DECLINE) {
      say(new Decline(GROUP, call.attempt()));
    } else if (way == Way.NEED_AND_DETACH) {
      say(new Detach(GROUP));
    } else if (way == Way.SPOILT_ANSWER) {
      byte[] key = Secret.random(mesh.entropy).blind();
      Answer honest = Stowaway.answer(call.attempt(), key, Usurper.entryOf(device));
      Holding old = new Holding(view, 0, 0, new BitSet());
      Identity other = mesh.enrol("accomplice" + lies++, GROUP);
      Member stranger =
          new Member(
              GROUP,
              Stowaway.ghost(other.name()).contact(),
              new Incarnation(1, 0),
              other.credential(),
              false);
      Party lie = Stowaway.party(old, stranger);
      if (call.audit()) {
        Holding none = honest.parties().getFirst().holding();
        say(
            new Vouch(
                GROUP,
                call.attempt(),
                List.of(
                    Stowaway.voucher(
                        device.identity(), call.attempt(), none, Usurper.entryOf(device)),
                    Stowaway.voucher(other, call.attempt(), old, stranger))));
      }
      say(Fields.with(honest, "parties", List.of(honest.parties().getFirst(), lie)));
    }
  }

  private void say(Frame frame) {
    hand.say(victim, frame);
  }
}
