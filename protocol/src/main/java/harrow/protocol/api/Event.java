package harrow.protocol.api;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What the protocol tells the applications of a group. Members are written NAME/INCARNATION. */
public sealed interface Event {
  String group();

  /**
   * A view was installed.
   *
   * @param joined the members whose first view it is, and whose devices come from no view that this
   *     member has missed (V24)
   * @param left the members of the view before that are known to have left with no message that
   *     this member lacks, or to be revoked
   * @param absence who is missing from it, until a {@link Missing} says otherwise
   * @param cause a few words for the log
   */
  record View(
      String group,
      String view,
      String me,
      List<String> members,
      List<String> movedWith,
      List<String> joined,
      List<String> left,
      Status.Absence absence,
      String keyId,
      @Nullable Audit audit,
      String cause)
      implements Event {
    /** Of a member that does not know who is missing. */
    public View(
        String group,
        String view,
        String me,
        List<String> members,
        List<String> movedWith,
        List<String> joined,
        List<String> left,
        String keyId,
        @Nullable Audit audit,
        String cause) {
      this(
          group,
          view,
          me,
          members,
          movedWith,
          joined,
          left,
          Status.Absence.UNKNOWN,
          keyId,
          audit,
          cause);
    }

    public View withAbsence(Status.Absence other) {
      return new View(
          group, view, me, members, movedWith, joined, left, other, keyId, audit, cause);
    }
  }

  /** Corrects who is missing from the view that was installed last (G6). */
  record Missing(String group, String view, Status.Absence absence) implements Event {}

  /**
   * Those devices left without a gap, and have since resigned with no proof that they were in no
   * other view meanwhile (V25).
   */
  record Unheard(String group, List<String> devices) implements Event {}

  /** The view has ended, and sends are held until the next. */
  record Rekeying(String group) implements Event {}

  /**
   * It has all three dates, on this node's clock, if its send had one (O17).
   *
   * @param proved whether this node has checked that it is from that member (O7)
   */
  record Message(
      String group,
      String view,
      long seq,
      String from,
      boolean proved,
      Payload payload,
      OptionalLong dateMs,
      OptionalLong sureDateMs,
      OptionalLong earliestDateMs)
      implements Event {
    public Message(String group, String view, long seq, String from, Payload payload) {
      this(
          group,
          view,
          seq,
          from,
          false,
          payload,
          OptionalLong.empty(),
          OptionalLong.empty(),
          OptionalLong.empty());
    }

    public Message withPayload(Payload other) {
      return new Message(group, view, seq, from, proved, other, dateMs, sureDateMs, earliestDateMs);
    }

    /** The most that its age can be at that time. One without a date may be of any age. */
    public long oldestMs(long nowMs) {
      return earliestDateMs.isPresent()
          ? nowMs - earliestDateMs.getAsLong()
          : Integer.MAX_VALUE * 1000L;
    }
  }

  /**
   * A member says, under its signature, that a message in its name was not its own (A7).
   *
   * @param seq of that message, or 0 if it disowns that view's order as others may have had it
   */
  record Forgery(String group, String view, long seq, String from) implements Event {}

  /** The one outcome of the send with this token. */
  record Outcome(String group, long token, Result result) implements Event {}

  /** The membership is over, and every send of it has had its outcome. */
  record Left(String group, String reason, boolean confirmed) implements Event {}
}
