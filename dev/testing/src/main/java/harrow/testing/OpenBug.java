package harrow.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts a promise which an open bug breaks. The test runs, and is green only if
 * it fails in the stated way. Any other failure is red, and so is a pass, since the mark and
 * docs/defects.md are then out of date. A test that runs under {@link Draws} has passed only if
 * many draws all pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface OpenBug {
  /** The bug, as docs/defects.md names it. */
  String id();

  /** A regular expression that is found in the message of the assertion which the bug fails. */
  String failsWith();
}
