package harrow.lab.check;

import harrow.lab.direct.Application;
import harrow.lab.direct.Arrival;
import harrow.lab.direct.Connection;
import harrow.lab.direct.Director;
import harrow.lab.direct.Stage;
import harrow.lab.network.Network;
import harrow.lab.plan.Plan;
import harrow.lab.record.KeyAudit;
import harrow.lab.record.Outcome;
import harrow.lab.record.Recording;
import harrow.lab.record.ViewNotice;
import harrow.lab.report.Measurements;
import harrow.lab.report.Report;
import harrow.lab.scenario.Disk;
import harrow.lab.scenario.Handling;
import harrow.lab.scenario.ScenarioParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A history written by hand: the test speaks for the nodes a.0, a.1 and b.0 of the group "g", which
 * start in the view "v1". Nodes are given by number, and times in seconds.
 */
final class Play implements Stage {
  private static final String CAST =
      """
      name = "play"
      seed = 1
      duration_s = 60
      site = [{name = "a", nodes = 2}, {name = "b", nodes = 1}]
      group = [{name = "g", size = 3, from = "*"}]
      """;

  /** A send request, as the node got it. */
  record Sent(int node, long ref, byte[] payload) {}

  final List<Sent> sends = new ArrayList<>();
  private final Plan plan;
  private final Director director;
  private final int[] incarnations = new int[3];
  private final String[] views = {"", "", ""};
  private final long[] delivered = new long[3];
  private int leaver;
  private long nowUs;
  private long endUs = Long.MAX_VALUE;

  /** Each event is the inside of an inline TOML table. */
  Play(String... events) {
    this(List.of(), events);
  }

  /** The keys are further lines of the scenario, such as its links. */
  Play(List<String> keys, String... events) {
    String schedule =
        Arrays.stream(events)
            .map(event -> "{" + event + "}")
            .collect(Collectors.joining(", ", "event = [", "]"));
    plan = Plan.of(ScenarioParser.parse(CAST + schedule + "\n" + String.join("\n", keys)), 1);
    director = new Director(plan, this, _ -> true);
    director.start();
    IntStream.range(0, 3).forEach(this::accept);
    view("v1", 0, 1, 2);
    director.begin(0);
  }

  Play at(double seconds) {
    long untilUs = Math.round(seconds * 1e6);
    while (director.nextStepUs() <= untilUs) {
      nowUs = director.nextStepUs();
      director.advance(nowUs);
    }
    nowUs = untilUs;
    return this;
  }

  /** The node accepts a client. */
  Play accept(int node) {
    application(node)
        .attached(
            nowUs,
            new Connection() {
              @Override
              public void join(String group) {
                incarnations[node]++;
                views[node] = "";
              }

              @Override
              public void leave(String group) {
                leaver = node;
              }

              @Override
              public void send(String group, long ref, byte[] payload, Handling handling) {
                sends.add(new Sent(node, ref, payload));
              }

              @Override
              public void status(boolean withPeers) {}
            });
    return this;
  }

  Play reuseIncarnation(int node) {
    incarnations[node]--;
    return this;
  }

  String me(int node) {
    return plan.nodes().get(node).name() + "/" + incarnations[node];
  }

  List<String> members(int... nodes) {
    return Arrays.stream(nodes).mapToObj(this::me).toList();
  }

  /** All these nodes install a correct view of themselves. */
  Play view(String view, int... nodes) {
    String[] before = views.clone();
    for (int node : nodes) {
      int[] together =
          Arrays.stream(nodes)
              .filter(n -> n == node || (!before[n].isEmpty() && before[n].equals(before[node])))
              .toArray();
      install(node, view, "key of " + view, members(nodes), members(together));
    }
    return this;
  }

  Play install(int node, String view, String key, List<String> members, List<String> movedWith) {
    return install(node, view, key, members, movedWith, null);
  }

  /** The first nodes install a view of the first so many, and give these audits. */
  Play audited(String view, int size, KeyAudit... audits) {
    List<String> members = members(IntStream.range(0, size).toArray());
    for (int node = 0; node < audits.length; node++) {
      install(node, view, "key of " + view, members, members, audits[node]);
    }
    return this;
  }

  private Play install(
      int node,
      String view,
      String key,
      List<String> members,
      List<String> movedWith,
      KeyAudit audit) {
    views[node] = view;
    delivered[node] = 0;
    application(node)
        .view(nowUs, "g", new ViewNotice(view, me(node), members, movedWith, key, audit, 1, ""));
    return this;
  }

  Play rekeying(int... nodes) {
    Arrays.stream(nodes).forEach(node -> application(node).rekeying(nowUs, "g"));
    return this;
  }

  Sent send(int node) {
    return send(node, Handling.DEFAULT);
  }

  Sent send(int node, Handling handling) {
    application(node).offer(nowUs, new Arrival(nowUs, node, 0, 100, handling));
    return sends.getLast();
  }

  /** Each node delivers it next, in its current view. */
  Play deliver(Sent message, int... nodes) {
    for (int node : nodes) {
      application(node)
          .message(
              nowUs, "g", views[node], ++delivered[node], me(message.node()), message.payload());
    }
    return this;
  }

  Play outcome(Sent message, Outcome outcome) {
    application(message.node()).outcome(nowUs, "g", message.ref(), outcome);
    return this;
  }

  Play left(int node, String reason, boolean confirmed) {
    application(node).left(nowUs, "g", reason, confirmed);
    return this;
  }

  Application application(int node) {
    return director.application(node);
  }

  /** The node that last asked to leave. */
  int leaver() {
    return leaver;
  }

  Play callTime() {
    director.callTime();
    director.ignoreOutcomes();
    return this;
  }

  /** Ends the run as one machine does, which goes on taking outcomes. */
  Play callTimeAndSettle() {
    director.callTime();
    endUs = nowUs;
    nowUs += 1_000_000;
    return this;
  }

  Play mark() {
    director.mark(nowUs);
    return this;
  }

  Play status(int... nodes) {
    Arrays.stream(nodes).forEach(node -> application(node).status(Map.of(), 0));
    return this;
  }

  Play labFellBehind(int node) {
    application(node).fellBehind(nowUs);
    return this;
  }

  Recording recording() {
    return director.finish(Math.min(endUs, nowUs + 1));
  }

  Report report() {
    Recording recording = recording();
    return report(recording, new Checker(recording).judgeAll());
  }

  static Report report(Recording recording, Findings findings) {
    return Verdict.of(
            recording,
            findings,
            new Measurements("hand", List.of(), List.of(), List.of(), List.of()))
        .report();
  }

  List<String> violations() {
    return report().detail().violations();
  }

  @Override
  public void start(int node, Disk disk) {}

  @Override
  public void begin() {}

  @Override
  public void kill(int node) {}

  @Override
  public void pause(int node, boolean paused) {}

  @Override
  public void stall(int node, boolean stalled) {}

  @Override
  public void clock(int node, long offsetUs) {}

  @Override
  public void network(Network network) {}

  @Override
  public int busiest(List<Integer> nodes) {
    return nodes.getFirst();
  }
}
