package harrow.testing;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/**
 * Runs each test that takes a seed from {@link Draw} under several draws, and judges them together.
 *
 * <p>{@code -Dharrow.draws=N} runs exactly N and prints how each failed. {@code
 * -Dharrow.draws.from=K} begins with draw K.
 */
public final class Draws implements InvocationInterceptor {
  private static final Path RATES = Path.of("src/test/open-bugs.txt");
  private static final Pattern CASE = Pattern.compile("invocation:#(\\d+)");

  /** As many draws as so many datagrams pay for, within bounds. A datagram costs about 25 µs. */
  private record Budget(long datagrams, int fewest, int most) {
    int drawsOf(long work) {
      return Math.clamp(datagrams / work, fewest, most);
    }
  }

  private static final Budget ALWAYS = new Budget(100_000, 2, 4);
  private static final Budget IN_DOUBT = new Budget(1_500_000, 3, 32);

  private static final ThreadLocal<@Nullable Replay> REPLAY = new ThreadLocal<>();

  private final int first = Integer.getInteger("harrow.draws.from", 0);
  private final int asked = Integer.getInteger("harrow.draws", 0);

  /** Whether this extension runs the present test, and so answers for its {@link OpenBug}. */
  static boolean isInCharge() {
    return REPLAY.get() != null;
  }

  @Override
  public <T> T interceptTestClassConstructor(
      Invocation<T> constructor,
      ReflectiveInvocationContext<Constructor<T>> call,
      ExtensionContext context)
      throws Throwable {
    Replay replay = REPLAY.get();
    if (replay == null || !call.getTargetClass().isAnnotationPresent(Nested.class)) {
      replay = new Replay();
      REPLAY.set(replay);
      Draw.begin(first);
    }
    replay.add(call);
    return constructor.proceed();
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    Replay replay = Objects.requireNonNull(REPLAY.get());
    Throwable failure = failureOf(test::proceed);
    REPLAY.remove();
    String name = nameOf(context);
    KnownFailure known = knownFailure(name, call.getExecutable());
    long work = Draw.current().work();
    if (work == 0) {
      ExpectedFailure.judge(known, failure);
      return;
    }
    Replay.release(context.getRequiredTestInstance());
    Trial trial = new Trial(known, ALWAYS.drawsOf(work), IN_DOUBT.drawsOf(work));
    note(name, trial, failure);
    while (asked > 0 ? trial.seen().draws() < asked : trial.needsMore()) {
      Draw.begin(first + trial.seen().draws());
      note(name, trial, failureOf(() -> replay.run(call)));
    }
    if (asked > 0) {
      System.out.println(name + " failed " + trial.seen());
    }
    trial.judge();
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  private void note(String name, Trial trial, @Nullable Throwable failure) {
    int draw = Draw.current().number;
    trial.add(draw, failure);
    if (asked > 0 && failure != null) {
      String oneLine = failure.toString().replaceAll("\\s+", " ");
      System.out.printf("%s, draw %d: %.400s%n", name, draw, oneLine);
    }
  }

  static @Nullable Throwable failureOf(Executable test) {
    try {
      test.execute();
      return null;
    } catch (Throwable failure) {
      return failure;
    }
  }

  /** As {@code Class.method}, followed by {@code [3]} for the third case of several. */
  private static String nameOf(ExtensionContext context) {
    Matcher number = CASE.matcher(context.getUniqueId());
    return context.getRequiredTestClass().getSimpleName()
        + "."
        + context.getRequiredTestMethod().getName()
        + (number.find() ? "[" + number.group(1) + "]" : "");
  }

  /** A line for the one case goes before a line for the whole method, and that before a mark. */
  private static @Nullable KnownFailure knownFailure(String name, Method method)
      throws IOException {
    Map<String, KnownFailure> listed = KnownFailure.read(RATES);
    KnownFailure known = listed.getOrDefault(name, listed.get(name.replaceFirst("\\[.*", "")));
    OpenBug mark = method.getAnnotation(OpenBug.class);
    return known != null || mark == null
        ? known
        : new KnownFailure(mark.id(), mark.failsWith(), null);
  }
}
