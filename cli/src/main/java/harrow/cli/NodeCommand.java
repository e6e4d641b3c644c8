package harrow.cli;

import harrow.node.Log;
import harrow.node.Node;
import harrow.node.Preflight;
import harrow.node.settings.FleetOptions;
import harrow.node.settings.Options;
import harrow.node.settings.Settings;
import harrow.node.settings.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code harrow node}. */
@Command(
    name = "node",
    description = "Run this machine's node until it is told to stop.",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow node --credentials keys/ana --peer 10.0.3.1",
      "  harrow node --config /etc/harrow/harrow.toml --check"
    })
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "This device's directory from 'harrow ca issue'.")
  private @Nullable Path credentials;

  @Option(
      names = "--listen",
      paramLabel = "IP[:PORT]",
      description = "The UDP address for all traffic. Default: 0.0.0.0:7400.")
  private @Nullable String listen;

  @Option(
      names = "--peer",
      paramLabel = "HOST[:PORT]",
      description = "Another node to start from. Give a few; the rest are found.")
  private List<String> peers = new ArrayList<>();

  // Off by default: it spends this machine's bandwidth on others, and keeps it out of every group.
  // It joins up sites that are each behind a NAT, which otherwise cannot meet. Turn it on at one or
  // two machines with public addresses. See journal/routes.md.
  @Option(
      names = "--relay",
      description =
          "Pass on packets, unread, between devices that name this node with --peer and cannot"
              + " reach each other. It joins no group, and also listens on TCP, at 443 too.")
  private boolean relay;

  // Off by default: a cut of an idle link is noticed later, and one that parts only two devices and
  // not their sites is not noticed until either sends. It takes an idle site from about 100 MB a
  // day to under 10. Turn it on where each byte is paid for. See journal/metered-sites.md.
  @Option(
      names = "--metered",
      description =
          "This site pays for each byte, so keep its idle links quiet. Give it to every node of the site.")
  private boolean metered;

  // Off by default, since it tells relays the device's grants, groups and site. Turn it on for a
  // device without a pass that cannot be issued again yet. See journal/hidden-groups.md.
  @Option(
      names = "--show-grants",
      description =
          "If this device has no pass, use relays and public addresses anyway. Relays then learn its groups and site.")
  private boolean showGrants;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description =
          "Overrides the site that the node would find from its round trips. Seldom needed.")
  private @Nullable String site;

  @Option(
      names = "--uplink",
      paramLabel = "RATE",
      description =
          "What this site's uplink carries outwards, such as 64kbit or 2mbit. Default: measured.")
  private @Nullable String uplink;

  @Option(
      names = "--state",
      paramLabel = "DIR",
      description = "Where peers and revocations are kept. Default: ~/.local/state/harrow/NAME.")
  private @Nullable Path state;

  @Option(
      names = "--abandon-store",
      description =
          "If the state has a store that these credentials cannot open, set it aside and start.")
  private boolean abandonStore;

  @Option(
      names = "--socket",
      paramLabel = "PATH",
      description = "The socket for clients. Default: one that they find by themselves.")
  private @Nullable Path socket;

  // Off by default: a node in a group with no client confirms messages that nobody reads. It spares
  // the group a rekey each time a short-lived client comes or goes; that gain was not measured.
  // Turn it on where such clients, as `pub` is, run often. No journal entry covers it.
  @Option(
      names = {"--group", "--groups"},
      paramLabel = "GROUP",
      split = ",",
      description = "Stay in this group even while no client is attached.")
  private List<String> groups = new ArrayList<>();

  // Off by default, for its cost: with every group of relief-300 signed, the wait p99 rose from 528
  // to 1,271 ms, and the machine from 32% to 82% busy; slower machines missed deadlines. It gains
  // that no member can send under another's name. Turn it on for small groups whose orders people
  // act on, at every node that must rely on the sender. See journal/who-sent-it.md.
  @Option(
      names = "--signed-groups",
      paramLabel = "GLOB",
      split = ",",
      description = "In these groups, every message is signed by its sender.")
  private List<String> signedGroups = new ArrayList<>();

  // Off by default: what is typed is then on every member's disk, where a thief can read it until
  // it expires. It gains that people who were away get it. Turn it on for groups that carry orders.
  // See journal/kept-messages.md.
  @Option(
      names = "--keep-chat",
      paramLabel = "GLOB=TIME",
      split = ",",
      description =
          "In these groups, harrow chat keeps what is typed for those who are away, as in ops=24h.")
  private List<String> keepChat = new ArrayList<>();

  // Off by default: it opens a port with no authentication, which shows the names of groups. It
  // lets a monitor see splits, held sends and unlisted devices; neither gain nor cost was measured.
  // Turn it on where Prometheus runs, on loopback or behind a proxy. No journal entry covers it.
  @Option(
      names = "--metrics",
      paramLabel = "IP[:PORT]",
      description = "Serve Prometheus metrics over HTTP. Default port: 9740.")
  private @Nullable String metrics;

  // Off by default: the group's other members can read the reports, and a coordinator can move the
  // device in and out of groups. It gains that nobody need visit the device to see or move it.
  // `harrow ca apply` turns it on for the rows that name coordinators. See journal/fleet.md.
  @Option(
      names = "--fleet",
      paramLabel = "GROUP",
      description = "Report to harrow fleet in this group, such as fleet.valley.")
  private String fleet = "";

  @Option(
      names = {"--coordinator", "--coordinators"},
      paramLabel = "NAME",
      split = ",",
      description = "Obey harrow assign from this device. Default: from none.")
  private List<String> coordinators = new ArrayList<>();

  @Option(
      names = "--fleet-list",
      paramLabel = "FILE",
      description = "The devices that this node coordinates, from 'harrow ca apply'.")
  private @Nullable Path fleetList;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A TOML file of these settings. Flags override it.")
  private @Nullable Path config;

  @Option(names = "--check", description = "Refuse what a start would refuse, and exit.")
  private boolean check;

  @Override
  public Integer call() throws IOException {
    Log log = new Log(System.err);
    try {
      return run(log);
    } finally {
      log.drain();
    }
  }

  private int run(Log log) throws IOException {
    Options flags =
        new Options(
            credentials,
            listen,
            site,
            peers,
            state,
            socket,
            groups,
            signedGroups,
            metrics,
            uplink,
            relay,
            metered,
            showGrants,
            keepChat,
            new FleetOptions(fleet, coordinators, fleetList));
    Source source = Source.read(flags, config);
    Settings settings = Settings.check(source.options());
    settings.checkPeerFamilies(log::warn);
    Preflight.troubles(settings).forEach(trouble -> log.warn(trouble.text()));
    if (check) {
      Preflight.check(settings, abandonStore, log::warn);
      System.out.printf(
          "ok: %s would listen on %s, with its socket at %s and its state in %s%n",
          settings.identity().name(), settings.listen(), settings.socket(), settings.state());
    } else {
      Node.run(settings, source, abandonStore, log);
    }
    return 0;
  }
}
