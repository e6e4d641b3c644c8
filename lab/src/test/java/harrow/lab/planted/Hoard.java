package harrow.lab.planted;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/** Lets a planted fault hang one value on an object of the node, so that it needs no new field. */
public final class Hoard {
  private static final Map<Object, Object> KEPT = Collections.synchronizedMap(new WeakHashMap<>());

  private Hoard() {}

  /** What is kept with the owner. If nothing is, this keeps a fresh value first. */
  @SuppressWarnings("unchecked")
  public static <T> T kept(Object owner, Supplier<T> fresh) {
    return (T) KEPT.computeIfAbsent(owner, _ -> fresh.get());
  }

  public static <T> T keep(Object owner, T value) {
    KEPT.put(owner, value);
    return value;
  }
}
