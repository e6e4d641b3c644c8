package harrow.hunt;

/** What a step of a {@link Plan} does at its device. */
enum Act {
  KEEP(10),
  KEEP_BRIEFLY(5),
  KEEP_KEYED(8),
  /** Many kept messages at once, in all priorities. */
  BURST(1),
  SEND_FILE(2),
  ASK_RECEIPTS(3),
  PUT(10),
  PUT_MANY(1),
  CLAIM(4),
  END_CLAIM(4),
  /** Many small files at once. */
  SEND_FILES(1, true),
  /** For some seconds a key is replaced faster than a round trip takes. */
  KEEP_REPLACING(2, true),
  /** One more client watches, as soon as the view has grown. */
  WATCH_AFTER_HEAL(4, true),

  /** The device's programs end, and its node runs on. */
  DETACH(3),
  /** The network splits in two, until the next split or the step's end. */
  SPLIT(4),
  THIN_LINK(2),
  FREEZE(1),
  STOP(2),
  KILL(3),
  /** The machine loses its power, and with it its uptime. */
  REBOOT(2),
  SET_CLOCK(1),
  /** The device is lost. Its name is revoked, and issued to a new one, as by an earlier version. */
  REISSUE(1),

  BACK_UP(2),
  OLD_DISK(2),
  EMPTY_DISK(1),
  /** The store is moved away under the running node. */
  REMOVE_STORE(1),
  DAMAGE_RECORD(2),
  FULL_DISK(2),
  SLOW_DISK(2),
  HUNG_DISK(2),
  FAILING_SYNC(2);

  /** How often it is drawn, among those that a seed uses. */
  final int weight;

  /** Whether only {@linkplain Plan#busy busy plans} draw it. */
  final boolean isOfBusyPlans;

  Act(int weight) {
    this(weight, false);
  }

  Act(int weight, boolean isOfBusyPlans) {
    this.weight = weight;
    this.isOfBusyPlans = isOfBusyPlans;
  }

  boolean isFault() {
    return compareTo(DETACH) >= 0;
  }
}
