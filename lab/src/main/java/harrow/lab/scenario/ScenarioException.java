package harrow.lab.scenario;

/** A scenario that cannot be run. The message is one line that names the key. */
public final class ScenarioException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ScenarioException(String key, String problem) {
    super(key + ": " + problem);
  }
}
