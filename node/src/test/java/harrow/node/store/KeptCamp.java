package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Credential;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.GapReason;
import harrow.store.Had;
import harrow.store.PostReader;
import harrow.store.Receipts;
import harrow.store.RecentlyLive;
import harrow.store.Replica;
import harrow.store.Unread;
import harrow.store.kept.Body;
import harrow.store.kept.Cursor;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A {@link Camp} whose devices keep messages for each other. */
abstract class KeptCamp {
  static final int HOUR_S = 3600;

  Camp camp;
  Node ana;
  Node bo;
  Node cy;

  /** Those that the register knows by a wider credential than the one that they hold. */
  final Map<Node, Integer> widened = new HashMap<>();

  @BeforeEach
  void pitch(@TempDir Path directory) {
    camp = new Camp(directory, 1);
    ana = camp.node("ana");
    bo = camp.node("bo");
    cy = camp.node("cy");
    meet(List.of(ana, bo, cy), List.of());
  }

  @AfterEach
  void strike() {
    camp.close();
  }

  /** All of them learn of a view in which the first belong, and the others have left. */
  void meet(List<Node> belonging, List<Node> passing) {
    meet(belonging, passing, passing);
  }

  void meet(List<Node> belonging, List<Node> passing, List<Node> leavers) {
    camp.nextView();
    Map<String, Integer> generations = new HashMap<>();
    belonging.forEach(node -> generations.put(node.identity.name(), generationOf(node)));
    List<Node> all = Stream.concat(belonging.stream(), passing.stream()).toList();
    SequencedMap<String, Belonging.Present> present = new LinkedHashMap<>();
    for (Node node : all) {
      Credential credential = node.identity.credential();
      present.put(credential.name(), new Belonging.Present(generationOf(node), "", credential));
    }
    Set<String> left =
        leavers.stream().map(node -> node.identity.name()).collect(Collectors.toSet());
    all.forEach(node ->
        node.tell(
            replica -> replica.kept().onBelonging(new Belonging(generations, left, present))));
  }

  private int generationOf(Node node) {
    return widened.getOrDefault(node, node.identity.credential().generation());
  }

  /** Its live message goes nowhere. */
  static LivePost send(Node node, String text, int keepS, String key) {
    return node.with(replica -> send(node, replica, text, keepS, key));
  }

  static LivePost send(Node node, String text) {
    return send(node, text, HOUR_S, "");
  }

  static LivePost send(Node node, Replica replica, String text, int keepS, String key) {
    return send(node, replica, new Body(new Payload(text.getBytes(UTF_8), true), keepS, key, null));
  }

  static LivePost send(Node node, Replica replica, Body body) {
    LivePost live = replica.kept().writer().send(body, Priority.NORMAL, null);
    replica.kept().live().onOutcome(live.id(node.identity.name()));
    replica.announce();
    return live;
  }

  static List<String> sendMany(Node node, String prefix, int count) {
    List<String> texts =
        IntStream.range(0, count).mapToObj(i -> "%-200s".formatted(prefix + i)).toList();
    node.tell(replica -> texts.forEach(text -> send(node, replica, text, HOUR_S, "")));
    return texts;
  }

  /** A client there acknowledges it. */
  static void deliver(Node from, LivePost live, Node to) {
    to.tell(replica -> deliver(from, live, replica));
    acknowledge(to, live.id(from.identity.name()));
  }

  static void deliver(Node from, LivePost live, Replica to) {
    to.kept().live().onLive(from.identity.credential(), live, new RecentlyLive.Place(0, 0), 0);
  }

  static Receipts.Tally tally(Node node, MessageId id) {
    return node.with(replica -> replica.kept().receipts().of(id));
  }

  static PostReader.Page<Cursor> after(Node node, Cursor cursor) {
    return node.with(replica -> replica.kept().reader().after(cursor, Long.MAX_VALUE));
  }

  /** What a follower is told from the start. */
  static List<String> told(Node node) {
    return words(after(node, null));
  }

  static List<String> unread(Node node) {
    return words(
        node.with(replica -> new Unread("").next(replica.kept(), null, new Had(), Long.MAX_VALUE)));
  }

  static void acknowledge(Node node, MessageId id) {
    Had had = new Had();
    had.add(id);
    node.tell(replica -> Unread.acknowledge(replica.kept(), "", had));
  }

  static List<String> held(Node node) {
    return words(
        node.with(
            replica -> replica.kept().reader().byTime(PostReader.Moment.START, Long.MAX_VALUE)));
  }

  static List<String> words(PostReader.Page<?> page) {
    return page.entries().stream()
        .map(entry ->
            switch (entry) {
              case PostReader.Message message ->
                  new String(message.post().body().payload().bytes(), UTF_8);
              case PostReader.Gap gap -> gapWords(gap);
            })
        .toList();
  }

  /** A plain "gap" is one for messages that have expired. */
  static String gapWords(PostReader.Gap gap) {
    return (gap.reason() == GapReason.EXPIRED ? "gap" : gap.reason().text()) + " " + gap.authors();
  }

  /** What a listing says that it lacks. */
  static List<String> lacking(Node node) {
    return node.with(replica -> replica.kept().reader().lacking()).stream()
        .map(KeptCamp::gapWords)
        .toList();
  }

  void skip(long seconds) {
    camp.nowUs += seconds * SECOND;
    camp.settle();
  }

  static void revoke(Node device, Node... informed) {
    device.kill();
    var revoked = Map.of(device.identity.name(), device.identity.credential().generation());
    List.of(informed).forEach(node -> node.replicas.transact(() -> node.replicas.revoke(revoked)));
  }

  /** It is restarted, after that has been done to its file. */
  void damage(Node node, String sql) throws SQLException {
    node.kill();
    try (Connection file = DriverManager.getConnection("jdbc:sqlite:" + node.file());
        Statement statement = file.createStatement()) {
      statement.execute(sql);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    node.start();
    meet(List.of(ana, bo, cy), List.of());
  }

  /** It starts again on an empty disk, with its clock so far off. */
  void empty(Node node, long wallErrorUs) throws IOException {
    node.kill();
    Files.move(node.home, node.home.resolveSibling("lost"));
    node.wallErrorUs = wallErrorUs;
    node.reboot();
    meet(List.of(ana, bo, cy), List.of());
  }
}
