package harrow.lab.sim;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.lab.plan.Plan;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import java.util.List;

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
   */
  record Boot(
      Plan.Node node,
      int life,
      Identity identity,
      Address listen,
      List<Address> seeds,
      Memory memory,
      long nowUs) {}

  Protocol start(Boot boot, Entropy entropy, Effects effects);

  private static Protocol engine(Boot boot, Entropy entropy, Effects effects) {
    try {
      Class<?> settings = Class.forName("harrow.protocol.Engine$Settings");
      Object values =
          settings
              .getConstructor(Identity.class, Address.class, String.class, List.class, List.class)
              .newInstance(
                  boot.identity(), boot.listen(), boot.node().label(), boot.seeds(), List.of());
      return (Protocol)
          settings
              .getDeclaringClass()
              .getConstructor(settings, Memory.class, Entropy.class, Effects.class, long.class)
              .newInstance(values, boot.memory(), entropy, effects, boot.nowUs());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the engine could not be started", e);
    }
  }
}
