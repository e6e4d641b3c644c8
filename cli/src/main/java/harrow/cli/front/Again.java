package harrow.cli.front;

import harrow.lab.linux.Sandbox;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Runs the command line that led to a verb once more. */
public final class Again {
  private Again() {}

  /** Returns its exit code. */
  public static int inSandbox(CommandSpec verb, int nodes)
      throws IOException, InterruptedException {
    CommandLine program = verb.root().commandLine();
    return Sandbox.run(
        program.getCommand().getClass(), program.getParseResult().originalArgs(), nodes);
  }
}
