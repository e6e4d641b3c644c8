package harrow.node.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Whether a device has run before, even if its state has been emptied. Only time rests on it. */
public record EarlierRuns(Path state, List<Path> spares) {
  private static final String MARK = "has-run";

  public boolean exist() {
    return StateDirectory.wasUsed(state)
        || spares.stream().anyMatch(place -> Files.exists(place.resolve(MARK)));
  }

  /** Leaves a mark in the first spare place, on a thread of its own, since that disk may hang. */
  public Thread addThisOne() {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> spares.stream().limit(1).forEach(EarlierRuns::mark));
  }

  private static void mark(Path place) {
    try {
      Files.createFile(place.resolve(MARK));
    } catch (IOException _) {
      // It is there already, or the state directory alone must tell.
    }
  }
}
