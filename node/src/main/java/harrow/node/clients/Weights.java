package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status;
import harrow.store.PostReader;
import harrow.store.Replica;
import org.jspecify.annotations.Nullable;

/** Estimates the memory that a queued {@link Notice} keeps in use. */
final class Weights {
  /** The few small objects that make up any notice, or one entry of a status. */
  private static final int RECORD_BYTES = 160;

  private static final int NAME_BYTES = 80;

  /** For a name that something else has paid for. */
  private static final int REFERENCE_BYTES = 4;

  /** An entry of a sorted map. */
  private static final int ENTRY_BYTES = 40;

  private Weights() {}

  static long of(PostReader.Page<?> page) {
    return page.entries().stream().mapToLong(entry -> RECORD_BYTES + entry.weight()).sum();
  }

  static long of(Replica.Page page) {
    return page.values().stream().mapToLong(value -> RECORD_BYTES + value.weight()).sum();
  }

  static long of(Notice notice) {
    return RECORD_BYTES
        + switch (notice) {
          case Notice.Message(Event.Message message) -> message.payload().bytes().length;
          case Notice.View(Event.View view, long _) ->
              (long) NAME_BYTES * view.members().size()
                  + (long) REFERENCE_BYTES * view.movedWith().size()
                  + of(view.absence());
          case Notice.Missing(Event.Missing missing) -> of(missing.absence());
          case Notice.Belongs done -> of(done.ref());
          case Notice.Outcome(String group, String ref, Result result, String id) ->
              of(id) + of(group) + of(ref) + of(result);
          case Notice.Resigned done -> of(done.ref()) + (long) NAME_BYTES * done.notedBy().size();
          case Notice.Reloaded done -> of(done.ref()) + (long) NAME_BYTES * done.grants().size();
          case Notice.Gap gap -> (long) NAME_BYTES * gap.devices().size();
          case Notice.FromStore store -> store.notice().weight();
          case Notice.Forgery _ -> 2 * NAME_BYTES;
          case Notice.Report report ->
              of(report.status()) + (long) RECORD_BYTES * report.stores().size();
          case Notice.Rejected no -> of(no.reason()) + of(no.group()) + of(no.ref());
          case Notice.Hello _, Notice.Rekeying _, Notice.Left _, Notice.Revoked _ -> 0;
        };
  }

  /** What a send's outcome will weigh, as far as that is known beforehand. */
  static long ofOutcome(String group, String ref) {
    return RECORD_BYTES + of(group) + of(ref);
  }

  private static long of(Status.Absence absence) {
    return (long) REFERENCE_BYTES * (absence.missing().size() + absence.passing().size());
  }

  private static long of(Result result) {
    return switch (result) {
      case Result.Partial partial -> (long) REFERENCE_BYTES * partial.missing().size();
      case Result.Refused(String reason) -> of(reason);
      case Result.Stable _, Result.Unknown _ -> 0;
    };
  }

  private static long of(Status status) {
    // A group has its view's id, its key's and several lists besides.
    long records = 3L * status.groups().size() + status.peers().size() + status.counters().size();
    long names = status.revoked().size() + status.reissued().size() + status.informed().size();
    long entries = (long) status.revokedUpTo().size() + status.reissued().size();
    for (Status.Group group : status.groups()) {
      entries += group.addresses().size();
      names += group.members().size() + group.missing().size() + group.waitingFor().size();
      names += group.unlisted().size() + group.absence().passing().size();
    }
    return RECORD_BYTES * records + ENTRY_BYTES * entries + REFERENCE_BYTES * names;
  }

  private static long of(@Nullable String text) {
    return text == null ? 0 : (long) Character.BYTES * text.length();
  }
}
