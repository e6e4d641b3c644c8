package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Result;
import harrow.protocol.link.Link;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Caller;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An enrolled device writes its own link headers, chunks and receipts (L1 to L3). These tests run
 * in a node's own heap, so one that finds no bound ends in an OutOfMemoryError.
 */
class FalseChunkTest {
  private static final int MESSAGES = 0;
  private static final int CONTROL = 1;
  private static final int FIRST = 2;
  private static final int LAST = 4;
  private static final int AFTER = 8;
  private static final int EVERY_FIELD_BUT_PADDING = 0xfd;
  private static final int EPOCH = 400;
  private static final int BYTES = 1200;
  private static final int CHUNKS_TO_FILL_A_HEAP = 120_000;
  private static final long LARGEST = (1L << 56) - 1;

  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = mesh.group("ana", "bo");
  private final Host victim = members.getFirst();
  private final Caller rogue =
      new Caller(mesh, mesh.enrol("mallory", "medics"), new Writer(1).text("").toBytes(), victim);
  private final long rejected = victim.count(Counter.FRAMES_REJECTED);

  FalseChunkTest() {
    members.forEach(Host::forgetEvents);
  }

  @AfterEach
  void theGroupIsUndisturbed() {
    mesh.runFor(SECOND);
    assertThat(members).flatMap(member -> member.all(Event.class)).isEmpty();
    victim.send(GROUP, "after");
    mesh.runFor(SECOND);
    assertThat(victim.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {MESSAGES, CONTROL})
  void aFrameThatNeverEnds(int lane) {
    for (int number = 0; number < CHUNKS_TO_FILL_A_HEAP; number++) {
      send(lane | (number == 0 ? FIRST : 0), number);
    }
  }

  @Test
  void messagesThatWaitForAControlFrameThatNeverComes() {
    for (int number = 0; number < CHUNKS_TO_FILL_A_HEAP; number++) {
      send(FIRST | LAST | AFTER, number);
    }

    assertThat(victim.count(Counter.FRAMES_REJECTED)).as("handed over").isEqualTo(rejected);
  }

  @ParameterizedTest
  @ValueSource(ints = {MESSAGES, CONTROL})
  void chunksFromFarAhead(int lane) {
    for (int i = 0; i < CHUNKS_TO_FILL_A_HEAP; i++) {
      send(lane | FIRST, i % 2 == 0 ? 1 + i : LARGEST - i);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {MESSAGES, CONTROL})
  void aFrameThatIsTooLongIsRejected(int lane) {
    int last = Link.MAX_FRAME_BYTES / BYTES;
    for (int number = 0; number < last; number++) {
      send(lane | (number == 0 ? FIRST : 0), number);
    }
    mesh.runFor(10 * MS);
    assertThat(victim.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected);

    send(lane | LAST, last);
    mesh.runFor(10 * MS);

    assertThat(victim.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected + 1);
  }

  /** Each would make the receiver search all the pieces that it holds. */
  @ParameterizedTest
  @ValueSource(ints = {MESSAGES, CONTROL})
  void endsWithoutBeginningsAreRejected(int lane) {
    send(lane, 0);
    send(lane | LAST, 1);
    send(lane | LAST, 2);
    mesh.runFor(10 * MS);

    assertThat(victim.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected + 1);
  }

  /** Hundreds would fit a packet, and each can cost such a search too. */
  @Test
  void soIsAnEmptyPiece() {
    rogue.send(new Writer(0).u8(0).number(EPOCH).fixed(0, 3).number(FIRST).number(0).toBytes());
    mesh.runFor(10 * MS);

    assertThat(victim.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected + 1);
  }

  /** They acknowledge what was never sent, echo times to come, and confirm any size. */
  @Test
  void headersWithEveryFieldAtAnEdge() {
    Random random = new Random(1);
    long[] edges = {0, 1, 2, 2047, 2048, 1L << 31, 1L << 32, LARGEST >> 1};

    for (int i = 0; i < 5000; i++) {
      Writer out = new Writer(0).u8(EVERY_FIELD_BUT_PADDING).number(EPOCH + i / 100);
      out.fixed(random.nextInt(), 3);
      // The second bit beside the epoch announces the beat's interval, and the third an expected
      // rate.
      if (((EPOCH + i / 100) & 2) != 0) {
        out.u8(random.nextInt(256));
      }
      out.fixed(random.nextInt(), 3).number(random.nextInt(2) * 0xffffff);
      out.fixed(random.nextInt(), 3).u8(random.nextInt(256)).u8(random.nextInt(256));
      if (((EPOCH + i / 100) & 4) != 0) {
        out.u8(random.nextInt(256));
      }
      // The lowest bit beside the epoch announces the express lane's receipt.
      for (int lane = 0; lane < 2 + i / 100 % 2; lane++) {
        BitSet held = new BitSet();
        held.set(random.nextInt(2) * 2047);
        out.number(edges[random.nextInt(edges.length)] << 1 | 1)
            .flag(random.nextBoolean())
            .bits(held);
      }
      rogue.send(out.toBytes());
      mesh.runFor(MS);
    }

    assertThat(victim.count(Counter.FRAMES_REJECTED)).as("all were read").isEqualTo(rejected);
    assertThat(victim.status().peers())
        .allMatch(peer -> peer.packetBytes() <= Protocol.MAX_DATAGRAM_BYTES);
  }

  private void send(int flags, long number) {
    Writer out = new Writer(BYTES).u8(0).number(EPOCH).fixed(0, 3);
    out.number(BYTES << 4 | flags).number(number);
    if ((flags & AFTER) != 0) {
      out.number(LARGEST);
    }
    rogue.send(out.raw(new byte[BYTES]).toBytes());
    mesh.runFor(MS / 100);
  }
}
