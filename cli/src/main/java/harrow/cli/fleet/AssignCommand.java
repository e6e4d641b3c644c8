package harrow.cli.fleet;

import harrow.cli.front.Json;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.Status;
import harrow.client.Stored;
import harrow.crypto.Names;
import harrow.node.fleet.Board;
import harrow.node.fleet.FleetList;
import harrow.node.fleet.Instruction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow assign}. */
@Command(
    name = "assign",
    header = "At a coordinator: move devices into groups, and out of them.",
    description = {
      "A device that is away obeys when it returns. With nothing to do, the command",
      "shows who has obeyed the instructions that stand.",
      "Exits 0 if all have, 3 if some have yet to answer, and 1 if any refuses."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow assign ana ben --join boats --leave medics",
      "  harrow assign --site valley --join evac --credential keys",
      "  harrow assign"
    })
public final class AssignCommand implements Callable<Integer> {
  /** An instruction to a site that is met in this time surely outranks all that the site has. */
  private static final Duration MEETING = Duration.ofSeconds(5);

  /** A device that has fetched a join before its credential refuses first, and then obeys. */
  private static final Duration SECOND_THOUGHTS = Duration.ofSeconds(3);

  /** Far fewer than a node holds open for a client, and enough to share its syncs. */
  private static final int PUTS_AT_ONCE = 256;

  @Parameters(paramLabel = "DEVICE", description = "The devices to instruct.")
  private List<String> devices = new ArrayList<>();

  @Option(names = "--site", paramLabel = "SITE", description = "All devices of this site.")
  private List<String> sites = new ArrayList<>();

  @Option(names = "--join", paramLabel = "GROUP", split = ",", description = "To stay in.")
  private List<String> joins = new ArrayList<>();

  @Option(
      names = "--leave",
      paramLabel = "GROUP",
      split = ",",
      description = "To leave, once the device is granted those that it is to join.")
  private List<String> leaves = new ArrayList<>();

  @Option(
      names = "--credential",
      paramLabel = "PATH",
      description =
          "A wider credential from `harrow ca grant` or `apply`: a file, a device's directory, or"
              + " a directory of those.")
  private List<Path> credentials = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Wait this long for answers. Default: 15.")
  private double waitS = 15;

  @Option(names = "--json", description = "Print a line of JSON for each device and instruction.")
  private boolean json;

  @Mixin private final Desk desk = new Desk();

  private final Stopwatch clock = new Stopwatch();

  @Override
  public Integer call() throws IOException, InterruptedException {
    check();
    Status status = desk.status();
    FleetList list = desk.list(status);
    List<FleetList.Device> chosen = choose(status, list);
    Map<String, Instruction.Widen> wider =
        WiderCredentials.find(
            credentials, chosen.stream().map(FleetList.Device::name).toList(), joins);
    Map<String, List<FleetList.Device>> byGroup =
        chosen.stream()
            .collect(
                Collectors.groupingBy(
                    FleetList.Device::fleet, LinkedHashMap::new, Collectors.toList()));
    Map<String, List<String>> movedFrom = new LinkedHashMap<>();
    for (FleetList.Device device : instructs() ? List.<FleetList.Device>of() : chosen) {
      for (String group : device.former()) {
        movedFrom.computeIfAbsent(group, _ -> new ArrayList<>()).add(device.name());
        byGroup.putIfAbsent(group, List.of());
      }
    }
    Desk.doubts(status).forEach(doubt -> System.err.println("warning: " + doubt));
    Tally tally = new Tally();
    for (List<String> groups : Lookout.lotsOf(List.copyOf(byGroup.keySet()))) {
      try (Lookout lookout =
          new Lookout(desk.node.socket(), list, withFormer(groups, byGroup), clock)) {
        if (instructs()) {
          List<Draft> drafts = new ArrayList<>();
          groups.stream()
              .flatMap(group -> byGroup.getOrDefault(group, List.of()).stream())
              .forEach(device -> drafts.addAll(draftsFor(device, status.node(), wider)));
          instruct(lookout, drafts, tally);
        } else {
          review(lookout, byGroup, tally);
          lookout.forEach(at ->
              movedFrom
                  .getOrDefault(at.group, List.of())
                  .forEach(it -> tally.reviewFormer(at, it)));
        }
      }
    }
    if (json) {
      tally.json().forEach(Json::print);
    } else {
      tally.lines().forEach(System.out::println);
    }
    return tally.exitStatus();
  }

  /**
   * An instruction must outrank those at its device's former sites, so their copies are read too.
   */
  private List<String> withFormer(
      List<String> groups, Map<String, List<FleetList.Device>> byGroup) {
    return instructs()
        ? Lookout.withFormer(
            groups,
            groups.stream().flatMap(it -> byGroup.getOrDefault(it, List.of()).stream()).toList())
        : groups;
  }

  private boolean instructs() {
    return !joins.isEmpty() || !leaves.isEmpty() || !credentials.isEmpty();
  }

  private void check() {
    if (!(waitS >= 0)) {
      throw new IllegalArgumentException("--wait starts at 0");
    } else if (instructs() && devices.isEmpty() && sites.isEmpty()) {
      throw new IllegalArgumentException("name some devices, or give --site");
    }
    for (String group : Stream.concat(joins.stream(), leaves.stream()).toList()) {
      if (Names.checkGroup(group).startsWith(FleetList.PREFIX)) {
        throw new IllegalArgumentException(
            group + " is a fleet group, which only a device's site in the roster chooses");
      } else if (joins.contains(group) && leaves.contains(group)) {
        throw new IllegalArgumentException("a device cannot both join and leave " + group);
      }
    }
  }

  private List<FleetList.Device> choose(Status status, FleetList list) {
    List<String> revoked = devices.stream().filter(it -> Desk.isRevoked(status, it)).toList();
    if (!revoked.isEmpty()) {
      throw new IllegalArgumentException("these are revoked: " + Words.list(revoked));
    }
    boolean isOfAll = devices.isEmpty() && sites.isEmpty();
    return (isOfAll ? list.devices() : Desk.choose(list, devices, sites))
        .stream().filter(device -> !Desk.isRevoked(status, device.name())).toList();
  }

  /** An instruction, and the fleet group that it goes to. */
  private record Draft(String fleet, Instruction instruction) {}

  /** If the command is killed among these, the device has left no group for one that it lacks. */
  private List<Draft> draftsFor(
      FleetList.Device device, String me, Map<String, Instruction.Widen> wider) {
    Map<String, Instruction.Wish> byGroup = new LinkedHashMap<>();
    if (wider.get(device.name()) instanceof Instruction.Widen credential) {
      byGroup.put("", credential);
    }
    joins.forEach(group -> byGroup.put(group, new Instruction.Join()));
    leaves.forEach(group -> byGroup.put(group, new Instruction.Leave(joins)));
    return byGroup.entrySet().stream()
        .map(it -> new Instruction(device.name(), it.getKey(), me, it.getValue()))
        .map(instruction -> new Draft(device.fleet(), instruction))
        .toList();
  }

  private void instruct(Lookout lookout, List<Draft> drafts, Tally tally)
      throws IOException, InterruptedException {
    long endMs = clock.nowMs() + (long) (waitS * 1000);
    Set<String> homes = drafts.stream().map(Draft::fleet).collect(Collectors.toSet());
    lookout.settle(MEETING, at -> homes.contains(at.group), _ -> true);
    lookout.requireAdmitted();
    Map<String, List<Instruction.Given>> given =
        store(lookout, lookout.read(all -> timed(drafts, all)));
    if (!json) {
      System.err.println("saved on this node's disk; waiting for answers");
    }
    lookout.await(
        Duration.ofMillis(endMs - clock.nowMs()),
        at -> errandsAt(at, given).noneMatch(Errand::isWaiting));
    if (!credentials.isEmpty()) {
      lookout.await(SECOND_THOUGHTS, at -> errandsAt(at, given).noneMatch(Errand::isRefused));
    }
    tally.addAll(lookout.read(all -> all.stream().flatMap(at -> errandsAt(at, given)).toList()));
  }

  private static List<Draft> timed(List<Draft> drafts, Collection<Outpost> all) {
    long wallUs = System.currentTimeMillis() * 1000;
    List<Board> boards = all.stream().map(at -> at.board).toList();
    return drafts.stream()
        .map(it -> new Draft(it.fleet, it.instruction.at(wallUs, boards)))
        .toList();
  }

  private static Stream<Errand> errandsAt(Outpost at, Map<String, List<Instruction.Given>> given) {
    return given.getOrDefault(at.group, List.of()).stream().map(each -> Errand.of(at.board, each));
  }

  /** Returns them by their fleet groups, once all are on the node's disk. */
  private Map<String, List<Instruction.Given>> store(Lookout lookout, List<Draft> drafts)
      throws IOException, InterruptedException {
    Map<String, List<Instruction.Given>> given = new HashMap<>();
    for (List<Draft> lot : drafts.stream().gather(Gatherers.windowFixed(PUTS_AT_ONCE)).toList()) {
      List<CompletableFuture<Stored>> puts = lot.stream().map(it -> put(lookout, it)).toList();
      for (int i = 0; i < lot.size(); i++) {
        Draft draft = lot.get(i);
        String stamp = awaitStamp(puts.get(i), draft);
        given
            .computeIfAbsent(draft.fleet, _ -> new ArrayList<>())
            .add(new Instruction.Given(draft.instruction, stamp));
      }
    }
    return given;
  }

  private static CompletableFuture<Stored> put(Lookout lookout, Draft draft) {
    Payload text = new Payload.Text(draft.instruction.text());
    return lookout.client.store().put(Put.of(draft.fleet, draft.instruction.key(), text));
  }

  private static String awaitStamp(CompletableFuture<Stored> put, Draft draft)
      throws IOException, InterruptedException {
    try {
      return NodeOption.await(put).stamp().text();
    } catch (IOException e) {
      throw new IOException(
          "the instruction to %s may not be saved, though others may, so run this again: %s"
              .formatted(draft.instruction.device(), e.getMessage()),
          e);
    }
  }

  private void review(Lookout lookout, Map<String, List<FleetList.Device>> byGroup, Tally tally)
      throws IOException, InterruptedException {
    Set<String> asked =
        byGroup.values().stream()
            .flatMap(List::stream)
            .map(FleetList.Device::name)
            .collect(Collectors.toSet());
    lookout.settle(Duration.ofMillis((long) (waitS * 1000)), _ -> true, it -> !asked.contains(it));
    List<String> failures =
        lookout.read(
            all -> all.stream().map(Outpost::failure).filter(it -> !it.isEmpty()).toList());
    if (!failures.isEmpty()) {
      throw new IOException("the instructions cannot all be read: " + failures.getFirst());
    }
    lookout.forEach(at ->
        byGroup
            .getOrDefault(at.group, List.of())
            .forEach(device -> tally.review(at, device.name(), lookout.client.node())));
  }
}
