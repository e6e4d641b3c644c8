package harrow.security.fuzz;

import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.api.Address;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Fields;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Invents frames and bends real ones, by their types. Random bytes would never guess a view's id,
 * so numbers are mostly taken from frames that it has seen.
 */
final class Forger {
  private static final int REMEMBERED = 64;
  private static final List<Long> EDGES =
      List.of(0L, 63L, 64L, 4095L, 4096L, 1L << 31, (1L << 56) - 1, Long.MIN_VALUE, Long.MAX_VALUE);

  private final Choices choices;
  private final List<String> texts;
  private final List<Address> addresses;
  private final List<Frame> frames = new ArrayList<>();
  private final List<Long> ids = new ArrayList<>(List.of(0L));

  Forger(Choices choices, List<String> texts, List<Address> addresses) {
    this.choices = choices;
    this.texts = texts;
    this.addresses = addresses;
  }

  void see(Frame frame) {
    if (frame instanceof StreamFrame stream) {
      see(stream.view());
    } else if (frame instanceof RollCallFrame rollCall) {
      see(rollCall.attempt());
    }
    if (!(frame instanceof NodeFrame)) {
      keep(frames, frame);
    }
  }

  void see(long id) {
    ids.remove(id);
    keep(ids, id);
  }

  private static <T> void keep(List<T> recent, T item) {
    recent.addFirst(item);
    if (recent.size() > REMEMBERED) {
      recent.removeLast();
    }
  }

  Frame recall() {
    return choices.oneOf(frames);
  }

  Frame invent() {
    return (Frame) invent(Frame.class);
  }

  Frame bend(Frame frame) {
    return (Frame) bend(frame, Frame.class);
  }

  private Object bend(Object value, Type type) {
    return switch (value) {
      case Record record when !(value instanceof Address) -> {
        RecordComponent part = choices.oneOf(List.of(record.getClass().getRecordComponents()));
        Object old = Fields.component(record, part.getName());
        yield Fields.with(record, part.getName(), bend(old, part.getGenericType()));
      }
      case List<?> list when !list.isEmpty() -> bendList(list, elementOf(type));
      case Long number when choices.below(2) == 0 -> number + choices.below(7) - 3;
      case byte[] bytes when bytes.length > 0 && choices.below(4) > 0 -> bendBytes(bytes);
      default -> invent(type);
    };
  }

  private List<Object> bendList(List<?> list, Type element) {
    List<Object> bent = new ArrayList<>(list);
    int at = choices.below(Math.min(256, list.size()));
    switch (choices.below(8)) {
      case 0 -> bent.remove(at);
      case 1 -> bent.addAll(Collections.nCopies(1 + choices.below(64), list.get(at)));
      case 2 -> bent.add(at, invent(element));
      default -> bent.set(at, bend(list.get(at), element));
    }
    return bent;
  }

  private byte[] bendBytes(byte[] bytes) {
    byte[] bent = choices.below(2) == 0 ? bytes.clone() : new byte[bytes.length];
    bent[choices.below(Math.min(256, bytes.length))] ^= (byte) choices.below(256);
    return bent;
  }

  private Object invent(Type type) {
    if (!(type instanceof Class<?> kind)) {
      return Stream.generate(() -> invent(elementOf(type))).limit(choices.below(4)).toList();
    } else if (kind.isEnum()) {
      return choices.oneOf(List.of(kind.getEnumConstants()));
    } else if (kind.isSealed()) {
      return invent(choices.oneOf(List.of(kind.getPermittedSubclasses())));
    } else if (kind.isRecord() && kind != Address.class) {
      return Fields.make(kind, part -> invent(part.getGenericType()));
    }
    return switch (kind.getSimpleName()) {
      case "long", "Long" -> number();
      case "int", "Integer" -> (int) number();
      case "boolean" -> choices.below(2) == 1;
      case "byte[]" -> Arrays.copyOf(choices.chunk(), choices.oneOf(List.of(32, 0, 16, 49)));
      case "long[]" -> LongStream.generate(this::number).limit(choices.below(4)).toArray();
      case "String" -> choices.oneOf(texts);
      case "Address" -> choices.oneOf(addresses);
      case "BitSet" -> bits();
      case "Signers" -> new Signers(Stream.generate(this::bits).limit(choices.below(4)).toList());
      case "Member" ->
          new Member(
              GROUP,
              (Contact) invent(Contact.class),
              new Incarnation(number(), 0),
              0,
              0,
              choices.below(2) == 1);
      default -> throw new LinkageError("teach the forger to make a " + kind);
    };
  }

  private long number() {
    return switch (choices.below(4)) {
      case 0, 1 -> choices.oneOf(ids);
      case 2 -> choices.below(8);
      default -> choices.oneOf(EDGES);
    };
  }

  private BitSet bits() {
    BitSet bits = BitSet.valueOf(new long[] {choices.below(256)});
    bits.set(Roster.MAX_MEMBERS - 1, choices.below(8) == 7);
    return bits;
  }

  private static Type elementOf(Type list) {
    return ((ParameterizedType) list).getActualTypeArguments()[0];
  }
}
