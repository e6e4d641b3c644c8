package harrow.hunt;

import static harrow.hunt.Plan.oneOf;
import static harrow.hunt.World.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.node.clients.Request;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * What goes on from a run's start to its end, and is never mended. No promise may wait for it.
 *
 * @param uplinkRate every device's, in bytes a second, or 0 for no limit
 * @param plainGapUs how often each of the first two devices sends a plain message, or 0 for never
 * @param stayUs for how long the {@link #VAN} stays in the group and then away, or 0 if none comes
 */
record Strain(int uplinkRate, long plainGapUs, long stayUs) {
  static final Strain NONE = new Strain(0, 0, 0);

  /** It runs no program but one that joins and leaves. */
  static final String VAN = "van";

  private static final int PLAIN_BYTES = 1000;

  /** Traffic that fills the uplinks, views that keep changing, or both. */
  static Strain draw(RandomGenerator dice, int devices) {
    int kind = dice.nextInt(5);
    long stayUs = kind < 2 ? 0 : oneOf(dice, 700 * MS, 1500 * MS, 4 * SECOND);
    if (kind == 2 || kind == 3) {
      return new Strain(0, 0, stayUs);
    }
    int rate = oneOf(dice, 32_000, 64_000);
    double copiesASecond = rate * oneOf(dice, 0.75, 0.9, 1.5) / PLAIN_BYTES;
    return new Strain(rate, (long) ((devices - 1) * SECOND / copiesASecond), stayUs);
  }

  void begin(World world, Map<String, Machine> machines) {
    for (Machine machine : machines.values()) {
      machine.computer.uplinkRate = uplinkRate;
      machine.computer.uplinkQueueUs = 300 * MS;
    }
    if (plainGapUs > 0) {
      machines.values().stream()
          .limit(2)
          .forEach(machine -> world.network.at(Plan.START_US, () -> chat(machine)));
    }
    if (machines.get(VAN) instanceof Machine van) {
      world.network.at(Plan.START_US, () -> comeAndGo(new Client(van), true));
    }
  }

  private void chat(Machine machine) {
    if (machine.programs.areAttached()) {
      machine.programs.sender.sendPlain(PLAIN_BYTES);
    }
    machine.world.after(plainGapUs, () -> chat(machine));
  }

  private void comeAndGo(Client van, boolean comes) {
    if (comes) {
      van.join("");
    } else {
      van.handle(new Request.Leave(GROUP));
    }
    van.after(stayUs, () -> comeAndGo(van, !comes));
  }
}
