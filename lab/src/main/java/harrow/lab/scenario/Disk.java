package harrow.lab.scenario;

/** What a restarted node finds in its state directory. */
public enum Disk {
  KEPT,
  /** As it was at time 0. */
  STALE,
  EMPTY
}
