package harrow.bridge;

import java.util.List;

/**
 * Where its bridge stood when a retained value was published. It may be delivered much later.
 *
 * @param view the group's view then, or empty if the bridge was not in the group
 * @param replaced the stamp of the value that the bridge served on the topic, if any
 */
record Occasion(String view, List<Stamp> replaced) {}
