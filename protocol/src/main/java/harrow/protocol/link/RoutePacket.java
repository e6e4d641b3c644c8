package harrow.protocol.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harrow.crypto.Hash;
import harrow.protocol.api.Address;
import harrow.protocol.session.Session;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a session carries beside its link's packets (W1). None is sent twice. */
public sealed interface RoutePacket {
  void write(Writer out);

  /** Null for a kind that a later build has added. Throws {@code MalformedException}. */
  static @Nullable RoutePacket read(Reader in) {
    return switch (in.u8()) {
      case 0 -> new Challenge(in.id(), in.flag(), in.list(Challenge.MAX_OFFERS, Reader::address));
      case 1 -> new Response(in.id());
      case Relayed.KIND -> new Relayed(in.id(), in.raw(in.remaining()));
      case 3 -> new Query(in.id(), in.blob());
      case 4 -> new Reply(in.id(), in.flag());
      default -> null;
    };
  }

  /**
   * Asks whether the route that it is sent on leads to the peer, like QUIC's PATH_CHALLENGE.
   *
   * @param mutual whether the peer should test its own route as well
   * @param offers where the sender might be reached directly
   */
  record Challenge(long token, boolean mutual, List<Address> offers) implements RoutePacket {
    static final int MAX_OFFERS = 3;

    @Override
    public void write(Writer out) {
      out.u8(0).id(token).flag(mutual).list(offers, (offer, w) -> w.address(offer));
    }
  }

  /** Returns a challenge's token. */
  record Response(long token) implements RoutePacket {
    @Override
    public void write(Writer out) {
      out.u8(1).id(token);
    }
  }

  /** R7: asks whether the peer's revocations have that digest too. */
  record Query(long stamp, byte[] revocations) implements RoutePacket {
    @Override
    public void write(Writer out) {
      out.u8(3).id(stamp).blob(revocations);
    }
  }

  /** Returns a query's stamp. */
  record Reply(long stamp, boolean agrees) implements RoutePacket {
    @Override
    public void write(Writer out) {
      out.u8(4).id(stamp).flag(agrees);
    }
  }

  /**
   * A datagram between two devices, which the relay cannot open.
   *
   * @param device on the way to the relay its receiver, and on the way from there its sender
   */
  record Relayed(long device, byte[] datagram) implements RoutePacket {
    private static final int KIND = 2;
    static final int DEVICE_AT = 1;
    static final int HEADER_BYTES = DEVICE_AT + Long.BYTES;

    /** What a datagram grows by on its way through a relay. */
    public static final int OVERHEAD_BYTES = Session.OVERHEAD_BYTES + HEADER_BYTES;

    static boolean isOne(byte[] encoded, int length) {
      return length >= HEADER_BYTES && encoded[0] == KIND;
    }

    /** The number by which relays know the device of that name. */
    public static long deviceOf(String name) {
      return ByteBuffer.wrap(Hash.of("device", name.getBytes(US_ASCII))).getLong();
    }

    @Override
    public void write(Writer out) {
      out.u8(KIND).id(device).raw(datagram);
    }
  }
}
