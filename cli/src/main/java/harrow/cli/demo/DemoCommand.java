package harrow.cli.demo;

import harrow.cli.front.Again;
import harrow.lab.linux.Sandbox;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code harrow demo}. */
@Command(
    name = "demo",
    description = {
      "Watch a dozen real nodes talk, split and merge.",
      "It runs in a network namespace of its own, and leaves nothing behind."
    })
public final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Sandbox.isInside()) {
      return Again.inSandbox(spec, Camp.NAMES.size());
    }
    try (Camp camp = new Camp(Sandbox.furnish())) {
      new Story(camp, System.out).tell();
    }
    return 0;
  }
}
