package harrow.security.fuzz;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Writer;
import harrow.store.Draft;
import harrow.store.Limits;
import harrow.store.LiveRecord;
import harrow.store.PostReader;
import harrow.store.PostWriter;
import harrow.store.Replica;
import harrow.store.Replicas;
import harrow.store.SignedRecord;
import harrow.store.Stamp;
import harrow.store.kept.Body;
import harrow.store.kept.Digest;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Two stores exchange while the input drops, repeats, alters and invents their pieces. They must
 * keep nothing that was not signed, and agree once they meet afresh.
 */
public final class StoreFuzzer {
  private static final String GROUP = "ops";
  private static final int VALUES_EACH = 20;
  private static final int MESSAGES_EACH = 5;
  private static final Entropy ENTROPY = Entropy.seeded(1);
  private static final CertificateAuthority CA = CertificateAuthority.create(ENTROPY);
  private static final Set<Stamp> SIGNED = new HashSet<>();
  private static final SequencedMap<MessageId, Signed> KEPT = new LinkedHashMap<>();
  private static final Queue<Sent> IN_FLIGHT = new ArrayDeque<>();
  private static final List<Side> SIDES = List.of(new Side(0), new Side(1));
  private static long nowUs;

  static {
    SIDES.forEach(Side::keepMessages);
  }

  private record Signed(Credential author, Digest feed, Post post) {}

  private record Sent(int to, byte[] piece) {}

  /** Its first values are committed, and whatever an input does is rolled back afterwards. */
  private static final class Side implements Replicas.Outputs {
    final int index;
    final Identity identity;
    final ScratchStorage disk;
    Replicas replicas;

    Side(int index) {
      this.index = index;
      identity = CA.issue("n" + index, List.of(GROUP), ENTROPY);
      disk = new ScratchStorage(identity);
      start();
      for (int i = 0; i < VALUES_EACH; i++) {
        Draft draft =
            new Draft(index + "/" + i, new Payload(new byte[i], false), false, Draft.FOR_EVER);
        tell(replica -> SIGNED.add(replica.put(draft, 0).record().stamp()));
      }
      disk.keep();
    }

    /** A run of messages, one with a key, and a file. */
    void keepMessages() {
      PostWriter.Upload upload = new PostWriter.Upload(1, "u");
      tell(replica -> replica.kept().onBelonging(belonging()));
      tell(replica -> replica.kept().writer().upload(upload, 0, new byte[100], Body.MAX_KEEP_S));
      for (int i = 0; i < MESSAGES_EACH; i++) {
        Body body =
            new Body(new Payload(new byte[i], false), Body.MAX_KEEP_S, i == 1 ? "key" : "", null);
        var file = i == 0 ? new PostWriter.Manifest(upload, "map", 100, new byte[32]) : null;
        tell(replica -> {
          LivePost live = replica.kept().writer().send(body, Priority.NORMAL, file);
          replica.kept().live().onOutcome(live.id(identity.name()));
          KEPT.put(
              live.id(identity.name()),
              new Signed(
                  identity.credential(),
                  live.header().id(GROUP, identity.credential()),
                  live.post()));
        });
      }
      disk.keep();
    }

    void start() {
      disk.reset(() -> nowUs);
      replicas =
          new Replicas(
              identity,
              disk,
              Limits.DEFAULT,
              this,
              line -> {
                throw new AssertionError(line);
              });
    }

    void tell(Consumer<Replica> work) {
      replicas.transact(() -> work.accept(replicas.of(GROUP)));
    }

    @Override
    public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
      pieces.forEach(piece -> IN_FLIGHT.add(new Sent(1 - index, piece)));
    }

    @Override
    public void detour(String group, Set<String> members) {}

    @Override
    public void changed(String group) {}

    @Override
    public void hasClocks(String group, long membership) {}
  }

  private StoreFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    passOnAsLive(input, payload -> LiveRecord.of(payload).toPayload());
    passOnAsLive(
        new Writer(input.length).fixed(0, 2).raw(input).toBytes(),
        payload -> LivePost.of(payload).toPayload());
    nowUs = 0;
    SIDES.forEach(Side::start);
    SIDES.forEach(side -> side.tell(replica -> replica.kept().onBelonging(belonging())));
    SIDES.getFirst().tell(replica -> replica.kept().receipts().of(KEPT.firstEntry().getKey()));
    meet(1, new Choices(input));
    meet(2, new Choices(new byte[0]));

    for (Side side : SIDES) {
      side.tell(replica -> checkMessages(replica.kept().reader()));
      side.tell(replica -> {
        List<Replica.Value> values = replica.read(0, Long.MAX_VALUE).values();
        if (values.size() != SIGNED.size()
            || !values.stream().map(Replica.Value::record).allMatch(StoreFuzzer::isGenuine)) {
          throw new AssertionError("a store does not hold exactly what was signed");
        }
      });
    }
  }

  private static Belonging belonging() {
    Belonging all = new Belonging(new HashMap<>(), Set.of(), new LinkedHashMap<>());
    for (Side side : SIDES) {
      Credential credential = side.identity.credential();
      all.generations().put(credential.name(), credential.generation());
      all.present()
          .put(credential.name(), new Belonging.Present(credential.generation(), "", credential));
    }
    return all;
  }

  /** The time that a message has left is not signed, so one may have expired. That is a gap. */
  private static void checkMessages(PostReader reader) {
    List<PostReader.Entry> held = reader.byTime(PostReader.Moment.START, Long.MAX_VALUE).entries();
    for (PostReader.Entry entry : held) {
      PostReader.Message message = (PostReader.Message) entry;
      Post post = message.post();
      if (!(KEPT.get(message.id()) instanceof Signed(Credential author, Digest feed, Post first))
          || !Arrays.equals(post.hash(feed), first.hash(feed))) {
        throw new AssertionError("a store holds a message that was not signed");
      }
      if (post.isSigned() && !post.isSignedBy(author, feed)) {
        throw new AssertionError("a store holds a signature that is not the author's");
      }
    }
    if (held.size() != KEPT.size()
        && reader.after(null, Long.MAX_VALUE).entries().stream()
            .noneMatch(PostReader.Gap.class::isInstance)) {
      throw new AssertionError("a store lacks a message, and shows no gap");
    }
  }

  private static boolean isGenuine(SignedRecord record) {
    byte[] payload = new byte[Integer.parseInt(record.draft().key().substring(2))];
    return SIGNED.contains(record.stamp())
        && !record.draft().clear()
        && Arrays.equals(record.draft().payload().bytes(), payload);
  }

  private static void passOnAsLive(byte[] input, UnaryOperator<Payload> hop) {
    Payload passedOn;
    try {
      passedOn = hop.apply(new Payload(input, false, true));
    } catch (MalformedException _) {
      return;
    }
    if (!Arrays.equals(passedOn.bytes(), hop.apply(passedOn).bytes())) {
      throw new AssertionError("a record changes at each hop");
    }
  }

  private static void meet(long link, Choices choices) {
    IN_FLIGHT.clear();
    SIDES.forEach(side ->
        side.tell(replica ->
            replica.onNeighbours(
                new Bulk.View(1, List.of("n0", "n1")),
                List.of(new Neighbour(link, "n" + (1 - side.index), Neighbour.Way.NEAR)))));
    SIDES.forEach(side -> side.replicas.advance());
    for (int honest = 0;
        IN_FLIGHT.poll() instanceof Sent sent;
        honest += choices.remain() ? 0 : 1) {
      if (honest > 10_000) {
        throw new AssertionError("the exchange never ends");
      }
      byte[] piece = meddleWith(sent, choices);
      SIDES.get(sent.to).tell(replica -> replica.onPiece(link, piece));
      SIDES.forEach(side -> side.replicas.advance());
    }
  }

  private static byte[] meddleWith(Sent sent, Choices choices) {
    byte[] piece = sent.piece.clone();
    int choice = choices.below(8);
    if (choice >= 3) {
      IN_FLIGHT.add(sent);
    }
    switch (choice) {
      case 1, 3 ->
          piece[(choices.below(256) + 256 * choices.below(5)) % piece.length] =
              (byte) choices.below(256);
      case 2, 4 -> piece = choices.chunk();
      case 5 ->
          piece =
              new Writer(256)
                  .raw(piece, 0, choices.below(Math.min(256, piece.length)))
                  .raw(choices.chunk())
                  .toBytes();
      case 6 -> nowUs += choices.below(256) * SECOND;
      default -> {}
    }
    return piece;
  }
}
