package harrow.protocol.frame;

import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.frame.NodeFrame.Warning;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Dismiss;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame.Ack;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.StreamFrame.Want;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Nudge;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Frames as bytes: a length, a type, the group's name if it has one, and the fields. */
public final class Codec {
  /** A kind's place here is its type on the wire, so new ones go at the end. */
  private static final List<Class<? extends Frame>> KINDS =
      List.of(
          Submit.class,
          Ordered.class,
          Ack.class,
          Preamble.class,
          Beacon.class,
          Claim.class,
          Referral.class,
          Hello.class,
          Absent.class,
          Sighted.class,
          Attach.class,
          Detach.class,
          Nudge.class,
          Lead.class,
          Report.class,
          Alarm.class,
          Call.class,
          Decline.class,
          Answer.class,
          Install.class,
          Fetch.class,
          Tail.class,
          Gone.class,
          Released.class,
          Dismiss.class,
          Shared.class,
          Want.class,
          Warning.class,
          Compare.class,
          Revoked.class);

  private static final Map<Class<?>, Integer> TYPES = new IdentityHashMap<>();

  static {
    for (Class<?> kind : KINDS) {
      TYPES.put(kind, TYPES.size());
    }
  }

  private Codec() {}

  public static byte[] encode(Frame frame) {
    Writer out = new Writer(expectedBytes(frame)).fixed(0, Link.LENGTH_BYTES);
    out.u8(TYPES.getOrDefault(frame.getClass(), -1));
    if (frame instanceof Frame.ForGroup named) {
      out.text(named.group());
    }
    frame.write(out);
    byte[] bytes = out.toBytes();
    for (int i = 0; i < Link.LENGTH_BYTES; i++) {
      bytes[i] = (byte) ((bytes.length - Link.LENGTH_BYTES) >>> 8 * (Link.LENGTH_BYTES - 1 - i));
    }
    return bytes;
  }

  /** Reads what follows the length. Throws {@link MalformedException}. */
  public static Frame decode(Reader in) {
    return switch (in.u8()) {
      case 0 -> new Submit(in.id(), Entry.readAll(in));
      case 1 -> Ordered.read(in);
      case 2 -> new Ack(in.id(), in.number());
      case 3 -> new Preamble(in.address(), in.blob());
      case 4 -> new Beacon(in.id(), in.number(), in.flag(), in.upTo(Integer.MAX_VALUE));
      case 5 -> new Claim(in.text(), Contact.read(in), in.flag());
      case 6 -> new Referral(in.text(), in.text(), in.list(Referral.MAX_RIVALS, Contact::read));
      case 7 -> Hello.read(in.text(), in);
      case 8 -> new Absent(in.text());
      case 9 -> new Sighted(in.text(), Contact.read(in));
      case 10 -> new Attach(in.text(), in.number());
      case 11 -> new Detach(in.text());
      case 12 -> new Nudge(in.text(), in.id());
      case 13 -> Lead.read(in.text(), in);
      case 14 -> Report.read(in.text(), in);
      case 15 -> Alarm.read(in.text(), in);
      case 16 -> Call.read(in.text(), in);
      case 17 -> new Decline(in.text(), in.id());
      case 18 -> Answer.read(in.text(), in);
      case 19 -> Install.read(in.text(), in);
      case 20 -> new Fetch(in.text(), in.id(), in.id(), in.number());
      case 21 -> Tail.read(in.text(), in);
      case 22 -> new Gone(in.text(), in.id(), in.id());
      case 23 -> new Released(in.text(), in.id(), in.bits(Roster.MAX_MEMBERS));
      case 24 -> new Dismiss(in.text(), in.id());
      case 25 -> Shared.read(in);
      case 26 -> new Want(in.id(), in.number(), in.number());
      case 27 -> new Warning(in.text());
      case 28 -> new Compare(in.upTo(Integer.MAX_VALUE), in.id(), in.blob());
      case 29 ->
          new Revoked(
              in.oneOf(Revoked.Why.values()), in.list(Revoked.MAX_STATEMENTS, Reader::blob));
      default -> throw new MalformedException("unknown frame");
    };
  }

  /** The kind of frame that the bytes after a length claim to be, or null if there is none. */
  public static @Nullable Class<?> kindOf(byte[] bytes) {
    int type = bytes.length == 0 ? -1 : bytes[0];
    return type >= 0 && type < KINDS.size() ? KINDS.get(type) : null;
  }

  @SuppressWarnings("EnumOrdinal")
  static int codeOf(Enum<?> value) {
    return value.ordinal();
  }

  private static int expectedBytes(Frame frame) {
    return 48 + (frame instanceof Ordered ordered ? Entry.weightOf(ordered.entries()) : 0);
  }
}
