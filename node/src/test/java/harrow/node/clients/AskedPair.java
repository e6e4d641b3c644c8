package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Entropy;
import harrow.node.socket.BadRequest;
import harrow.node.socket.RequestParser;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.store.LiveRecord;
import harrow.store.kept.LivePost;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with stores, of which ana's client writes its requests as on the socket. */
abstract class AskedPair {
  final Pair net = new Pair();
  @TempDir Path directory;
  @AutoClose InlineStore anasDisk;
  @AutoClose InlineStore bosDisk;
  Pair.Client ana;
  Pair.Client bo;

  @BeforeEach
  void meet() {
    anasDisk = useStore(net.ana, "ana");
    bosDisk = useStore(net.bo, "bo");
    ana = net.join(net.ana);
    bo = net.join(net.bo);
    ana.awaitMembers(2);
    net.runFor(6 * SECOND);
  }

  List<Result> results(String ref) {
    return ana.all(Notice.Outcome.class).stream()
        .filter(outcome -> outcome.ref().equals(ref))
        .map(Notice.Outcome::result)
        .toList();
  }

  static List<String> heardBy(Pair.Client client) {
    return client.all(Notice.Message.class).stream()
        .map(notice -> notice.message().payload())
        .map(AskedPair::asWritten)
        .map(payload -> new String(payload.bytes(), UTF_8))
        .toList();
  }

  private static Payload asWritten(Payload sent) {
    if (!sent.stored()) {
      return sent;
    }
    return LivePost.isIn(sent)
        ? LivePost.of(sent).post().body().payload()
        : LiveRecord.of(sent).record().draft().payload();
  }

  void ask(String ref, String fields) throws BadRequest {
    String line = "{'group':'%s','ref':'%s',%s}".formatted(GROUP, ref, fields);
    byte[] bytes = line.replace('\'', '"').getBytes(UTF_8);
    ana.ask(RequestParser.parse(bytes, 0, bytes.length));
  }

  private InlineStore useStore(Switchboard node, String name) {
    var identity = net.identities.get(name);
    var disk = new InlineStore(directory.resolve(name), identity, () -> net.nowUs);
    node.useStore(disk, identity.authority(), Entropy.seeded(1));
    return disk;
  }
}
