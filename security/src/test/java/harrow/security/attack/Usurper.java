package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.api.Counters;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.keytree.Fold;
import harrow.protocol.keytree.Step;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Host;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A device that is granted the group, is in no view, and has made itself one member's parent. It
 * does the key agreement properly, so nothing but a check of the terms can stop its installs.
 */
final class Usurper {
  static final long ATTEMPT = 99;

  final Siege siege = new Siege(Intruder.FORMER);
  final Host victim = siege.members.getLast();
  final Member victimsEntry = siege.view.roster().members().getLast();
  final Member ownEntry = entryOf(siege.intruder);
  final long view = siege.view.id();

  private boolean seizing;

  Usurper() {
    siege.hand.record(siege.sentToIntruder, _ -> false);
    // The others must not follow it, so that their view goes on.
    siege.implants.get(siege.root()).record(siege.frames, frame -> !(frame instanceof Hello));
    // So the root cannot come when the victim invites it, and must not draw an invitation that the
    // call would wait for.
    siege
        .implants
        .get(victim)
        .record(
            siege.frames,
            frame -> !(seizing && frame instanceof Hello hello && hello.place().root() != 0));
    // The victim gave this link up, and follows nobody over it until it has been seen to work.
    say(new Absent(GROUP));
  }

  static Member entryOf(Host host) {
    return new Member(
        GROUP,
        host.contact(),
        new Incarnation(host.runKey().id(), Integer.MAX_VALUE),
        host.identity().credential(),
        false);
  }

  void seize(Cause cause) {
    seizing = true;
    say(new Hello(GROUP, new Place(List.of(0L), true), true));
    // The victim answers no call while its former parent may yet follow it.
    siege.mesh.runFor(300 * MS);
    call(ATTEMPT, cause);
    seizing = false;
  }

  void call(long attempt, Cause cause) {
    say(new Call(GROUP, attempt, cause, 1, List.of()));
  }

  /** For itself, the victim and these, with this cut of the old view. The victim accepts it. */
  Install install(long cut, Member... more) {
    Roster roster = rosterWith(more);
    return install(roster, roster.indexOf(ownEntry), origin(roster, 0, cut, victimsEntry));
  }

  Install install(Roster roster, int sequencer, Origin... origins) {
    return install(answers().getLast().blinded(), roster, sequencer, origins);
  }

  Install install(byte[] victimsKey, Roster roster, int sequencer, Origin... origins) {
    byte[] context = new Writer(32).text(GROUP).id(ATTEMPT).toBytes();
    Fold fold = new Fold(context, siege.mesh.entropy, new Counters());
    List<Step> steps = List.of(fold.stepFor(fold.add(victimsKey).orElseThrow()));
    return install(fold, steps, roster, sequencer, origins);
  }

  /** With the commitment of the key at the top of that fold. */
  Install install(Fold fold, List<Step> steps, Roster roster, int sequencer, Origin... origins) {
    byte[] terms =
        new Writer(64)
            .raw(roster.digest())
            .number(sequencer)
            .list(List.of(origins), Origin::write)
            .bits(new BitSet())
            .toBytes();
    return new Install(
        GROUP,
        ATTEMPT,
        new Delta(0, new BitSet(), roster.members()),
        sequencer,
        List.of(origins),
        fold.key(List.of(), terms).orElseThrow().commitment(),
        steps);
  }

  Roster rosterWith(Member... more) {
    return Roster.of(Stream.concat(Stream.of(victimsEntry, ownEntry), Stream.of(more)).toList());
  }

  Origin origin(Roster roster, long floor, long cut, Member... movers) {
    return new Origin(
        new Holding(view, floor, cut, new BitSet()), roster.placesOf(List.of(movers)));
  }

  List<Answer> answers() {
    return siege.sentToIntruder.stream()
        .filter(Answer.class::isInstance)
        .map(Answer.class::cast)
        .toList();
  }

  boolean victimHasInstalled() {
    return victim.all(Event.View.class).stream().anyMatch(next -> next.group().equals(GROUP));
  }

  void say(Frame frame) {
    siege.hand.say(victim, frame);
    siege.mesh.runFor(30 * MS);
  }

  void withdraw() {
    say(new Absent(GROUP));
    siege.implants.get(siege.root()).record(siege.frames, _ -> true);
    siege.mesh.runFor(10 * SECOND);
  }
}
