package harrow.protocol.ordering;

import harrow.protocol.link.Channel;
import java.util.List;

/** Tells which peers have shown that they are there, and nothing of how they are reached. */
public interface Witnesses {
  /** Those that have answered a probe of that time or later. */
  List<? extends Channel> answeredSince(long timeUs);
}
