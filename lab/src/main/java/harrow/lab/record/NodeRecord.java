package harrow.lab.record;

import java.util.Map;

/**
 * What one node's client found that belongs to no one group.
 *
 * @param counters the node's own, after time 0 and over all its lives
 */
public record NodeRecord(
    Spread calmDelivery,
    RekeyCost rekey,
    Map<String, Long> counters,
    int peers,
    Violations violations) {}
