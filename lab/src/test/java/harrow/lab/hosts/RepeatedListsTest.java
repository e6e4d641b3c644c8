package harrow.lab.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.KeptRecord;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.Violations;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatedListsTest {
  /** Longer than the compression's window, which therefore cannot find it again. */
  private static final List<String> ALL =
      new SplittableRandom(1).longs(3000).mapToObj(Long::toHexString).toList();

  private static final List<String> FEW = ALL.subList(0, 2);

  private static SeatRecord.Tenure tenure(List<String> members, List<String> movedWith) {
    SeatRecord.Delivered none = new SeatRecord.Delivered(0, new byte[0], List.of());
    return new SeatRecord.Tenure("view", "key", null, members, movedWith, "", 0, 1, none);
  }

  private static SeatRecord seat(int node) {
    List<SeatRecord.Tenure> tenures =
        List.of(tenure(FEW, List.of()), tenure(ALL, FEW), tenure(ALL, ALL));
    return new SeatRecord(
        node,
        0,
        List.of(new SeatRecord.Membership("me", 0, 1, 2, SeatRecord.Ending.OPEN, tenures)),
        List.of(),
        List.of(),
        KeptRecord.empty(),
        Violations.none());
  }

  private static Note.Seats seats(int count) {
    return new Note.Seats(0, 0, IntStream.range(0, count).mapToObj(node -> seat(node)).toList());
  }

  @Test
  void tenRecordsOfTheSameViewsTakeLittleMoreThanOneAndArriveWhole() throws IOException {
    byte[] ten = Channel.encode(seats(10));
    assertThat(ten.length).isLessThan(Channel.encode(seats(1)).length + 1000);
    assertThat(Channel.decode(new DataInputStream(new ByteArrayInputStream(ten))))
        .usingRecursiveComparison()
        .withEqualsForFieldsMatchingRegexes(Object::equals, ".*members", ".*movedWith")
        .isEqualTo(seats(10));
  }
}
