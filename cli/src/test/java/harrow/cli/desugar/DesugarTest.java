package harrow.cli.desugar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class DesugarTest {
  private final Map<String, byte[]> made = new HashMap<>();

  @Test
  void aRewrittenClassGivesTheSameResultsWithoutInvokedynamic() throws Exception {
    Class<?> rewritten = new Loader().loadClass(Sample.class.getName());

    assertThat(rewritten).isNotSameAs(Sample.class);
    assertThat(((Callable<?>) rewritten.getConstructor().newInstance()).call())
        .isEqualTo(new Sample().call());
    assertThat(made).hasSizeGreaterThan(15);
    assertThat(
            made.values().stream()
                .flatMap(bytes -> ClassFile.of().parse(bytes).methods().stream())
                .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
                .filter(InvokeDynamicInstruction.class::isInstance)
                .map(call -> ((InvokeDynamicInstruction) call).name().stringValue()))
        .as("those that are left: a record's text, and a switch with a constant")
        .containsExactlyInAnyOrder("toString", "typeSwitch");
  }

  /** One of each thing that is rewritten. */
  public static final class Sample implements Callable<List<Object>> {
    private record Mixed(boolean z, byte b, char c, long j, float f, double d, Object o) {}

    private interface Named {
      default Supplier<String> name() {
        return () -> getClass().getSimpleName();
      }
    }

    private static final class Ana implements Named {}

    private final List<Object> results = new ArrayList<>();

    @Override
    public List<Object> call() {
      lambdas(1L << 40, 0.5);
      List<Mixed> records =
          List.of(
              new Mixed(true, (byte) -1, 'c', 1L << 40, 0f, Double.NaN, "o"),
              new Mixed(true, (byte) -1, 'c', 1L << 40, 0f, Double.NaN, "o"),
              new Mixed(true, (byte) -1, 'c', 1L << 40, -0f, Double.NaN, "o"),
              new Mixed(true, (byte) -1, 'c', 1L << 41, 0f, Double.NaN, "o"),
              new Mixed(true, (byte) -1, 'c', 1L << 40, 0f, Double.NaN, null));
      for (Mixed record : records) {
        results.add(List.of(record.hashCode(), records.indexOf(record), results.contains(record)));
      }
      for (Object value : Arrays.asList(null, "", "text", 1, new int[0], List.of())) {
        results.add(kindOf(value));
        results.add(wordOf(kindOf(value)));
      }
      return results;
    }

    private void lambdas(long wide, double half) {
      Consumer<Object> note = results::add;
      note.accept(((DoubleUnaryOperator) x -> x * half + wide + results.size()).applyAsDouble(3));
      note.accept(((ToLongFunction<String>) String::length).applyAsLong("four"));
      note.accept(((Function<String, Object>) String::length).apply("four"));
      note.accept(((Function<Integer, String>) Long::toHexString).apply(-1));
      note.accept(((Function<Character, String>) Long::toHexString).apply('a'));
      note.accept(((IntToLongFunction) Long::reverse).applyAsLong(1));
      note.accept(((LongSupplier) List.of(7)::getFirst).getAsLong());
      note.accept(((BooleanSupplier) List.of(true)::getFirst).getAsBoolean());
      note.accept(((IntFunction<List<Integer>>) List::of).apply(5));
      note.accept(((Function<String, StringBuilder>) StringBuilder::new).apply("new").toString());
      note.accept(((IntFunction<int[]>) int[]::new).apply(2).length);
      note.accept(new Ana().name().get());
    }

    private static String kindOf(Object value) {
      return switch (value) {
        case null -> "null";
        case String text when text.isEmpty() -> "empty";
        case CharSequence _ -> "text";
        case Number _, int[] _ -> "numbers";
        default -> "other";
      };
    }

    private static int wordOf(String text) {
      return switch (text) {
        case "null" -> -1;
        case String other -> other.length();
      };
    }
  }

  private final class Loader extends ClassLoader {
    Loader() {
      super(DesugarTest.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith(DesugarTest.class.getName())) {
        return super.loadClass(name, resolve);
      }
      if (findLoadedClass(name) instanceof Class<?> loaded) {
        return loaded;
      }
      String internal = name.replace('.', '/');
      byte[] bytes = made.get(internal);
      if (bytes == null) {
        try (InputStream in = getResourceAsStream(internal.concat(".class"))) {
          byte[] original = in.readAllBytes();
          made.putAll(Desugar.rewrite(original));
          bytes = made.getOrDefault(internal, original);
        } catch (IOException e) {
          throw new ClassNotFoundException(name, e);
        }
      }
      return defineClass(name, bytes, 0, bytes.length);
    }
  }
}
