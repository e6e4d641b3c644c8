package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A reading of the file's clock, with the machine's boot and uptime at that moment. Row 0 of its
 * table has it plainly. Row 1 has it sealed, in the place of the boot, and counts if it opens.
 */
record SavedTime(long nowUs, String boot, long uptimeUs) {
  static final String SELECT = "SELECT id, now_us, boot, uptime_us FROM time ORDER BY id DESC";

  void save(Database database, Sealer sealer) {
    byte[] name = boot.getBytes(UTF_8);
    ByteBuffer plain = ByteBuffer.allocate(2 * Long.BYTES + name.length);
    byte[] sealed = sealer.seal(plain.putLong(nowUs).putLong(uptimeUs).put(name).array());
    database.update(
        "REPLACE INTO time VALUES (0, ?, ?, ?), (1, 0, ?, 0)", nowUs, boot, uptimeUs, sealed);
  }

  static @Nullable SavedTime read(ResultSet rows, Sealer sealer) throws SQLException {
    while (rows.next()) {
      if (rows.getLong(1) == 0) {
        return new SavedTime(rows.getLong(2), String.valueOf(rows.getString(3)), rows.getLong(4));
      }
      if (sealer.open(rows.getBytes(3)) instanceof byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long nowUs = in.getLong();
        long uptimeUs = in.getLong();
        return new SavedTime(nowUs, UTF_8.decode(in).toString(), uptimeUs);
      }
    }
    return null;
  }

  /**
   * The file's clock when this run's was 0. Only the uptime proves how long ago it was saved, and
   * only within one boot. Otherwise that is taken to be as late as it can have been.
   */
  long epochUs(MachineTime time, long latestUs) {
    boolean sameBoot = !boot.isEmpty() && boot.equals(time.boot());
    long savedAtUs = sameBoot ? uptimeUs - time.startedUs() : latestUs;
    return nowUs - savedAtUs - (savedAtUs < 0 ? MachineTime.UPTIME_STEP_US : 0);
  }
}
