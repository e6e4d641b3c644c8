package harrow.store;

/** The kinds of {@linkplain GroupStorage#notes notes}. The numbers are on users' disks. */
public final class NoteKinds {
  public static final int CLAIM = 0;
  static final int FEED = 1;
  static final int RECIPIENTS = 2;
  static final int ARRIVALS = 3;
  static final int FORMAT_2_RECEIPTS = 4;
  static final int FLOOR = 5;
  static final int RECEIPTS = 6;
  static final int CLOCK = 7;
  static final int REVOCATION = 8;
  static final int FEED_HEADER = 9;
  static final int FORGOTTEN_FEED = 54;
  static final int FEED_RUN_STATE = 40;
  static final int PROOFS = 41;
  static final int PARITY = 48;
  static final int FORMAT_3_OVERWRITTEN = 14;
  static final int FORMAT_3_OWN_VALUE = 15;
  static final int EXPIRED_KEY = 16;
  static final int EXPIRED_RIVAL = 50;
  static final int FORKS = 51;
  static final int UNHEARD_EXPIRY = 55;
  static final int ENDED_KEY = 52;
  static final int SUCCESSOR = 17;
  // 18 was used until format 3.
  static final int LOSS = 19;
  static final int FORMAT_3_PARITY = 20;
  static final int OVERTAKEN = 21;
  static final int LAST_SEEN = 40;

  static final int TOKEN = 60;
  static final int TOKEN_END = 61;
  static final int SEEN = 62;
  static final int SEEN_END = 63;

  /** A message whose row differed from an index. */
  public static final int DOUBTED_ROW = 70;

  // What readers have had.
  static final int CONSUMER = 10;
  static final int ACKNOWLEDGED = 11;
  static final int MOURNED = 53;
  static final int EPOCH = 12;
  static final int HOLES = 13;

  /** A key under whose value one of this device's lies. */
  static final int REPLACED = 35;

  private NoteKinds() {}
}
