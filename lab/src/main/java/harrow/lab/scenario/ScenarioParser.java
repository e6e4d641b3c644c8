package harrow.lab.scenario;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import harrow.crypto.SavedText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads scenario files. Whether patterns match anything is the plan's to say. */
public final class ScenarioParser {
  private static final int MAX_PAYLOAD_BYTES = 64 * 1024;
  private static final double MAX_MS = 600_000;
  private static final double MAX_KBIT_S = 1e9;
  private static final double MAX_COST_US = 1e6;
  private static final int MIN_MTU = 576;
  private static final double MAX_SKEW = 20;
  private static final String BUSIEST = "busiest:";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  private ScenarioParser() {}

  public static Scenario read(Path file) throws IOException {
    return parse(SavedText.read(file));
  }

  public static Scenario parse(String toml) {
    return parseFile(toml, ScenarioParser::scenario);
  }

  /** Parses a file that holds a {@code [machines]} table and nothing else. */
  public static Hazards parseMachines(String toml) {
    return parseFile(toml, file -> file.table("machines", ScenarioParser::hazards));
  }

  private static <T> T parseFile(String toml, Function<Table, T> parser) {
    try {
      return new Table("", new TomlMapper().readTree(toml)).parse(parser);
    } catch (JsonProcessingException e) {
      String where = e.getLocation() == null ? "file" : "line " + e.getLocation().getLineNr();
      String line =
          e.getLocation() == null
              ? ""
              : " at or before " + SavedText.quote(toml, e.getLocation().getLineNr());
      throw new ScenarioException(where, "not TOML: " + e.getOriginalMessage() + line);
    }
  }

  private static Scenario scenario(Table file) {
    long durationUs = file.span("duration_s");
    return new Scenario(
        file.text("name"),
        file.whole("seed"),
        durationUs,
        file.flag("site_labels", true),
        file.flag("preload", true),
        file.tables("site", ScenarioParser::sites),
        file.tables("link", ScenarioParser::link),
        file.tables("group", ScenarioParser::groups),
        file.tables("traffic", flow -> flow(flow, durationUs)),
        file.tables("event", event -> event(event, durationUs)),
        file.has("machines") ? file.table("machines", ScenarioParser::hazards) : Hazards.NONE);
  }

  private static Scenario.Sites sites(Table site) {
    Scenario.Sites entry =
        new Scenario.Sites(
            site.path(),
            names(site),
            site.count("nodes"),
            site.flag("nat", false),
            site.optionalCount("relays").orElse(0));
    if (entry.relays() > entry.nodes()) {
      throw site.error("relays", "is more than the site's nodes");
    }
    return entry;
  }

  private static List<String> names(Table table) {
    String name = table.text("name");
    if (!NAME.matcher(name).matches()) {
      throw table.error("name", "may hold only letters, digits, '.', '_' and '-'");
    }
    return table.has("count")
        ? IntStream.range(0, table.count("count")).mapToObj(i -> name + "-" + i).toList()
        : List.of(name);
  }

  private static Link link(Table link) {
    return switch (link.oneOf("between", "within", "uplink")) {
      case "within" -> new Link.Within(link.selector("within"), quality(link, OptionalInt.empty()));
      case "uplink" -> uplink(link);
      default -> {
        List<Selector> ends = link.selectors("between");
        if (ends.size() != 2) {
          throw link.error("between", "must name two ends");
        }
        yield new Link.Between(ends.get(0), ends.get(1), quality(link, mtu(link)));
      }
    };
  }

  private static Link uplink(Table link) {
    if (Stream.of("kbit_s", "out_kbit_s", "queue_ms", "burst_bytes").noneMatch(link::has)) {
      throw link.error("kbit_s", "is missing");
    }
    return new Link.Uplink(
        link.selector("uplink"),
        link.optionalNumber("kbit_s", 1, MAX_KBIT_S),
        link.optionalNumber("out_kbit_s", 1, MAX_KBIT_S),
        link.optionalNumber("queue_ms", MAX_MS),
        link.optionalNumber("burst_bytes", Integer.MAX_VALUE));
  }

  private static OptionalInt mtu(Table link) {
    OptionalInt mtu = link.optionalCount("mtu");
    if (mtu.orElse(MIN_MTU) < MIN_MTU) {
      throw link.error("mtu", "must be at least " + MIN_MTU);
    }
    return mtu;
  }

  private static Link.Quality quality(Table link, OptionalInt mtu) {
    return new Link.Quality(
        link.optionalNumber("rtt_ms", MAX_MS),
        link.optionalNumber("jitter_ms", MAX_MS),
        link.optionalNumber("loss_percent", 100),
        link.optionalNumber("duplicate_percent", 100),
        link.optionalNumber("reorder_percent", 100),
        link.optionalNumber("loss_burst_ms", Link.OUTAGE_BOUND_MS - 1),
        mtu);
  }

  private static Scenario.Groups groups(Table group) {
    return new Scenario.Groups(
        group.path(),
        names(group),
        group.range("size"),
        group.selector("from"),
        group.optionalCount("sites"));
  }

  private static Scenario.Flow flow(Table flow, long durationUs) {
    if (flow.range("bytes").max() > MAX_PAYLOAD_BYTES) {
      throw flow.error("bytes", "a payload is at most " + MAX_PAYLOAD_BYTES + " bytes");
    }
    long fromUs = flow.time("from_s", 0);
    return new Scenario.Flow(
        flow.selector("groups"),
        flow.number("per_s", 0, 1e9),
        flow.range("bytes"),
        flow.optionalNumber("group_skew", MAX_SKEW).orElse(0),
        flow.optionalNumber("sender_skew", MAX_SKEW).orElse(0),
        fromUs,
        until(flow, "from_s", fromUs, durationUs),
        new Handling(priority(flow), holdMs(flow), keepS(flow)));
  }

  private static Priority priority(Table flow) {
    return switch (flow.has("priority") ? flow.text("priority") : "normal") {
      case "urgent" -> Priority.URGENT;
      case "normal" -> Priority.NORMAL;
      case "bulk" -> Priority.BULK;
      default -> throw flow.error("priority", "must be urgent, normal or bulk");
    };
  }

  private static OptionalInt keepS(Table flow) {
    return flow.has("keep_s")
        ? OptionalInt.of((int) Math.ceil(flow.number("keep_s", 1, 366 * 24 * 3600)))
        : OptionalInt.empty();
  }

  private static OptionalInt holdMs(Table flow) {
    return flow.has("hold_ms")
        ? OptionalInt.of((int) Math.round(flow.number("hold_ms", 0, MAX_MS)))
        : OptionalInt.empty();
  }

  private static Scenario.Event event(Table event, long durationUs) {
    if (event.has("until_s") && !event.has("every_s")) {
      throw event.error("until_s", "needs every_s");
    }
    Action action = action(event);
    long atUs = event.time("at_s");
    return new Scenario.Event(
        event.path(),
        event.text("do"),
        action,
        atUs,
        action.isInstant() ? OptionalLong.empty() : event.optionalSpan("for_s"),
        event.optionalSpan("every_s"),
        until(event, "at_s", atUs, durationUs),
        event.time("jitter_s", 0));
  }

  private static long until(Table table, String startKey, long startUs, long durationUs) {
    if (startUs > durationUs) {
      throw table.error(startKey, "is after duration_s");
    }
    long untilUs = table.time("until_s", Long.MAX_VALUE);
    if (untilUs <= startUs) {
      throw table.error("until_s", "must be after " + startKey);
    }
    return Math.min(untilUs, durationUs);
  }

  private static Action action(Table event) {
    return switch (event.text("do")) {
      case "isolate" -> new Action.Isolate(target(event));
      case "split" -> new Action.Split(event.selectors("sides"));
      case "cut" ->
          new Action.CutPairs(
              event.selector("from"), event.selector("to"), event.flag("one_way", false));
      case "scatter" -> new Action.Scatter(event.count("parts"));
      case "heal" -> new Action.Heal();
      case "degrade" -> new Action.Degrade(link(event));
      case "crash" -> new Action.Crash(target(event), disk(event));
      case "pause" -> new Action.Pause(target(event));
      case "leave" ->
          new Action.Leave(
              event.selector("groups"), event.optionalCount("pick"), event.count("members"));
      case "join" ->
          new Action.Join(
              event.selector("groups"), event.optionalCount("pick"), event.count("members"));
      case "readdress" -> new Action.Readdress(target(event));
      case "move" -> new Action.Move(nodes(event), event.selector("to"));
      case "stall" -> new Action.Stall(nodes(event));
      case "clock" -> new Action.Clock(nodes(event), event.signedTime("offset_s"));
      default -> throw event.error("do", "\"" + event.text("do") + "\" is not an event");
    };
  }

  private static Target target(Table event) {
    return switch (event.oneOf("sites", "nodes", "machines")) {
      case "sites" -> new Target.Sites(event.selector("sites"), event.optionalCount("pick"));
      case "machines" ->
          new Target.Machines(event.selector("machines"), event.optionalCount("pick"));
      default -> nodes(event);
    };
  }

  private static Target nodes(Table event) {
    Selector nodes = event.selector("nodes");
    OptionalInt pick = event.optionalCount("pick");
    if (nodes.patterns().stream().noneMatch(pattern -> pattern.startsWith(BUSIEST))) {
      return new Target.Nodes(nodes, pick);
    }
    if (nodes.patterns().size() > 1 || pick.orElse(1) > 1) {
      throw event.error("nodes", "\"busiest:GROUP\" names one node, and stands alone");
    }
    String group = nodes.patterns().getFirst().substring(BUSIEST.length());
    return new Target.Busiest(new Selector(nodes.key(), List.of(group)));
  }

  private static Disk disk(Table event) {
    return switch (event.has("disk") ? event.text("disk") : "kept") {
      case "kept" -> Disk.KEPT;
      case "stale" -> Disk.STALE;
      case "empty" -> Disk.EMPTY;
      default -> throw event.error("disk", "must be kept, stale or empty");
    };
  }

  private static CoreCosts core(Table core) {
    ToDoubleFunction<String> cost = key -> core.optionalNumber(key, MAX_COST_US).orElse(0);
    return new CoreCosts(
        cost.applyAsDouble("wake_us"),
        cost.applyAsDouble("send_us"),
        cost.applyAsDouble("receive_us"),
        cost.applyAsDouble("kilobyte_us"),
        cost.applyAsDouble("delivery_us"),
        cost.applyAsDouble("exchange_us"),
        cost.applyAsDouble("signature_us"),
        cost.applyAsDouble("verification_us"),
        cost.applyAsDouble("tag_us"),
        core.optionalNumber("speed_spread", 1, 100).orElse(1),
        core.has("slowest") ? Optional.of(core.selector("slowest")) : Optional.empty(),
        core.optionalNumber("background_percent", 90).orElse(0),
        core.has("background_percent") ? core.span("background_ms") : 0);
  }

  private static Hazards hazards(Table machines) {
    if (machines.has("core") && machines.has("packet_ms")) {
      throw machines.error(
          "packet_ms", "cannot stand beside [machines.core], which prices packets");
    }
    return new Hazards(
        machines.optionalCount("nodes").orElse(1),
        machines.time("first_packet_ms", 0),
        machines.time("stall_every_s", 0),
        machines.time("stall_ms", 0),
        machines.time("cold_s", 0),
        machines.time("cold_step_ms", 0),
        machines.time("freeze_every_s", 0),
        machines.time("freeze_ms", 0),
        machines.time("packet_ms", 0),
        machines.has("core")
            ? Optional.of(machines.table("core", ScenarioParser::core))
            : Optional.empty(),
        new Warming(
            machines.time("jvm_start_ms", 0),
            machines.time("jvm_compile_ms", 0),
            machines.time("jvm_first_message_ms", 0),
            machines.has("jvm_cold_factor") ? machines.number("jvm_cold_factor", 1, 1000) : 1,
            machines.time("jvm_cold_ms", 0)),
        machines.time("lead_s", 0));
  }
}
