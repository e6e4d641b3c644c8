package harrow.bridge;

import static harrow.client.HarrowException.PASSING;

import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;

/** How a publication or a request ended. The reason is for people, and empty for success. */
record Verdict(PubAck code, String reason) {
  static final Verdict SUCCESS = new Verdict(PubAck.SUCCESS, "");
  static final Verdict BEHIND_A_REFUSAL = failure("an earlier one was refused");

  /** A failure that need not happen again. */
  static Verdict failure(String reason) {
    return new Verdict(PubAck.UNSPECIFIED_ERROR, reason);
  }

  static Verdict notJoined(String reason) {
    return PASSING.contains(reason) ? failure(reason) : new Verdict(PubAck.NOT_AUTHORIZED, reason);
  }

  /** Succeeds unless there are too many bytes. */
  static Verdict ofSize(String what, int bytes, int mostBytes) {
    return bytes <= mostBytes
        ? SUCCESS
        : new Verdict(
            PubAck.QUOTA_EXCEEDED,
            what + " has " + bytes + " bytes, and the limit is " + mostBytes);
  }

  boolean succeeded() {
    return code == PubAck.SUCCESS;
  }

  /** Whether it failed, but may succeed later. */
  boolean isPassing() {
    return code == PubAck.UNSPECIFIED_ERROR;
  }
}
