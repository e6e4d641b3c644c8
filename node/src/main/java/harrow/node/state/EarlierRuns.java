package harrow.node.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a device's earlier runs have done, even if its state has been emptied. Each leaves a mark in
 * the first spare place. A mark can be lost, so its absence proves nothing.
 */
public record EarlierRuns(Path state, List<Path> spares) {
  private static final String RAN = "has-run";
  private static final String JOINED = "has-joined";
  private static final String MET = "has-met";

  public boolean exist() {
    return StateDirectory.wasUsed(state) || isMarked(RAN);
  }

  /** Whether one may have been in a group. One that left no mark at all may have done anything. */
  public boolean mayHaveJoined() {
    return isMarked(JOINED) || (exist() && !isMarked(RAN));
  }

  public Thread addJoin() {
    return mark(JOINED);
  }

  /** Whether one has been in a view with another device. */
  public boolean hadCompany() {
    return isMarked(MET);
  }

  public Thread addThisOne() {
    return mark(RAN);
  }

  public Thread addCompany() {
    return mark(MET);
  }

  private boolean isMarked(String name) {
    return spares.stream().anyMatch(place -> Files.exists(place.resolve(name)));
  }

  /** It has a thread of its own, since that disk may hang. */
  private Thread mark(String name) {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> spares.stream().limit(1).forEach(place -> create(place.resolve(name))));
  }

  private static void create(Path mark) {
    try {
      Files.createFile(mark);
    } catch (IOException _) {
      // It is there already, or the state directory alone must tell.
    }
  }
}
