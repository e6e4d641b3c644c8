package harrow.security.fuzz;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.store.MachineTime;
import harrow.node.store.SqliteStorage;
import harrow.store.GroupStorage;
import harrow.store.Slot;
import harrow.store.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A real database that commits nothing, so that each input begins with the same one and syncs no
 * disk.
 */
public final class ScratchStorage implements Storage {
  private final SqliteStorage disk;
  private LongSupplier clock = () -> 0;

  public ScratchStorage(Identity identity) {
    try {
      Path directory = Files.createTempDirectory("harrow-fuzzer");
      MachineTime time = new MachineTime(this::nowUs, this::wallUs, "", 0);
      disk =
          new SqliteStorage(
              directory,
              identity,
              Entropy.seeded(1),
              time,
              line -> {
                throw new AssertionError(line);
              });
      disk.of("any").remove(new Slot(0, 0));
      keep();
      try (Stream<Path> files = Files.walk(directory)) {
        files.forEach(file -> file.toFile().deleteOnExit());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void keep() {
    disk.commit();
  }

  /** Goes back to what was last kept. */
  public void reset(LongSupplier nowUs) {
    clock = nowUs;
    disk.rollBack();
  }

  @Override
  public long nowUs() {
    return clock.getAsLong();
  }

  @Override
  public long wallUs() {
    return nowUs();
  }

  @Override
  public List<String> groups() {
    return disk.groups();
  }

  @Override
  public GroupStorage of(String group) {
    return disk.of(group);
  }

  @Override
  public void commit() {}

  @Override
  public void rollBack() {
    throw new AssertionError("the database has failed");
  }
}
