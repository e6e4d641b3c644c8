package harrow.client;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * A kept message is on the node's disk, and will reach those who belong.
 *
 * @param outcome how it fares with those who are present; the future never fails, and is never a
 *     refusal
 * @param repeat whether it was saved before {@linkplain Send#once under its token}. Nothing is then
 *     sent, so the outcome is unknown.
 * @param mayRepeat whether the node could not rule out that a disk which it has lost had used that
 *     token. A device that has had the first copy is then not told of this one.
 * @param mayHaveLapsed of a repeat: whether the node's clock says that the token has run out, which
 *     it cannot prove after a reboot. If this was meant as a new message, it needs a new token.
 * @param forNobody of a repeat: whether the first was kept for no other device
 */
public record Saved(
    String id,
    Instant sent,
    CompletableFuture<Outcome> outcome,
    boolean repeat,
    boolean mayRepeat,
    boolean mayHaveLapsed,
    boolean forNobody) {}
