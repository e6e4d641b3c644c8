package harrow.security.mesh;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Makes records that differ from others in one component. */
public final class Fields {
  private Fields() {}

  public static Object component(Record record, String name) {
    try {
      return record.getClass().getMethod(name).invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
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
}
