package harrow.tak;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Tells senders that their events are not shared yet, once those will outlast a power cut. Each
 * client has one batch at the disk at a time, so none waits for all of another's syncs.
 */
final class Warnings {
  private static final int BATCH = 32;

  private record Warning(Pending item, String trouble) {}

  private final Map<Source, Queue<Warning>> due = new HashMap<>();
  private final Unsaved disk;

  Warnings(Unsaved disk) {
    this.disk = disk;
  }

  void add(Pending item, String trouble) {
    item.isOverdue = true;
    Warning warning = new Warning(item, trouble);
    if (!item.isOnDisk) {
      tell(warning, false);
    } else if (due.get(item.source) instanceof Queue<Warning> behind) {
      behind.add(warning);
    } else {
      due.put(item.source, new ArrayDeque<>(List.of(warning)));
      syncNext(item.source);
    }
  }

  private void syncNext(Source source) {
    Queue<Warning> waiting = Objects.requireNonNull(due.get(source));
    List<Warning> batch =
        Stream.generate(waiting::poll)
            .takeWhile(Objects::nonNull)
            .filter(each -> !each.item.isClosed)
            .limit(BATCH)
            .toList();
    if (batch.isEmpty()) {
      due.remove(source);
      return;
    }
    var _ =
        disk.sync(batch.stream().map(each -> each.item.serial).toList())
            .thenAccept(isSynced -> {
              batch.forEach(each -> tell(each, isSynced));
              syncNext(source);
            });
  }

  private static void tell(Warning warning, boolean isSynced) {
    if (!warning.item.isClosed) {
      warning.item.hasWarned = true;
      warning.item.tell(
          "is not shared yet: %s. %s"
              .formatted(
                  warning.trouble,
                  isSynced
                      ? "The server has it on disk, and will try again."
                      : "It will be tried again. If you are disconnected before you hear that it is shared, send it again."));
      warning.item.settle();
    }
  }
}
