package harrow.lab.sim;

import harrow.crypto.Entropy;
import harrow.crypto.TappedSuite;
import harrow.lab.attacker.Tap;
import harrow.lab.attacker.Transcript;
import harrow.lab.plan.Plan;
import harrow.lab.planted.Variant;
import harrow.lab.record.Recording;
import harrow.protocol.api.Address;
import harrow.protocol.api.Audit;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The simulator with a tap on every node. It runs inside a {@link Variant}'s class loader. */
public final class TappedSimulation implements Variant.Simulator {
  @Override
  public Recording run(Plan plan, Transcript transcript) {
    Rig tapped = (boot, entropy, effects) -> start(transcript, boot, entropy, effects);
    return Simulation.run(plan, tapped).recording();
  }

  private static Protocol start(
      Transcript transcript, Rig.Boot boot, Entropy entropy, Effects effects) {
    Tap tap = transcript.started(boot.node().name(), TappedSuite.longTermKeys(boot.identity()));
    boot.memory().revocations().forEach(tap::stored);
    Entropy drawing =
        bytes -> {
          entropy.fill(bytes);
          tap.drew(bytes);
        };
    Protocol engine =
        ScopedValue.where(TappedSuite.TAP, tap)
            .call(() -> Rig.ENGINE.start(boot, drawing, new TappedEffects(effects, tap)));
    return (Protocol)
        Proxy.newProxyInstance(
            Protocol.class.getClassLoader(),
            new Class<?>[] {Protocol.class},
            (_, method, arguments) -> call(engine, method, arguments, tap));
  }

  private static Object call(Protocol engine, Method method, Object[] arguments, Tap tap)
      throws Throwable {
    if (method.getName().equals("join")) {
      tap.joining((String) arguments[1]);
    }
    try {
      return ScopedValue.where(TappedSuite.TAP, tap).call(() -> method.invoke(engine, arguments));
    } catch (InvocationTargetException e) {
      throw e.getCause();
    } finally {
      tap.returned();
    }
  }

  private static byte[] bytes(Audit audit) {
    Audit.Place at = audit.place();
    ByteBuffer bytes = ByteBuffer.allocate((6 + at.children().size()) * Long.BYTES);
    LongStream.of(at.leaf(), at.subtree(), at.parent(), at.top(), audit.origin(), audit.specimen())
        .forEach(bytes::putLong);
    at.children().forEach(bytes::putLong);
    return bytes.array();
  }

  private record TappedEffects(Effects real, Tap tap) implements Effects {
    @Override
    public void transmit(Address to, byte[] datagram, int length) {
      tap.transmitted(Arrays.copyOf(datagram, length));
      real.transmit(to, datagram, length);
    }

    @Override
    public void emit(Event event) {
      switch (event) {
        case Event.View view -> {
          tap.installed(view.group(), view.view(), view.keyId(), view.members());
          tap.published(bytes(view.audit()));
        }
        case Event.Message message -> tap.delivered(message.view(), message.payload().bytes());
        case Event.Left left -> tap.left(left.group());
        default -> {}
      }
      real.emit(event);
    }

    @Override
    public void remember(Memory memory) {
      memory.revocations().forEach(tap::stored);
      real.remember(memory);
    }
  }
}
