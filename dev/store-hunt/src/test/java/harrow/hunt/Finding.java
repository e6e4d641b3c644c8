package harrow.hunt;

/** A broken promise, or one that has yet to be kept. */
record Finding(Rule rule, String detail) {
  /** The promises of docs/kept.md and docs/store.md, by how they break. */
  enum Rule {
    CRASHED,
    GARBLED,
    WRONG_ANSWER,
    REFUSED_ARRIVED,
    LEAKED,
    TOLD_TWICE,
    OUT_OF_ORDER,
    SILENT_SKIP,
    FALSE_GAP,
    /** A needless gap after reboots, as in the limit B994. */
    UNDATED_GAP,
    UNTOLD,
    FALSE_RECEIPT,
    VANISHED,
    OLDER_VALUE_WINS,
    FALSE_CAUGHT_UP,
    FALSE_WILL,

    NO_ANSWER,
    NO_MESSAGE,
    NO_GAP,
    NO_FILE,
    NO_RECEIPT,
    NOT_REPLACED,
    NO_VALUE,
    NO_CAUGHT_UP,
    NO_WILL;

    /** Whether more time may put it right. */
    boolean isDebt() {
      return compareTo(NO_ANSWER) >= 0;
    }

    Finding of(String format, Object... parts) {
      return new Finding(this, format.formatted(parts));
    }
  }

  @Override
  public String toString() {
    return rule + ": " + detail;
  }
}
