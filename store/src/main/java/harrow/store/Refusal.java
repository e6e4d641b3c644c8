package harrow.store;

/** The store will not do what was asked, and has changed nothing. The message is for people. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Refusal(String reason) {
    super(reason, null, false, false);
  }
}
