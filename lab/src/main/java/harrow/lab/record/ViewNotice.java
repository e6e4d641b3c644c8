package harrow.lab.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code view} event, as a client reads it. The cause may be empty. */
public record ViewNotice(
    String view,
    String me,
    List<String> members,
    List<String> movedWith,
    String keyId,
    @Nullable KeyAudit audit,
    long nextSeq,
    String cause) {}
