package harrow.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts a promise which an open bug breaks. The test runs, and is green only if
 * it fails in the stated way. Any other failure is red, and so is a pass, since the mark and the
 * README's known issues are then out of date.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface OpenBug {
  /** The bug, as the README's known issues name it. */
  String id();

  /** A regular expression that is found in the message of the assertion which the bug fails. */
  String failsWith();
}
