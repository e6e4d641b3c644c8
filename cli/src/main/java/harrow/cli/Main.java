package harrow.cli;

import harrow.cli.archive.ArchiveCommand;
import harrow.cli.ca.CaCommand;
import harrow.cli.demo.DemoCommand;
import harrow.cli.fleet.AssignCommand;
import harrow.cli.fleet.FleetCommand;
import harrow.cli.front.Watchdog;
import harrow.cli.inspect.NetcheckCommand;
import harrow.cli.inspect.StatusCommand;
import harrow.cli.lab.LabCommand;
import harrow.cli.tak.TakCommand;
import harrow.cli.talk.ChatCommand;
import harrow.cli.talk.GetCommand;
import harrow.cli.talk.LeaveCommand;
import harrow.cli.talk.LogCommand;
import harrow.cli.talk.MqttCommand;
import harrow.cli.talk.PubCommand;
import harrow.cli.talk.ReceiptsCommand;
import harrow.cli.talk.SubCommand;
import harrow.cli.talk.ValuesCommand;
import harrow.cli.training.NodeClasses;
import harrow.cli.web.WebCommand;
import harrow.node.version.Build;
import harrow.protocol.api.Protocol;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The {@code harrow} command. */
@Command(
    name = "harrow",
    description = "A secure group channel for networks that split.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    scope = ScopeType.INHERIT)
public final class Main {
  /** In the order that help lists them. */
  private static final List<Class<?>> VERBS =
      List.of(
          CaCommand.class,
          DemoCommand.class,
          NodeCommand.class,
          ReloadCommand.class,
          ChatCommand.class,
          PubCommand.class,
          SubCommand.class,
          LogCommand.class,
          ValuesCommand.class,
          ReceiptsCommand.class,
          GetCommand.class,
          ArchiveCommand.class,
          LeaveCommand.class,
          StatusCommand.class,
          NetcheckCommand.class,
          FleetCommand.class,
          AssignCommand.class,
          WebCommand.class,
          MqttCommand.class,
          TakCommand.class,
          LabCommand.class,
          // Help and completion describe the other verbs, so they come last.
          HelpCommand.class,
          CompletionCommand.class);

  private Main() {}

  public static void main(String[] args) {
    if (Boolean.getBoolean(NodeClasses.RECORDED)) {
      NodeClasses.loadAll();
    }
    StandardOutput output = StandardOutput.install();
    Watchdog.allow();
    int status = commandLine(args).execute(args);
    Optional<String> failure = output.failure();
    failure.ifPresent(reason -> System.err.println("harrow: cannot write the output: " + reason));
    System.exit(failure.isPresent() ? Math.max(status, 1) : status);
  }

  /** A parser for these arguments. Modelling a verb costs start-up time, so most are left out. */
  static CommandLine commandLine(String... args) {
    CommandLine harrow = new CommandLine(new Main());
    for (Class<?> verb : verbsFor(args.length == 0 ? "" : args[0])) {
      harrow.addSubcommand(verb);
    }
    OneLineErrors errors = new OneLineErrors();
    return harrow
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(Main::execute)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errors)
        .setExecutionExceptionHandler(errors);
  }

  /**
   * Help wins over everything, and exits with 0. After pub's group, it may be a script's message.
   */
  private static int execute(ParseResult parsed) {
    ParseResult verb = parsed.subcommand();
    if (verb != null
        && verb.commandSpec().userObject() instanceof PubCommand
        && (verb.isUsageHelpRequested() || verb.isVersionHelpRequested())
        && verb.hasMatchedPositional(0)) {
      throw new ParameterException(
          verb.commandSpec().commandLine(),
          "nothing was sent: put -- before a message that starts with a dash");
    }
    return new RunLast().execute(parsed);
  }

  private static List<Class<?>> verbsFor(String word) {
    for (Class<?> verb : VERBS) {
      Command command = verb.getAnnotation(Command.class);
      if (command.name().equals(word) && !command.helpCommand()) {
        return List.of(verb);
      }
    }
    return VERBS;
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"harrow " + Build.VERSION, "wire version " + Protocol.WIRE_VERSION};
    }
  }
}
