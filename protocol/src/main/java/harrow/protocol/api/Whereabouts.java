package harrow.protocol.api;

import org.jspecify.annotations.Nullable;

/** Where a device was last said to be. It is only a hint. */
public interface Whereabouts {
  String name();

  Address address();

  /** Its address behind a NAT, or on a second network (D10). */
  @Nullable Address local();

  /** As it was read from a disk. */
  record Saved(String name, Address address, @Nullable Address local) implements Whereabouts {}
}
