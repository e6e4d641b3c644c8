package harrow.lab.scenario;

/**
 * The priority that a scenario gives its traffic. It is the lab's own type, because the checker may
 * share no code with the node that it checks.
 */
public enum Priority {
  URGENT,
  NORMAL,
  BULK
}
