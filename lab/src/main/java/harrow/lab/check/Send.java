package harrow.lab.check;

import harrow.lab.record.Outcome;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Sent;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One send request, with its sender's records in reach. */
record Send(SeatRecord seat, int serial) {
  static Stream<Send> all(Evidence evidence) {
    return evidence.seats.values().stream()
        .flatMap(seat ->
            IntStream.range(0, seat.sends().size()).mapToObj(serial -> new Send(seat, serial)));
  }

  Sent sent() {
    return seat.sends().get(serial);
  }

  Membership membership() {
    return seat.memberships().get(sent().membership());
  }

  boolean ended(Outcome.Kind kind) {
    Outcome outcome = sent().outcome();
    return outcome != null && outcome.kind() == kind;
  }

  String describe() {
    return "message " + serial + " of " + membership().me();
  }
}
