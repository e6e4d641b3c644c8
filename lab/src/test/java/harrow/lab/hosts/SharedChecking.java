package harrow.lab.hosts;

import harrow.lab.check.Checker;
import harrow.lab.check.Findings;
import harrow.lab.record.Recording;
import harrow.lab.record.SeatRecord;
import harrow.lab.schedule.Freeze;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Judges a recording as a run on many machines would: each posts its own nodes' records to each
 * group's judge, who posts its findings on. Only the sockets are left out.
 */
public final class SharedChecking {
  private SharedChecking() {}

  public static Findings judge(Recording run, int machines) {
    return judge(run, machines, List.of());
  }

  /** For a recording that does not yet know of these freezes, which the roll tells the judges. */
  public static Findings judge(Recording run, int machines, List<Freeze> freezes) {
    Hosts hosts =
        new Hosts(run.plan(), Collections.nCopies(machines, InetAddress.getLoopbackAddress()), 0);
    Recording bare =
        new Recording(run.plan(), run.chronicle(), run.zeroUs(), run.endUs(), Map.of(), List.of());
    Docket docket =
        new Docket(
            hosts,
            bare,
            posted(new Note.Roll(0, Map.of(), freezes, List.copyOf(run.seats().keySet()))));
    Findings all = new Findings();
    for (List<Integer> groups : docket.groupsByJudge().values()) {
      Findings findings = new Findings();
      for (int group : groups) {
        new Checker(docket.run()).judge(group, collect(hosts, docket, run, group), findings);
      }
      all.add(posted(new Note.Judged(groups, Collections.emptySet(), findings)).findings());
    }
    run.nodes().forEach(all::add);
    return all;
  }

  private static List<SeatRecord> collect(Hosts hosts, Docket docket, Recording run, int group) {
    Compactor compactor = new Compactor();
    List<SeatRecord> seats = new ArrayList<>();
    for (int machine : docket.witnesses(group)) {
      List<SeatRecord> local =
          run.seats().get(group).stream()
              .filter(seat -> hosts.machineOf(seat.node()) == machine)
              .toList();
      posted(new Note.Seats(0, 0, local))
          .seats()
          .forEach(seat -> seats.add(compactor.compact(seat)));
    }
    return seats;
  }

  @SuppressWarnings("unchecked")
  private static <T extends Note> T posted(T note) {
    try {
      return (T)
          Channel.decode(new DataInputStream(new ByteArrayInputStream(Channel.encode(note))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
