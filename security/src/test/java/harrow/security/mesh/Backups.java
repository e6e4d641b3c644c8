package harrow.security.mesh;

import harrow.protocol.api.Memory;
import java.util.LinkedHashMap;
import java.util.List;

/** Disks that have been put back from a backup. */
final class Backups {
  private Backups() {}

  /** What a node reads from a copy of that disk. A snapshot reads just like the disk itself. */
  static Memory copyOf(Memory disk) {
    var tables = new LinkedHashMap<>(disk.tables());
    tables.put(Memory.COPIED, List.of());
    return disk.withTables(tables);
  }
}
