package harrow.protocol.api;

/**
 * One start of the machine. Its uptime is the only clock that outlasts a run and cannot be set.
 *
 * @param id tells it from any other, or is 0 if nothing does
 * @param startedUs the uptime when this run's clock read 0
 */
public record Boot(long id, long startedUs) {
  public static final Boot UNKNOWN = new Boot(0, 0);
}
