package harrow.bridge;

import harrow.client.Client;

/**
 * Shares among the groups what a node lets one client have open. A group may have as many sends
 * open as are still free (Choudhury and Hahne's dynamic threshold), so one that is behind leaves
 * room. The same goes for their bytes.
 */
final class Window {
  /** A node refuses a send once it holds 7/8 MiB for the group. This leaves room for one more. */
  private static final long GROUP_BYTES = 768 << 10;

  /** It also refuses once 7 MiB of one client's are open, whatever their groups. */
  private static final long CLIENT_BYTES = 13 << 19;

  private int free = Client.WINDOW;
  private long freeBytes = CLIENT_BYTES;

  /** What one group has open. */
  final class Share {
    private int open;
    private long openBytes;

    boolean hasRoom() {
      return open < free && openBytes < Math.min(freeBytes, GROUP_BYTES);
    }

    void take(int bytes) {
      add(1, bytes);
    }

    void release(int bytes) {
      add(-1, -bytes);
    }

    private void add(int sends, int bytes) {
      open += sends;
      free -= sends;
      openBytes += bytes;
      freeBytes -= bytes;
    }
  }
}
