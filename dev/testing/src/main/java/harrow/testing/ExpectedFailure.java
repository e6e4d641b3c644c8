package harrow.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Runs the tests that are marked {@link OpenBug}. */
public final class ExpectedFailure implements InvocationInterceptor {
  /** Does for part of a test what the mark does for a whole one. */
  public static void expect(String id, String failsWith, Executable test) throws Throwable {
    judge(new KnownFailure(id, failsWith, null), Draws.failureOf(test));
  }

  /** For a test that runs only once. */
  static void judge(@Nullable KnownFailure known, @Nullable Throwable failure) throws Throwable {
    if (failure == null) {
      if (known != null) {
        throw known.noLongerShows();
      }
    } else if (known != null && known.explains(failure)) {
      known.announce();
    } else {
      throw failure;
    }
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    if (Draws.isInCharge()) {
      test.proceed();
      return;
    }
    OpenBug bug = call.getExecutable().getAnnotation(OpenBug.class);
    expect(bug.id(), bug.failsWith(), test::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }
}
