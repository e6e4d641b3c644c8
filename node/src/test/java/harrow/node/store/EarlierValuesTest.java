package harrow.node.store;

import static harrow.node.store.Camp.YEAR_US;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.node.store.Camp.Node;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.LiveRecord;
import harrow.store.RecordKind;
import harrow.store.SignedRecord;
import harrow.store.Stamp;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X12: values that were signed before format 4, and have no ancestry. */
class EarlierValuesTest {
  private static final long THEN_US = 56 * YEAR_US;

  @AutoClose private Camp camp;
  private Node ana;
  private Node bo;

  @BeforeEach
  void pitch(@TempDir Path directory) {
    camp = new Camp(directory, 1);
    ana = camp.node("ana");
    bo = camp.node("bo");
  }

  @Test
  void theySpreadAndHaveSeenEachOtherButNoValueOfThePresentFormat() {
    hold(ana, THEN_US, "dry", "");
    hold(bo, THEN_US + SECOND, "open", "");
    Node slow = camp.node("slow", -2 * YEAR_US);
    slow.put("road", "mined");
    camp.link(ana, bo, slow);
    camp.settle();

    for (Node node : List.of(ana, bo, slow)) {
      assertThat(node.values()).isEqualTo(Map.of("road", "open"));
      assertThat(new Mirror(node).read().conflicts("road")).containsExactly("slow: mined");
    }
    camp.takeTraffic();
    camp.settle();
    assertThat(camp.takeTraffic()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThiefsDestroysNoneWhicheverComesFirst(boolean thiefsFirst) {
    Node thief = camp.node("thief");
    ana.hasKnown("bo", 2 * YEAR_US);
    hold(ana, THEN_US, "closed", "");
    hold(thief, THEN_US + SECOND, "open", "");
    for (Node other : thiefsFirst ? List.of(thief, ana) : List.of(ana, thief)) {
      camp.link(bo, other);
      camp.settle();
    }
    ana.kill();
    thief.kill();
    bo.replicas.revoke(Map.of("thief", thief.identity.credential().generation()));
    camp.settle();

    assertThat(new Mirror(bo).read().conflicts("road")).containsExactly("ana: closed");
  }

  @Test
  void oneCanBeRepeatedAfterItsDeviceHasReplacedIt() {
    Stamp stamp = hold(ana, THEN_US, "open", "");
    ana.put("road", "closed");

    LiveRecord again = ana.with(replica -> replica.repeat(Camp.draft("road", "open"), 0, stamp));

    assertThat(again.record().stamp()).isEqualTo(stamp);
  }

  @Test
  void aVoidingHidesNoValueThatIsLaterThanItself() {
    hold(bo, THEN_US, "", "revoked nobody 999999999999999999");
    camp.link(ana, bo);
    camp.settle();

    ana.put("road", "open");

    assertThat(ana.values()).isEqualTo(Map.of("road", "open"));
  }

  /** Has the node sign and hold a value as format 3 wrote it. One without a text is a clearing. */
  private static Stamp hold(Node node, long timeUs, String text, String claimant) {
    Credential author = node.identity.credential();
    byte[] payload = text.getBytes(UTF_8);
    Writer statement = new Writer(256).text(Camp.GROUP).text(author.name()).id(author.generation());
    write(statement, timeUs, text.isEmpty(), Hash.of("harrow record payload", payload), claimant);
    Writer out = new Writer(256);
    write(out, timeUs, text.isEmpty(), payload, claimant);
    out.flag(false).raw(node.identity.sign("harrow record", statement.toBytes()));
    SignedRecord record = SignedRecord.read(new Reader(out.toBytes()));
    node.tell(replica -> replica.onLive(new LiveRecord(0, author.encode(), 0, record)));
    return record.stamp();
  }

  private static void write(
      Writer out, long timeUs, boolean clears, byte[] bytes, String claimant) {
    out.number(RecordKind.VALUE.code()).id(timeUs).text("road");
    out.number(clears ? 3 : 1).number(0).blob(bytes).text(claimant);
    if (!claimant.isEmpty()) {
      out.id(0);
    }
  }
}
