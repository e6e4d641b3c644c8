package harrow.cli.ca;

import harrow.cli.front.Words;
import harrow.crypto.BundleFiles;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "apply",
    header = "Enrol a fleet from a roster, or bring it up to date.",
    description = {
      "The roster is a CSV file with the columns name and groups, and optionally join,",
      "site, peers and coordinators. Spaces separate a cell's items. Each DIR/NAME/ gets",
      "credentials and a harrow.toml: run `harrow ca install` on it at its device.",
      "Run again, even after a kill, it does only what is left. It never revokes."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  name,groups,join,site,peers",
      "  ana,ops-* medics,medics,valley,10.0.3.1 10.0.0.1",
      "",
      "  harrow ca apply ca roster.csv --out keys"
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class ApplyCommand implements Callable<Integer> {
  /** A mistake in a whole column should not fill the screen. */
  private static final int MOST_PROBLEMS = 20;

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "An authority, or a deputy.")
  private Path directory;

  @Parameters(index = "1", paramLabel = "ROSTER", description = "A CSV file, in UTF-8.")
  private Path file;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Write DIR/NAME/. Give the same one each time.")
  private Path out;

  @Option(names = "--dry-run", description = "Say what would change, and write nothing.")
  private boolean dryRun;

  // Off by default, for the reasons at the same option of Enrolment.
  @Option(names = "--no-preload", description = "Leave out the credentials of the other devices.")
  private boolean noPreload;

  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();

  @Override
  public Integer call() throws IOException {
    if (Files.isRegularFile(out)) {
      throw new IOException(out + " is a file, and --out takes a directory");
    }
    RosterFile roster = RosterFile.read(file);
    if (!roster.unknownColumns().isEmpty()) {
      warn("these columns are ignored: " + Words.list(roster.unknownColumns()));
    }
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      open.recallIssued(err());
      List<Change> all = plan(roster, open.ca());
      List<Change> needed = all.stream().filter(Change::isNeeded).toList();
      // What a change leaves valid is said first, since the run after a kill no longer knows it.
      announce(needed);
      warnOfUnlisted(all, open.ca());
      if (!dryRun) {
        carryOut(needed, open);
      }
      int fresh = namesOf(needed, each -> each.newKey().isPresent()).size();
      say()
          .printf(
              "%s: %d new, %d changed, %d unchanged%n",
              dryRun ? "dry run, nothing written" : "done",
              fresh,
              needed.size() - fresh,
              all.size() - needed.size());
    }
    return 0;
  }

  private List<Change> plan(RosterFile roster, CertificateAuthority ca) throws IOException {
    SortedMap<Integer, String> problems = new TreeMap<>(roster.problems());
    List<Change> changes = new ArrayList<>();
    FleetPlan fleet = new FleetPlan(roster.rows(), new EarlierRuns(roster.rows(), ca, out));
    Chore chore = new Chore("rows checked", roster.rows().size(), err());
    for (RosterFile.Row row : fleet.rows()) {
      try {
        changes.add(Change.of(row, fleet, ca, out));
      } catch (IllegalArgumentException | IOException e) {
        problems.put(row.line(), String.valueOf(e.getMessage()));
      }
      chore.advance();
    }
    if (!problems.isEmpty()) {
      problems.entrySet().stream()
          .limit(MOST_PROBLEMS)
          .forEach(
              it -> err().println(Words.plain(file + ":" + it.getKey() + ": " + it.getValue())));
      throw new IOException(
          "%s has %s, so nothing was written"
              .formatted(file, Words.count(problems.size(), "bad row")));
    }
    fleet.warnings().forEach(this::warn);
    return changes;
  }

  private void carryOut(List<Change> changes, OpenAuthority open) throws IOException {
    CertificateAuthority ca = open.ca();
    if (!changes.isEmpty()) {
      // Each writer would otherwise count on another's making of it, which may not be synced yet.
      TextFiles.createDirectories(out);
    }
    Chore.write("directories begun", changes, err(), Change::draft);
    // Even with no change, a restored ledger may have learned names from their directories.
    open.saveLedger();
    open.saveIssued();
    if (!noPreload && !ca.isDeputy()) {
      List<Credential> stale =
          changes.stream().filter(Change::stale).map(Change::credential).toList();
      Chore.write(
          "lists of peers written",
          ca.preloads().batchesOf(stale),
          err(),
          it -> BundleFiles.savePeers(it.names().stream().map(out::resolve).toList(), it.peers()));
    }
    Chore.write("directories finished", changes, err(), change -> change.finish(ca));
  }

  private void announce(List<Change> changes) {
    changes.forEach(each -> say().println(each.name() + ": " + each.describe()));
    for (Change each : changes) {
      if (!each.dropped().isEmpty()) {
        warn(
            "%s can still join %s with its earlier credential: only revoking the name ends that"
                .formatted(each.name(), String.join(" ", each.dropped())));
      }
    }
    warnOf(
        namesOf(changes, each -> each.issuesAgain() && each.earlier().isEmpty()),
        "these were enrolled already, and their earlier credentials stay valid, whatever those grant");
    warnOf(
        namesOf(changes, each -> !each.hasKey()),
        "these directories have no device.key, so each serves only the device that has that key");
  }

  private void warnOfUnlisted(List<Change> all, CertificateAuthority ca) {
    Set<String> listed = all.stream().map(Change::name).collect(Collectors.toSet());
    warnOf(
        ca.ledger().entrySet().stream()
            .filter(it -> it.getValue().isInUse() && !listed.contains(it.getKey()))
            .map(it -> it.getKey())
            .toList(),
        "these are not in the roster, and stay enrolled until `harrow ca revoke`");
  }

  private static List<String> namesOf(List<Change> changes, Predicate<Change> test) {
    return changes.stream().filter(test).map(Change::name).toList();
  }

  private void warnOf(List<String> names, String what) {
    if (!names.isEmpty()) {
      warn(what + ": " + Words.list(names));
    }
  }

  private void warn(String text) {
    err().println("warning: " + Words.plain(text));
  }

  private PrintWriter say() {
    return spec.commandLine().getOut();
  }

  private PrintWriter err() {
    return spec.commandLine().getErr();
  }
}
