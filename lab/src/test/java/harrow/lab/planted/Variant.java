package harrow.lab.planted;

import harrow.lab.attacker.Transcript;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A private copy of the node and the simulator, with some source files edited and the cipher suite
 * tapped. This is why the shipped node needs no switch. The checker is never part of the copy.
 */
public final class Variant extends ClassLoader {
  /** The way into the copy, in types that both sides share. */
  public interface Simulator {
    Recording run(Plan plan, Transcript transcript);
  }

  private static final List<String> COPIED =
      List.of(
          "harrow.crypto.",
          "harrow.protocol.",
          "harrow.store.",
          "harrow.node.",
          "harrow.lab.sim.",
          "harrow.lab.plan.Enrolment");

  private final Map<String, byte[]> edited;

  private Variant(Map<String, byte[]> edited) {
    super(Variant.class.getClassLoader());
    this.edited = edited;
  }

  public static Variant of(List<Edit> edits) {
    return new Variant(
        Editor.compile(Stream.concat(Stream.of(Fault.TAP), edits.stream()).toList()));
  }

  /** Runs a copy whose cipher suite is not tapped, as one with a store must be. */
  static Recording runUntapped(List<Edit> edits, Plan plan) {
    return new Variant(edits.isEmpty() ? Map.of() : Editor.compile(edits))
        .run("PlainSimulation", plan, new Transcript());
  }

  public Recording run(Plan plan, Transcript transcript) {
    return run("TappedSimulation", plan, transcript);
  }

  private Recording run(String entry, Plan plan, Transcript transcript) {
    try {
      Class<?> simulator = loadClass("harrow.lab.sim." + entry);
      return ((Simulator) simulator.getConstructor().newInstance()).run(plan, transcript);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (COPIED.stream().noneMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] code = edited.containsKey(name) ? edited.get(name) : shipped(name);
      return defineClass(name, code, 0, code.length);
    }
  }

  private byte[] shipped(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
