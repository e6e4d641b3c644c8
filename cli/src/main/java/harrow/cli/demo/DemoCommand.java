package harrow.cli.demo;

import harrow.cli.front.Again;
import harrow.cli.front.Serving;
import harrow.cli.web.WebCommand;
import harrow.lab.linux.Sandbox;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code harrow demo}. */
@Command(
    name = "demo",
    description = {
      "Watch a dozen real nodes talk, split and merge.",
      "It runs in a network namespace of its own, and leaves nothing behind."
    })
public final class DemoCommand implements Callable<Integer> {
  static final String STAGE = "--stage";

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--web", description = "Cut and heal the valley yourself, in a browser.")
  private boolean web;

  @Option(
      names = "--listen",
      paramLabel = "IP:PORT",
      description = "Where --web serves its page, on loopback. Default: ${DEFAULT-VALUE}.")
  private String listen = WebCommand.USUAL_ADDRESS;

  @Option(names = STAGE, hidden = true)
  private @Nullable Path sockets;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (web) {
      InetSocketAddress address = Serving.address(listen, WebCommand.USUAL_ADDRESS);
      if (!address.getAddress().isLoopbackAddress()) {
        throw new IllegalArgumentException("the demo lets anyone in, so it serves only loopback");
      }
      return Show.run(address, spec.root().userObject().getClass());
    }
    if (!Sandbox.isInside()) {
      return Again.inSandbox(spec, Camp.NAMES.size());
    }
    Path scratch = Sandbox.furnish();
    try (Camp camp = new Camp(scratch, sockets == null ? scratch : sockets)) {
      if (sockets == null) {
        new Story(camp, System.out).tell();
      } else {
        new Stage(camp).run(sockets);
      }
    }
    return 0;
  }
}
