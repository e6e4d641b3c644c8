package harrow.lab.real;

import harrow.lab.delay.DelayLine;
import harrow.lab.network.Network;
import java.util.Optional;

/** Whatever gives the links their delay, loss and uplink queues. */
public interface Shaping extends AutoCloseable {
  /** Leaves the links as they are. */
  Shaping NONE = _ -> {};

  void follow(Network network);

  /** Empty where the machines' own network supplies the conditions. */
  default Optional<DelayLine> line() {
    return Optional.empty();
  }

  @Override
  default void close() {
    line().ifPresent(DelayLine::close);
  }
}
