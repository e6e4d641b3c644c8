package harrow.lab.scenario;

import java.util.Optional;

/**
 * The optional {@code [machines]} table: what many small machines do that one large one hides.
 *
 * @param nodesEach consecutive nodes that share a machine, and so its stalls and failures
 * @param firstPacketUs a machine's first packets to one not spoken to for 30 s wait up to this long
 * @param stallEveryUs the mean time between a machine's CPU stalls; 0 for none
 * @param stallUs a stall lasts up to this long
 * @param coldUs for this long after it starts, a node is slow
 * @param coldStepUs a cold node is busy for up to this long after each batch of work
 * @param freezeEveryUs the mean time between freezes of a machine's network; 0 for none
 * @param freezeUs a freeze holds all packets to and from other machines for up to this long
 * @param packetUs what each packet, sent or received, costs the one core of a machine
 * @param core the costs of all work, in place of {@code packetUs}
 * @param leadUs time 0 comes no sooner than this after the start, as it does on many machines
 */
public record Hazards(
    int nodesEach,
    long firstPacketUs,
    long stallEveryUs,
    long stallUs,
    long coldUs,
    long coldStepUs,
    long freezeEveryUs,
    long freezeUs,
    long packetUs,
    Optional<CoreCosts> core,
    Warming warming,
    long leadUs) {
  public static final Hazards NONE =
      new Hazards(1, 0, 0, 0, 0, 0, 0, 0, 0, Optional.empty(), Warming.NONE, 0);

  /** Whether any delay is asked for, which only the simulator can apply. */
  public boolean delays() {
    return firstPacketUs > 0
        || stallEveryUs > 0
        || coldUs > 0
        || freezeEveryUs > 0
        || sharesCores();
  }

  /** Whether work takes time on a core that a machine's nodes share. */
  public boolean sharesCores() {
    return packetUs > 0 || core.isPresent() || !warming.equals(Warming.NONE);
  }
}
