package harrow.cli;

import harrow.cli.front.Words;
import harrow.lab.linux.MachineException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Says in one line what a person can mend: bad arguments, a checked exception or an {@link
 * IllegalArgumentException}. Anything else is our bug, and keeps its stack trace.
 */
final class OneLineErrors implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException problem, String[] args) {
    CommandLine command = problem.getCommandLine();
    if (args.length == 0) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      say(command, describe(problem) + " (see '" + name + " --help')");
    }
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(Exception problem, CommandLine command, ParseResult parsed)
      throws Exception {
    if (problem instanceof RuntimeException
        && !(problem instanceof IllegalArgumentException)
        && !(problem instanceof MachineException)
        && !(problem instanceof UncheckedIOException)) {
      throw problem;
    }
    say(command, describe(problem));
    return ExitCode.SOFTWARE;
  }

  private static String describe(Exception problem) {
    return switch (problem) {
      case UncheckedIOException e -> describe(Objects.requireNonNull(e.getCause()));
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": already exists";
      default -> Objects.requireNonNullElse(problem.getMessage(), problem.toString());
    };
  }

  private static void say(CommandLine command, String message) {
    String line = message.strip().replaceAll("\\s*\\R\\s*", " ");
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + Words.plain(line));
  }
}
