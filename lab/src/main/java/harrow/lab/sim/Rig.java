package harrow.lab.sim;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.lab.plan.Plan;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import harrow.protocol.congestion.UplinkRate;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Consumer;

/**
 * What runs on each simulated node. A test may wrap the entropy, the effects (and so tap every
 * datagram) or the protocol itself. On several threads, different nodes are started at once.
 */
@FunctionalInterface
public interface Rig {
  /** The protocol that ships. */
  Rig ENGINE = Rig::engine;

  /**
   * One start of one node.
   *
   * @param life how many times it has started before
   * @param sealedWrongly is told when the node breaks promise 5, and how
   */
  record Boot(
      Plan.Node node,
      int life,
      Identity identity,
      Address listen,
      List<Address> seeds,
      Memory memory,
      Consumer<String> sealedWrongly,
      long nowUs) {}

  Protocol start(Boot boot, Entropy entropy, Effects effects);

  private static Protocol engine(Boot boot, Entropy entropy, Effects effects) {
    OptionalDouble kbitS = boot.node().uplinkKbitS();
    UplinkRate uplink =
        kbitS.isPresent() ? UplinkRate.declared(kbitS.getAsDouble() * 125) : UplinkRate.UNKNOWN;
    Engine.Settings settings =
        new Engine.Settings(
            boot.identity(),
            boot.listen(),
            boot.node().label(),
            boot.seeds(),
            List.of(),
            0,
            uplink,
            boot.node().relay(),
            false);
    return new Engine(
        settings,
        boot.memory(),
        entropy,
        effects,
        new SealCheck(boot.sealedWrongly()),
        boot.nowUs());
  }
}
