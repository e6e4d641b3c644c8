package harrow.protocol.frame;

import harrow.protocol.api.Invariant;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frames as bytes: a type, the group's name if it has one, and the fields. Each family of frames
 * owns a range of types and lists its own kinds. docs/protocol/wire.md shows which ranges are free.
 */
public final class Codec {
  private static final @Nullable Kind[] BY_TYPE = new Kind[256];
  private static final @Nullable Class<?>[] CLASSES = new Class<?>[BY_TYPE.length];

  static {
    family(0x00, 0x0f, StreamFrame.kinds());
    family(0x10, 0x1f, ReceiptFrame.kinds());

    family(0x20, 0x3f, NodeFrame.kinds());
    family(0x40, 0x57, TreeFrame.kinds());
    family(0x58, 0x5f, LoadFrame.kinds());
    family(0x60, 0x6f, RollCallFrame.kinds());
    family(0x70, 0x77, LeaveFrame.kinds());

    family(0x78, 0x87, RegisterFrame.kinds());
    family(0x88, 0x8f, DeviceFrame.kinds());

    family(0x90, 0x9f, StoreFrame.kinds());

    // 0xa0 to 0xbf are kept for routes and peers.
  }

  private Codec() {}

  private static void family(int first, int last, List<Kind> kinds) {
    for (Kind kind : kinds) {
      int type = first + kind.number();
      Invariant.check(type <= last && BY_TYPE[type] == null, "each kind has a type of its own");
      BY_TYPE[type] = kind;
      CLASSES[type] = kind.type();
    }
  }

  public static byte[] encode(Frame frame) {
    // Through an interface, the quick compiler makes getClass a native call.
    Object any = frame;
    Writer out = new Writer(expectedBytes(frame)).u8(typeOf(any.getClass()));
    if (frame instanceof Frame.ForGroup named) {
      out.text(named.group());
    }
    frame.write(out);
    return out.toBytes();
  }

  /** The frequent kinds have the lowest types, so this search beats a hash table. */
  static int typeOf(Class<?> kind) {
    for (int type = 0; type < CLASSES.length; type++) {
      if (CLASSES[type] == kind) {
        return type;
      }
    }
    throw new IllegalStateException(kind + " is not listed by its family");
  }

  /** Whether this build knows the kind of the frame, which stays unread. */
  public static boolean knows(Reader frame) {
    return BY_TYPE[frame.peek()] != null;
  }

  /**
   * Leaves unread any fields that a later build has appended. Throws {@link MalformedException}.
   */
  public static Frame decode(Reader in) {
    if (BY_TYPE[in.u8()] instanceof Kind kind) {
      return kind.reader().apply(in);
    }
    throw new MalformedException("unknown frame");
  }

  /** The kind of frame that the bytes claim to be, or null if there is none. */
  public static @Nullable Class<?> kindOf(byte[] bytes) {
    return bytes.length > 0 && BY_TYPE[bytes[0] & 0xff] instanceof Kind kind ? kind.type() : null;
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
    return 48
        + switch (frame) {
          case StreamFrame.Ordered ordered -> Entry.weightOf(ordered.entries());
          case StreamFrame.Submit submit -> Entry.weightOf(submit.entries());
          default -> 0;
        };
  }
}
