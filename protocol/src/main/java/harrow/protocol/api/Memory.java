package harrow.protocol.api;

import java.util.List;
import java.util.Map;

/**
 * All that a node carries across a restart: never a key, a message or an incarnation.
 *
 * @param revocations signed statements, checked again whenever they are loaded
 * @param names who was last at some of those addresses, for the status alone
 */
public record Memory(List<Address> peers, List<byte[]> revocations, Map<Address, String> names) {
  public static final Memory EMPTY = new Memory(List.of(), List.of());

  public Memory(List<Address> peers, List<byte[]> revocations) {
    this(peers, revocations, Map.of());
  }
}
