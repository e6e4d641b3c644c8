package harrow.node.fleet;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.node.clients.Switchboard;
import java.util.List;
import java.util.function.Consumer;

/** What this package asks of the node that it runs in. All calls are on that node's own thread. */
public interface Host {
  Switchboard switchboard();

  /** With every credential that the node has taken since it started. */
  Identity identity();

  /** Throws {@link IllegalArgumentException}, with a reason, unless that widens the one in use. */
  void widen(long nowUs, Credential wider);

  /**
   * Saves them once the node's joins and leaves so far are on its disk.
   *
   * @param done is told later why that failed, or else nothing
   */
  void save(Assignments assignments, Consumer<String> done);

  /** Notes the groups that the node is to stay in, so that a later leave by hand stands. */
  void noteNamed(List<String> groups);

  /** Reads the list of the fleet again, and later gives it to {@link Agent#follow}. */
  void readList();

  /** What is wrong on this machine, in words. */
  List<String> troubles();

  void log(String line);

  /** Asks for a turn soon. It does not call back at once. */
  void wake();
}
