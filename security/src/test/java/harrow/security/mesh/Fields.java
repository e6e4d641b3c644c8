package harrow.security.mesh;

import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reaches into private fields, and makes records that differ from others in one component. */
public final class Fields {
  private Fields() {}

  static <T> T get(Object owner, Class<T> type) {
    return type.cast(read(owner, field -> field.getType() == type));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public static <T> T named(Object owner, String name) {
    return (T) read(owner, field -> field.getName().equals(name));
  }

  static void set(Object owner, Class<?> type, Object value) {
    try {
      find(owner, field -> field.getType() == type).set(owner, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError(type.getName(), e);
    }
  }

  public static void set(Object owner, String name, Object value) {
    try {
      find(owner, field -> field.getName().equals(name)).set(owner, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError(name, e);
    }
  }

  public static Object component(Record record, String name) {
    return named(record, name);
  }

  @SuppressWarnings("unchecked")
  public static <T extends Record> T with(T record, String name, Object value) {
    component(record, name);
    return (T)
        make(
            record.getClass(),
            part -> part.getName().equals(name) ? value : component(record, part.getName()));
  }

  public static Object make(Class<?> record, Function<RecordComponent, Object> values) {
    RecordComponent[] parts = record.getRecordComponents();
    try {
      return record
          .getConstructor(Stream.of(parts).map(RecordComponent::getType).toArray(Class[]::new))
          .newInstance(Stream.of(parts).map(values).toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(record.getName(), e);
    }
  }

  /** The records that a sealed type permits, at any depth. */
  public static List<Class<?>> recordsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses())
            .flatMap(kind -> recordsOf(kind).stream())
            .toList()
        : List.of(type);
  }

  private static Object read(Object owner, Predicate<Field> wanted) {
    try {
      return find(owner, wanted).get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError(owner.getClass().getName(), e);
    }
  }

  private static Field find(Object owner, Predicate<Field> wanted) {
    for (Field field : owner.getClass().getDeclaredFields()) {
      if (wanted.test(field)) {
        field.setAccessible(true);
        return field;
      }
    }
    throw new LinkageError("the field has gone from " + owner.getClass());
  }
}
