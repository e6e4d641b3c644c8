package harrow.crypto;

import java.io.IOException;

/** A file of enrolment cannot be used. The message is one line, fit to show a person as it is. */
public final class CredentialException extends IOException {
  private static final long serialVersionUID = 1;

  CredentialException(String message) {
    super(message);
  }
}
