package harrow.node.socket;

import harrow.node.trouble.Trouble;
import harrow.protocol.api.Address;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a node tells its clients about itself. The authority is a fingerprint.
 *
 * @param startedMs the machine's uptime when the node's clock began
 * @param fleetList the path of the list of the devices that it coordinates, or empty
 * @param expectsOthers whether it has been given a peer, or has met a member in an earlier run
 */
public record Self(
    String name,
    Address listen,
    String authority,
    Supplier<List<String>> grants,
    long startedMs,
    Supplier<List<Trouble>> troubles,
    String fleetList,
    boolean expectsOthers) {
  public Self(String name, Address listen, String authority, List<String> grants) {
    this(name, listen, authority, () -> grants, 0, List::of, "", false);
  }

  /** Whether this is the program that was compiled ahead of time, or the JVM. */
  String runtime() {
    return System.getProperty("org.graalvm.nativeimage.imagecode") == null ? "jvm" : "native";
  }
}
