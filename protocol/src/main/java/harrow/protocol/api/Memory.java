package harrow.protocol.api;

import java.util.List;

/**
 * All that a node carries across a restart: never a key, a message or an incarnation.
 *
 * @param revocations signed statements, checked again whenever they are loaded
 */
public record Memory(List<Address> peers, List<byte[]> revocations) {
  public static final Memory EMPTY = new Memory(List.of(), List.of());
}
