package harrow.lab.linux;

/** The signals that {@link Process} cannot send. */
public enum Signal {
  CONT(18),
  STOP(19);

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  public void send(Process process) {
    // Once a process has been reaped, its id may be somebody else's.
    if (process.isAlive()) {
      Libc.kill((int) process.pid(), number);
    }
  }
}
