package harrow.cli.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import harrow.cli.front.Json;
import harrow.cli.front.Screen;
import harrow.cli.front.Words;
import harrow.node.metrics.MetricsServer;
import harrow.node.settings.KeptChats;
import harrow.node.settings.Settings;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow fleet}. */
@Command(
    name = "fleet",
    header = "At a coordinator: show every site and device, trouble first.",
    description = {
      "It visits each site, and fetches its devices' reports. Of a site that it cannot",
      "reach it shows what this node last fetched, with its age."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow fleet --watch",
      "  harrow fleet --site valley",
      "  harrow fleet --json | jq -r '.devices[] | select(.state == \"silent\").device'",
      "  harrow fleet --metrics 127.0.0.1:9741"
    })
public final class FleetCommand implements Callable<Integer> {
  private static final Duration REFRESH = Duration.ofSeconds(2);

  /** That adds under a tenth to an idle uplink, unless it is metered. See journal/fleet.md. */
  private static final Duration METRICS_EVERY = Duration.ofMinutes(15);

  private static final int METRICS_PORT = 9741;

  @Parameters(paramLabel = "DEVICE", description = "Show just these, in full.")
  private List<String> devices = new ArrayList<>();

  @Option(names = "--site", paramLabel = "SITE", description = "Show this site's devices in full.")
  private List<String> sites = new ArrayList<>();

  @Option(names = "--all", description = "Show every device in full.")
  private boolean all;

  @Option(names = "--json", description = "Print every site and device as a line of JSON.")
  private boolean json;

  @Option(names = "--watch", description = "Keep it up to date until Ctrl-C.")
  private boolean watch;

  @Option(
      names = "--metrics",
      paramLabel = "IP[:PORT]",
      description = "Serve it to Prometheus until Ctrl-C. Default port: 9741.")
  private @Nullable String metrics;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      description =
          "Visit the sites this often, such as 90s or 1h. With 0 it stays there, which costs each"
              + " uplink a link. Default: 0 with --watch, and otherwise 15m.")
  private @Nullable String every;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Stop looking when no further device has answered for this long. Default: 10.")
  private double waitS = 10;

  @Mixin private final Desk desk = new Desk();

  private final Stopwatch clock = new Stopwatch();

  /** It is empty while the node cannot be asked. Scrapes read it from their own threads. */
  private volatile Optional<Survey> latest = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(waitS >= 0)) {
      throw new IllegalArgumentException("--wait starts at 0");
    } else if (every != null && !watch && metrics == null) {
      throw new IllegalArgumentException("--every goes with --watch or --metrics");
    }
    Duration wait = Duration.ofMillis((long) (waitS * 1000));
    try (Surveyor surveyor = new Surveyor(desk, devices, sites, wait, clock)) {
      if (watch || metrics != null) {
        Duration period = period();
        try (Closeable _ = serve()) {
          follow(surveyor, period);
        }
        return 0;
      }
      var _ = desk.status();
      Survey survey = surveyor.look(false);
      System.out.println(render(survey, surveyor));
      return survey.failures().isEmpty() ? 0 : 1;
    }
  }

  private Duration period() {
    if (every == null) {
      return watch ? Duration.ZERO : METRICS_EVERY;
    }
    return every.matches("0[smhd]?") ? Duration.ZERO : KeptChats.lifetime(every);
  }

  private Closeable serve() throws IOException {
    return metrics == null
        ? () -> {}
        : MetricsServer.serve(
            Settings.local(Settings.withPort(metrics, METRICS_PORT)),
            () -> FleetMetrics.of(latest, clock.nowMs()));
  }

  private void follow(Surveyor surveyor, Duration period) throws InterruptedException {
    Screen screen = new Screen(json);
    String problem = "";
    for (long dueMs = clock.nowMs(); !System.out.checkError(); Thread.sleep(REFRESH)) {
      if (clock.nowMs() >= dueMs) {
        try {
          latest = Optional.of(surveyor.look(period.isZero()));
          dueMs = clock.nowMs() + period.toMillis();
          problem = "";
        } catch (IOException e) {
          latest = Optional.empty();
          String reason = Words.plain(String.valueOf(e.getMessage()));
          if (!watch && !reason.equals(problem)) {
            System.err.println("harrow fleet: waiting, since " + reason);
          }
          problem = reason;
        }
      }
      if (watch) {
        screen.show(latest.map(survey -> render(survey, surveyor)).orElse(render(problem)));
      }
    }
  }

  private String render(Survey survey, Surveyor surveyor) {
    if (json) {
      return Json.line(FleetJson.of(survey, clock.nowMs()));
    }
    FleetPage page = new FleetPage(survey, clock.nowMs());
    return String.join("\n", all || !surveyor.isOfAll() ? page.details() : page.overview());
  }

  private String render(String problem) {
    return json
        ? Json.line(JsonNodeFactory.instance.objectNode().put("error", problem))
        : "Nothing is known of the fleet, since " + problem;
  }
}
