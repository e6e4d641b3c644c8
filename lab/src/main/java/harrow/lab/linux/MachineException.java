package harrow.lab.linux;

/** The machine cannot do what a run needs. The message is one line that a person can act on. */
public final class MachineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MachineException(String message) {
    super(message);
  }

  public MachineException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
