package harrow.protocol.transcript;

import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Memory;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;

/** A node of a transcript, whose every start is from an empty disk. */
final class Player extends Node {
  private final Engine.Settings settings;

  Player(Network network, Engine.Settings settings, long seed) {
    super(network, "", settings.listen());
    this.settings = settings;
    restart(seed);
  }

  void restart(long seed) {
    disk = Memory.EMPTY;
    forgetEvents();
    boot(settings, Entropy.seeded(seed));
  }
}
