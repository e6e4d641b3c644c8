package harrow.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Runs the tests that are marked {@link OpenBug}. */
public final class ExpectedFailure implements InvocationInterceptor {
  /** Does for part of a test what the mark does for a whole one. */
  public static void expect(String id, String failsWith, Executable test) throws Throwable {
    try {
      test.execute();
    } catch (AssertionError failure) {
      if (!Pattern.compile(failsWith).matcher(String.valueOf(failure.getMessage())).find()) {
        throw failure;
      }
      System.out.println("expected to fail, and did: " + id);
      return;
    }
    throw new AssertionError(id + " no longer shows here: take away its mark and its known issue");
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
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
