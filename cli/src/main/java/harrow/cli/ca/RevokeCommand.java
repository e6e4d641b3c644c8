package harrow.cli.ca;

import harrow.crypto.Authority;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.CertificateAuthority.Entry;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Revocation;
import harrow.crypto.WarrantFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "revoke",
    header = "Shut out a lost or stolen device.",
    description = {
      "Writes DIR/NAME.revocation, which voids every credential that the name has had.",
      "It takes effect once any one node is given it, by --socket or by `announce`.",
      "The name can then be issued again, to a replacement."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow ca revoke ca ben",
      "  harrow ca revoke ca ben --socket /run/harrow/harrow.sock"
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class RevokeCommand implements Callable<Integer> {
  /** It leaves the ledger's nine digits room for replacements. */
  private static final int MAX_GENERATION = 900_000_000;

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "From `harrow ca init`.")
  private Path directory;

  @Parameters(index = "1..*", paramLabel = "NAME", description = "The devices to revoke.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "Revoke by credential, for when CA_DIR is an old copy that never saw it.")
  private List<Path> credentials = new ArrayList<>();

  @Option(
      names = "--generation",
      paramLabel = "N",
      description = "Revoke NAME up to generation N at least, for when CA_DIR is an old copy.")
  private @Nullable Integer generation;

  @Option(
      names = "--deputy",
      paramLabel = "DEPUTY",
      description = "End this deputy, and void its names but for what CA_DIR has issued since.")
  private List<String> deputies = new ArrayList<>();

  @Option(names = "--out", paramLabel = "DIR", description = "Where to write. Default: here.")
  private Path out = Path.of("");

  @Option(names = "--socket", paramLabel = "PATH", description = "Also hand it to this node.")
  private @Nullable Path socket;

  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (names.isEmpty() && credentials.isEmpty() && deputies.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "name a device to revoke");
    }
    if (generation != null
        && (names.size() != 1 || generation < 0 || generation > MAX_GENERATION)) {
      throw new ParameterException(
          spec.commandLine(), "--generation takes one NAME, and a number up to " + MAX_GENERATION);
    }
    PrintWriter say = spec.commandLine().getOut();
    Revoked revoked = revoke();
    List<Path> files = revoked.statements().stream().map(this::fileOf).toList();
    if (socket == null) {
      say.println("no node knows yet: give it to any one with `harrow ca announce`");
    } else {
      AnnounceCommand.Answer answer = AnnounceCommand.announce(socket, files, say);
      List<String> uncovered = new ArrayList<>();
      answer
          .uncovered()
          .forEach((name, seen) -> {
            if (!revoked.ledgerHas(name, seen)) {
              uncovered.add(AnnounceCommand.notShutOut(name, seen));
            }
          });
      uncovered.addAll(revoked.outrunBy(answer.voidBefore()));
      List<String> failures = new ArrayList<>(answer.failures());
      failures.addAll(doubts(revoked, answer.voidBefore()));
      if (!uncovered.isEmpty()) {
        failures.add(directory + " is an old copy: " + String.join("; ", uncovered));
      }
      if (!failures.isEmpty()) {
        throw new IOException(String.join("; ", failures));
      }
    }
    return 0;
  }

  /** An old copy signs the very statement that the node has, and nothing shows that it is old. */
  private List<String> doubts(Revoked revoked, Map<String, Integer> voidAtNode) {
    List<String> doubts = new ArrayList<>();
    for (Revocation statement : revoked.statements()) {
      String name = statement.name();
      int last = voidAtNode.getOrDefault(name, -1);
      if (last >= statement.generation()
          && revoked.ledgerHad(name, last)
          && revoked.named().contains(name)) {
        doubts.add(
            "nothing new was voided, and if %s is an old copy a replacement is NOT shut out: to be sure, run `harrow ca revoke CA_DIR %s --generation %d`"
                .formatted(directory, name, last + 1));
      }
    }
    return doubts;
  }

  /** The named were to be shut out altogether. The other statements only end a deputy. */
  private record Revoked(
      Map<String, Entry> ledgerBefore,
      Map<String, Entry> ledger,
      Set<String> named,
      List<Revocation> statements) {
    /** A node that had a revocation which the ledger lacked shows what else the ledger may lack. */
    List<String> outrunBy(Map<String, Integer> voidAtNode) {
      List<String> advice = new ArrayList<>();
      for (Revocation statement : statements) {
        int last = voidAtNode.getOrDefault(statement.name(), -1);
        boolean isNews =
            named.contains(statement.name())
                ? last >= statement.generation() && !ledgerHad(statement.name(), last)
                : !ledgerHas(statement.name(), last);
        if (isNews) {
          advice.add(
              "%s was revoked after it was made, and a replacement is NOT shut out: run `harrow ca revoke CA_DIR %1$s --generation %2$d`"
                  .formatted(statement.name(), last + 1));
        }
      }
      return advice;
    }

    boolean ledgerHas(String name, int generation) {
      return ledger.get(name) instanceof Entry entry && entry.generation() >= generation;
    }

    boolean ledgerHad(String name, int generation) {
      return new Entry(generation, true).equals(ledgerBefore.get(name));
    }
  }

  private Revoked revoke() throws IOException {
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      if (!deputies.isEmpty()) {
        open.recallIssued(spec.commandLine().getErr());
      }
      CertificateAuthority ca = open.ca();
      List<Revocation> revocations = new ArrayList<>();
      Map<String, Entry> before = Map.copyOf(ca.ledger());
      for (String name : names) {
        if (generation != null && !before.containsKey(name)) {
          spec.commandLine()
              .getErr()
              .println(
                  "warning: this authority has issued nothing to '" + name + "': check the name");
        }
        revocations.add(generation == null ? ca.revoke(name) : ca.revoke(name, generation));
      }
      for (Path file : credentials) {
        revocations.add(ca.revoke(CredentialFiles.loadCredential(file, ca.authority())));
      }
      Set<String> named = revocations.stream().map(Revocation::name).collect(Collectors.toSet());
      for (String deputy : deputies) {
        Path record = WarrantFiles.ofDeputy(directory, deputy);
        if (Files.notExists(record)) {
          throw new IOException(directory + " has appointed no deputy called " + deputy);
        }
        WarrantFiles.load(record, ca.authority()).forEach(it -> revocations.add(ca.revoke(it)));
      }
      warnOfHandovers(ca, revocations);
      // Two for one name share a file, which must end up with the later.
      revocations.removeIf(one ->
          revocations.stream()
              .anyMatch(other ->
                  other.name().equals(one.name()) && other.generation() > one.generation()));
      open.saveLedger();
      for (Revocation revocation : revocations) {
        write(revocation, ca.authority());
      }
      for (String deputy : deputies) {
        WarrantFiles.markEnded(directory, deputy);
      }
      return new Revoked(before, ca.ledger(), named, revocations);
    }
  }

  private void warnOfHandovers(CertificateAuthority ca, List<Revocation> revocations) {
    List<String> handedOver =
        revocations.stream()
            .filter(each -> !Revocation.supersedesOnly(each.generation()))
            .map(Revocation::name)
            .filter(name -> ca.ledger().get(name) instanceof Entry last && !last.revoked())
            .toList();
    if (!handedOver.isEmpty()) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: these count as lost even if a later deputy has issued them again, so announcing this voids what they saved before that: "
                  + String.join(", ", handedOver));
    }
  }

  /**
   * The file that is there may not have been announced yet, so it never gives way to a narrower.
   */
  private void write(Revocation revocation, Authority authority) throws IOException {
    Path file = fileOf(revocation);
    if (CredentialFiles.holdsWider(file, revocation, authority)) {
      spec.commandLine().getOut().println("kept " + file + ", which voids that and more");
    } else {
      CredentialFiles.saveRevocation(file, revocation);
      spec.commandLine().getOut().println("wrote " + file);
    }
  }

  private Path fileOf(Revocation revocation) {
    return out.resolve(revocation.name() + ".revocation");
  }
}
