package harrow.node;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The world of a node that has no network and no disk. */
public record Alone(Consumer<Event> events, Predicate<String> room) implements Effects {
  public static final Address HERE = Address.v4(1, 1);

  public Alone(Consumer<Event> events) {
    this(events, _ -> true);
  }

  public Engine engine() {
    Entropy entropy = Entropy.seeded(1);
    return engine(CertificateAuthority.create(entropy), entropy);
  }

  /** It is called ana, and is granted {@code ops}. */
  public Engine engine(CertificateAuthority ca, Entropy entropy) {
    var identity = ca.issue("ana", List.of("ops"), entropy);
    var settings = new Engine.Settings(identity, HERE, "", List.of(), List.of());
    return new Engine(settings, Memory.EMPTY, entropy, this, 0);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {}

  @Override
  public void emit(Event event) {
    events.accept(event);
  }

  @Override
  public boolean hasRoom(String group) {
    return room.test(group);
  }

  @Override
  public void remember(Memory memory) {}
}
