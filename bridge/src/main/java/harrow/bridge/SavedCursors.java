package harrow.bridge;

import java.io.IOException;
import java.util.Map;

/** The form as JSON of what {@link KeptCursors} leaves for the next run. */
record SavedCursors(int version, Map<String, String> byGroup) {
  private static final int VERSION = 1;

  static byte[] encode(Map<String, String> byGroup) throws IOException {
    return SavedSession.JSON.writeValueAsBytes(new SavedCursors(VERSION, byGroup));
  }

  static Map<String, String> decode(byte[] bytes) throws IOException {
    SavedCursors saved = SavedSession.JSON.readValue(bytes, SavedCursors.class);
    if (saved == null || saved.version != VERSION || saved.byGroup.containsValue(null)) {
      throw new IOException("it holds no cursors of version " + VERSION);
    }
    return saved.byGroup;
  }
}
