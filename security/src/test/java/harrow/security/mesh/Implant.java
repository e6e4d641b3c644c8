package harrow.security.mesh;

import harrow.crypto.Aead;
import harrow.crypto.Entropy;
import harrow.protocol.Internals;
import harrow.protocol.Wiretap;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.keytree.Fold;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.link.Urgency;
import harrow.protocol.ordering.View;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The attacker's hand inside a running engine: it reads and changes the frames that arrive, sends
 * its own over the node's real links, and takes the node's keys.
 */
public final class Implant {
  /** Returns what the engine is to get in place of a frame. */
  public interface Tamperer {
    List<? extends Frame> replace(String from, Frame frame);
  }

  private final Wiretap wiretap;
  private final Internals internals;
  private Tamperer tamperer = (_, frame) -> List.of(frame);

  public Implant(Host host) {
    wiretap = host.wiretap();
    internals = host.internals();
    wiretap.intercept(this::replace);
  }

  public void tamper(Tamperer replacement) {
    tamperer = replacement;
  }

  /** Changes every arriving frame of one kind. */
  public <T extends Frame> void rewrite(Class<T> kind, UnaryOperator<T> change) {
    tamper((_, frame) -> List.of(kind.isInstance(frame) ? change.apply(kind.cast(frame)) : frame));
  }

  /** Keeps every arriving frame in the list, and hands it on only if the node is to hear it. */
  public void record(List<Frame> into, Predicate<Frame> heard) {
    tamper((_, frame) -> {
      into.add(frame);
      return heard.test(frame) ? List.of(frame) : List.of();
    });
  }

  /** As if it had taken that call already. It hears all else. */
  public void declineTheNextCall(Host caller) {
    tamper((_, frame) -> {
      if (frame instanceof Call call) {
        say(caller, new Decline(call.group(), call.attempt()));
        tamper((_, later) -> List.of(later));
        return List.of();
      }
      return List.of(frame);
    });
  }

  public void say(Host to, Frame frame) {
    say(to, Codec.encode(frame));
  }

  /** Puts any bytes into the stream to that node. */
  public void say(Host to, byte[] bytes) {
    wiretap.send(to.contact(), bytes, Urgency.ROUTINE);
  }

  /** Becomes that node's child in {@link Mesh#GROUP}, and claims to be in the view. */
  public void attachTo(Host parent, View view) {
    BitSet none = new BitSet();
    say(parent, new Attach(Mesh.GROUP));
    say(parent, new Report(Mesh.GROUP, view.id(), 0, none, none, none, 1, Need.NONE));
  }

  /** The installed view of a group, open or ended; null if there is none. */
  public View view(String name) {
    return internals.view(name);
  }

  /** The node's secrets in the roll call that is under way. */
  public Fold fold(String name) {
    return internals.fold(name);
  }

  /** The weight of what the attempt under way has fetched of old views. */
  public int fetchedWeight(String name) {
    return internals.fetchedWeight(name);
  }

  /** Hands the engine a frame as if a peer had sent it, however fast. */
  public void hear(Host from, Frame frame) {
    wiretap.inject(from.contact(), Codec.encode(frame));
  }

  /** The node takes its uplink to be congested at that many bytes a second, and uses couriers. */
  public void thinUplink(long nowUs, long rate) {
    internals.links().budget().controller.adopt(nowUs, rate, nowUs);
  }

  /** The longest outage that the node's near links would ride out. */
  public long nearPatienceUs(long nowUs) {
    return internals.links().nearHealth().outageUs(nowUs);
  }

  /** Every number that the node draws from now on is this one. Its secrets stay random. */
  public void loadDice(long number) {
    Entropy fair = internals.station().entropy;
    internals.setEntropy(
        new Entropy() {
          @Override
          public void fill(byte[] bytes) {
            fair.fill(bytes);
          }

          @Override
          public long nextLong() {
            return number;
          }
        });
  }

  public static ViewKey key(View view) {
    return Internals.key(view);
  }

  /** Seals anything under a view's key, as from any place in it. */
  public static Entry seal(View view, int sender, long counter, byte[] plain) {
    return seal(view, sender, Priority.NORMAL, counter, plain);
  }

  public static Entry seal(View view, int sender, Priority priority, long counter, byte[] plain) {
    byte[] sealed = new byte[plain.length + Aead.TAG_BYTES];
    int lane = Entry.lane(sender, priority);
    Internals.cipher(view).seal(lane, counter, plain, 0, 0, plain, 0, plain.length, sealed, 0);
    return new Entry(sender, priority, counter, sealed);
  }

  public static Optional<byte[]> open(View view, Entry entry) {
    return key(view).open(entry.lane(), entry.counter(), entry.sealed());
  }

  /** Through the codec again, so that the engine gets nothing that the wire could not carry. */
  private List<byte[]> replace(String from, byte[] bytes) {
    Frame frame;
    try {
      frame = Codec.decode(new Reader(bytes));
    } catch (MalformedException _) {
      return List.of(bytes);
    }
    return tamperer.replace(from, frame).stream().map(Codec::encode).toList();
  }
}
