package harrow.lab.sim;

import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Stands in for one node's protocol: does what a test has scripted, and notes what it is told. */
final class Instrument {
  record Heard(long atUs, Address from, int bytes) {}

  final List<Heard> heard = new ArrayList<>();
  final List<Long> heldUpUs = new ArrayList<>();
  final List<Long> waitedUs = new ArrayList<>();
  private final TreeMap<Long, Consumer<Effects>> script = new TreeMap<>();

  private double holdS;

  Instrument refusingAfter(double seconds) {
    holdS = seconds;
    return this;
  }

  void at(double seconds, Consumer<Effects> action) {
    script.put(Math.round(seconds * 1e6), action);
  }

  /** A beacon answers whatever the test does not care about. */
  Protocol start(Rig.Boot boot, Effects effects) {
    Beacon idle = new Beacon(boot, boot.listen(), effects, List.of());
    return (Protocol)
        Proxy.newProxyInstance(
            Protocol.class.getClassLoader(),
            new Class<?>[] {Protocol.class},
            (_, method, given) ->
                switch (method.getName()) {
                  case "advance" -> advance((long) given[0], effects);
                  case "receive" ->
                      heard.add(new Heard((long) given[0], (Address) given[1], (int) given[3]));
                  case "send" -> refuseLater((long) given[0], (String) given[1], (Send) given[2]);
                  case "heldUp" -> heldUpUs.add((long) given[1]);
                  case "waited" -> waitedUs.add((long) given[1]);
                  default -> method.invoke(idle, given);
                });
  }

  private boolean refuseLater(long nowUs, String group, Send send) {
    Event refusal = new Event.Outcome(group, send.token(), new Result.Refused("held too long"));
    at(nowUs / 1e6 + holdS, effects -> effects.emit(refusal));
    return true;
  }

  private long advance(long nowUs, Effects effects) {
    while (!script.isEmpty() && script.firstKey() <= nowUs) {
      script.pollFirstEntry().getValue().accept(effects);
    }
    return script.isEmpty() ? Long.MAX_VALUE : script.firstKey();
  }
}
