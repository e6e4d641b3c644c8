package harrow.client;

import java.util.concurrent.CompletableFuture;

/**
 * A value is on the node's disk.
 *
 * @param outcome how its live message ends; the future never fails, and is never a refusal
 */
public record Stored(Stamp stamp, CompletableFuture<Outcome> outcome) {}
