package harrow.lab.record;

import java.util.List;

/** A {@code view} event, as a client reads it. The cause may be empty. */
public record ViewNotice(
    String view,
    String me,
    List<String> members,
    List<String> movedWith,
    String keyId,
    long nextSeq,
    String cause) {}
