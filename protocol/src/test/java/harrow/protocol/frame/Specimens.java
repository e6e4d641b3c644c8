package harrow.protocol.frame;

import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.SiteName;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.Stream;

/** Makes frames with random fields from their declarations, so that a new kind is tested too. */
final class Specimens {
  private static final String GROUP = "medics";

  private final Random random;

  Specimens(long seed) {
    random = new Random(seed);
  }

  static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(Specimens::kindsOf);
  }

  Frame frame(Class<?> kind) {
    return (Frame) value(kind);
  }

  /** Values are small, and arrays the size of a key, so that every field's bound allows them. */
  private Object value(Type type) {
    if (type instanceof ParameterizedType list) {
      return Stream.generate(() -> value(list.getActualTypeArguments()[0]))
          .limit(1 + random.nextInt(2))
          .toList();
    }
    Class<?> kind = (Class<?>) type;
    if (kind.isEnum()) {
      return kind.getEnumConstants()[random.nextInt(kind.getEnumConstants().length)];
    }
    return switch (kind.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "int", "Integer" -> 1 + random.nextInt(20);
      case "long", "Long" -> random.nextLong(1L << 40);
      case "String" -> "text-" + random.nextInt(1000);
      case "byte[]" -> bytes(32);
      case "BitSet" -> BitSet.valueOf(bytes(4));
      case "Signers" ->
          new Signers(
              Stream.generate(() -> BitSet.valueOf(bytes(4))).limit(random.nextInt(4)).toList());
      case "Address" -> Address.of(bytes(random.nextBoolean() ? 4 : 16), random.nextInt(65536));
      case "Member" ->
          new Member(
              GROUP,
              (Contact) value(Contact.class),
              new Incarnation(random.nextLong(), random.nextInt(999)),
              random.nextInt(9),
              0,
              random.nextBoolean());
      case "SiteName" ->
          new SiteName(
              random.nextInt(Integer.MAX_VALUE),
              random.nextBoolean(),
              (String) value(String.class));
      case "Ack" ->
          new ReceiptFrame.Ack(
              random.nextLong(),
              3,
              (Signers) value(Signers.class),
              500,
              500 + random.nextInt(999),
              random.longs(3, 0, 1L << 60).toArray());
      case "Need" -> new Receipts.Need(random.nextInt(1 << 24), random.nextInt(999));
      default -> record(kind);
    };
  }

  private Object record(Class<?> kind) {
    RecordComponent[] fields = kind.getRecordComponents();
    Class<?>[] types = new Class<?>[fields.length];
    Object[] values = new Object[fields.length];
    for (int i = 0; i < fields.length; i++) {
      types[i] = fields[i].getType();
      values[i] = fields[i].getName().equals("group") ? GROUP : value(fields[i].getGenericType());
    }
    try {
      return kind.getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a " + kind, e);
    }
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
