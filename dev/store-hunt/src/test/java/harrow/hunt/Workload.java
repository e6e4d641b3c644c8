package harrow.hunt;

import static harrow.hunt.Plan.any;
import static harrow.hunt.Plan.oneOf;
import static harrow.hunt.Sender.LONG_S;
import static harrow.hunt.World.GROUP;
import static harrow.protocol.station.Agenda.MS;

import harrow.node.clients.KeptNotice;
import harrow.node.clients.KeptRequest;
import harrow.node.clients.Notice;
import harrow.node.clients.StoreRequest;
import harrow.protocol.api.Priority;
import harrow.store.Draft;
import harrow.store.Will;
import harrow.store.kept.MessageId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Carries out the steps that are clients' requests. */
final class Workload {
  private record Claim(Client owner, String label, String name) {}

  private final World world;
  private final Map<String, Machine> machines;
  private final List<Claim> claims = new ArrayList<>();
  private int labels;

  Workload(World world, Map<String, Machine> machines) {
    this.world = world;
    this.machines = machines;
  }

  void take(Act act, Machine machine, RandomGenerator dice) {
    if (!machine.programs.areAttached()) {
      return;
    }
    Sender sender = machine.programs.sender;
    switch (act) {
      case KEEP -> keep(sender, dice, LONG_S, "");
      case KEEP_BRIEFLY -> keep(sender, dice, dice.nextInt(1, 40), "");
      case KEEP_KEYED ->
          keep(sender, dice, oneOf(dice, LONG_S, LONG_S, 10), "key" + dice.nextInt(2));
      case BURST -> {
        // The largest leaves a feed more holes than one ask can list (H4).
        int count = dice.nextInt(20) == 0 && labels < 1000 ? 9000 : oneOf(dice, 5, 30, 200);
        for (int i = 0; i < count; i++) {
          sender.keep(label("m"), 8, priority(dice), LONG_S, "");
        }
      }
      case SEND_FILE -> sender.sendFile(label("f"), dice.nextInt(200_000));
      case SEND_FILES -> {
        for (int left = oneOf(dice, 10, 60); left > 0; left--) {
          sender.sendFile(label("f"), dice.nextInt(2000));
        }
      }
      case KEEP_REPLACING -> {
        for (int i = dice.nextInt(10, 50); i >= 0; i--) {
          sender.after(
              i * 100 * MS, () -> sender.keep(label("m"), 8, Priority.NORMAL, LONG_S, "key0"));
        }
      }
      case WATCH_AFTER_HEAL -> machine.programs.watchesAfterHeal = true;
      case ASK_RECEIPTS -> askReceipts(machine, dice);
      case PUT -> put(sender, dice, "v" + dice.nextInt(3));
      case PUT_MANY -> {
        for (int left = oneOf(dice, 20, 200); left > 0; left--) {
          put(sender, dice, "v" + dice.nextInt(100));
        }
      }
      case CLAIM -> claim(machine, dice);
      case END_CLAIM -> endClaim(dice);
      default -> throw new IllegalArgumentException(act + " is no request");
    }
  }

  private void keep(Sender sender, RandomGenerator dice, int keepS, String key) {
    sender.keep(label("m"), oneOf(dice, 8, 8, 300, 3000, 20_000), priority(dice), keepS, key);
  }

  private void put(Sender sender, RandomGenerator dice, String key) {
    String label = label("p");
    long lifetimeS = dice.nextInt(6) == 0 ? dice.nextInt(1, 40) : Draft.FOR_EVER;
    var payload = Payloads.of(label, oneOf(dice, 8, 8, 2000));
    sender.put(label, new Draft(key, payload, dice.nextInt(8) == 0, lifetimeS), priority(dice));
  }

  /** Each device that a receipt names is asked at once what it holds. */
  private void askReceipts(Machine machine, RandomGenerator dice) {
    var own =
        world.history.all(Fact.Saved.class).stream()
            .filter(it -> it.device().equals(machine.role.name()))
            .toList();
    if (own.isEmpty()) {
      return;
    }
    Fact.Saved message = oneOf(dice, own.getLast(), any(dice, own)).fact();
    Set<String> audited = new HashSet<>();
    new Client(machine) {
      @Override
      void hear(Notice notice) {
        if (notice instanceof Notice.Rejected) {
          note(new Fact.NoReceipts(message.label()));
          after(0, this::close);
        }
      }

      @Override
      void hear(String ref, KeptNotice.News news) {
        if (news instanceof KeptNotice.Tallied it) {
          note(new Fact.Receipts(ref, it.tally().stored(), it.tally().waiting()));
          for (String device : it.tally().stored()) {
            if (audited.add(device)) {
              world.after(0, () -> Auditor.visit(machines.get(device)));
            }
          }
        }
      }
    }.ask(new KeptRequest.Receipts(GROUP, message.label(), MessageId.parse(message.id()), true));
  }

  private void claim(Machine machine, RandomGenerator dice) {
    String label = label("w");
    String name = oneOf(dice, "truck", "boat", "only-" + label);
    Client owner = new Client(machine);
    owner.join("");
    owner.note(new Fact.Claim(label, name));
    Draft will = new Draft(name, Payloads.of(label, 8), false, Draft.FOR_EVER);
    owner.ask(new StoreRequest.Claim(GROUP, label, name, new Will(will, priority(dice))));
    claims.add(new Claim(owner, label, name));
  }

  private void endClaim(RandomGenerator dice) {
    claims.removeIf(claim -> !claim.owner.isOpen() || !claim.owner.machine.isUp());
    if (claims.isEmpty()) {
      return;
    }
    Claim claim = claims.remove(dice.nextInt(claims.size()));
    if (dice.nextInt(3) == 0) {
      claim.owner.close();
    } else {
      var release = new Fact.Release(label("r"), claim.label, dice.nextInt(3) == 0);
      claim.owner.note(release);
      claim.owner.ask(new StoreRequest.Release(GROUP, release.label(), claim.name, release.fire()));
    }
  }

  private static Priority priority(RandomGenerator dice) {
    return oneOf(dice, Priority.values());
  }

  private String label(String kind) {
    return kind + ++labels;
  }
}
