package harrow.lab.sim;

import harrow.protocol.api.Address;

/**
 * A cycle happens in an instant. What its packets cost only holds up the machine's next cycle, and
 * the node is told for how long.
 */
record InstantPacing(Machine machine, Shard shard, Exit exit) implements Pacing {
  @Override
  public long run(Life life, long nowUs) {
    long freeUs = machine.freeUs(nowUs);
    if (freeUs > nowUs) {
      return freeUs;
    }
    machine.handled(nowUs, life.waiting());
    life.drain(datagram -> datagram.handTo(life.protocol(), nowUs));
    long nextUs = life.advance(nowUs);
    machine.worked(nowUs);
    if (machine.chargesForPackets()) {
      long doneUs = Math.max(nowUs, machine.freeUs(nowUs));
      life.protocol().heldUp(doneUs, doneUs - nowUs);
    }
    exit.flushClient();
    return Math.max(nextUs, nowUs + SimNode.WAKE_US);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    machine.handled(shard.nowUs(), 1);
    exit.send(to, datagram, length);
  }
}
