package harrow.protocol.frame;

import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.Introduction;
import harrow.protocol.frame.NodeFrame.OutageNews;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.frame.NodeFrame.SiteName;
import harrow.protocol.frame.NodeFrame.UplinkNews;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame.Ack;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.StreamFrame.Unreachable;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Check;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Ended;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Missing;
import harrow.protocol.frame.TreeFrame.Proved;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.frame.TreeFrame.Seek;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.frame.TreeFrame.Twin;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Frames as bytes: a type, the group's name if it has one, and the fields. */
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
          Seek.class,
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
          Check.class,
          Shared.class,
          Unreachable.class,
          SiteName.class,
          Compare.class,
          Revoked.class,
          UplinkNews.class,
          OutageNews.class,
          Introduction.class,
          Proved.class,
          Twin.class,
          Missing.class,
          Ended.class);

  private static final Map<Class<?>, Integer> TYPES = new HashMap<>();

  static {
    for (Class<?> kind : KINDS) {
      TYPES.put(kind, TYPES.size());
    }
  }

  private Codec() {}

  public static byte[] encode(Frame frame) {
    Writer out = new Writer(expectedBytes(frame)).u8(typeOf(frame));
    if (frame instanceof Frame.ForGroup named) {
      out.text(named.group());
    }
    frame.write(out);
    return out.toBytes();
  }

  static int typeOf(Frame frame) {
    return TYPES.getOrDefault(frame.getClass(), -1);
  }

  /** Throws {@link MalformedException}. */
  public static Frame decode(Reader in) {
    return switch (in.u8()) {
      case 0 -> new Submit(in.id(), Entry.readAll(in));
      case 1 -> Ordered.read(in);
      case 2 -> new Ack(in.id(), in.number(), in.number());
      case 3 -> new Preamble(in.address(), in.blob());
      case 4 -> new Beacon(in.id(), in.number(), in.flag());
      case 5 -> Claim.read(in);
      case 6 -> new Referral(in.text(), in.text(), in.list(Referral.MAX_RIVALS, Contact::read));
      case 7 -> Hello.read(in.text(), in);
      case 8 -> new Absent(in.text());
      case 9 -> new Sighted(in.text(), Contact.read(in), in.id());
      case 10 -> new Attach(in.text());
      case 11 -> new Detach(in.text());
      case 12 -> new Seek(in.text(), in.id(), in.bits(Roster.MAX_MEMBERS));
      case 13 -> Lead.read(in.text(), in);
      case 14 -> Report.read(in.text(), in);
      case 15 -> Alarm.read(in.text(), in);
      case 16 -> Call.read(in.text(), in);
      case 17 -> new Decline(in.text(), in.id());
      case 18 -> Answer.read(in.text(), in);
      case 19 -> Install.read(in.text(), in);
      case 20 -> new Fetch(in.text(), in.id(), in.id(), in.number());
      case 21 -> Tail.read(in.text(), in);
      case 22 -> new Gone(in.text(), in.id(), in.id(), in.bits(Roster.MAX_MEMBERS));
      case 23 ->
          new Released(
              in.text(), in.id(), in.bits(Roster.MAX_MEMBERS), in.bits(Roster.MAX_MEMBERS));
      case 24 -> new Check(in.text());
      case 25 -> Shared.read(in);
      case 26 -> new Unreachable(in.id(), in.bits(Roster.MAX_MEMBERS));
      case 27 -> new SiteName(in.upTo(Integer.MAX_VALUE), in.flag(), in.text());
      case 28 -> new Compare(in.upTo(Integer.MAX_VALUE), in.id(), in.blob());
      case 29 ->
          new Revoked(
              in.oneOf(Revoked.Why.values()), in.list(Revoked.MAX_STATEMENTS, Reader::blob));
      case 30 -> new UplinkNews(in.number(), in.number(), in.number());
      case 31 -> new OutageNews(in.number(), in.number());
      case 32 -> new Introduction(in.list(Introduction.MAX_OTHERS, Contact::read));
      case 33 -> new Proved(in.text(), in.id(), Proof.readAll(in));
      case 34 -> Twin.read(in.text(), in);
      case 35 -> Missing.read(in.text(), in);
      case 36 -> Ended.read(in.text(), in);
      default -> throw new MalformedException("unknown frame");
    };
  }

  /** The kind of frame that the bytes claim to be, or null if there is none. */
  public static @Nullable Class<?> kindOf(byte[] bytes) {
    int type = bytes.length == 0 ? -1 : bytes[0];
    return type >= 0 && type < KINDS.size() ? KINDS.get(type) : null;
  }

  /** The group that the bytes name, if they are of a kind that names one. */
  public static @Nullable String groupOf(byte[] bytes) {
    return kindOf(bytes) instanceof Class<?> kind && Frame.ForGroup.class.isAssignableFrom(kind)
        ? new Reader(bytes, 1, bytes.length - 1).text()
        : null;
  }

  @SuppressWarnings("EnumOrdinal")
  static int codeOf(Enum<?> value) {
    return value.ordinal();
  }

  private static int expectedBytes(Frame frame) {
    return 48 + (frame instanceof Ordered ordered ? Entry.weightOf(ordered.entries()) : 0);
  }
}
