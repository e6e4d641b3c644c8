package harrow.lab.scenario;

import java.util.Optional;

/**
 * The {@code [machines.core]} table: what each piece of work takes on a machine of middling speed,
 * in the node and outside it, and how the machines differ.
 *
 * @param wakeUs for each cycle of a node's loop
 * @param kilobyteUs for each 1,000 bytes sent or received
 * @param deliveryUs for each message delivered, and for each request of a client
 * @param exchangeUs for each X25519 multiplication
 * @param speedSpread the slowest machine takes this many times as long as the fastest
 * @param slowest nodes whose machines are of the slowest kind
 * @param backgroundPercent how much of each core other programs take
 * @param backgroundUs the mean length of one of their turns
 */
public record CoreCosts(
    double wakeUs,
    double sendUs,
    double receiveUs,
    double kilobyteUs,
    double deliveryUs,
    double exchangeUs,
    double signatureUs,
    double verificationUs,
    double tagUs,
    double speedSpread,
    Optional<Selector> slowest,
    double backgroundPercent,
    long backgroundUs) {}
