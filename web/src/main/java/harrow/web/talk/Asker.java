package harrow.web.talk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harrow.client.Client;
import harrow.client.Status;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** Asks the node for its status, which also shows that it is alive: now and then, and on demand. */
final class Asker {
  private static final int EVERY_MS = 2000;

  /** A large group's status is costly, so all demands within this time share one. */
  private static final int REST_MS = 100;

  /** With {@link #EVERY_MS}, the 5 s after which the others have gone on without the node. */
  private static final int SILENT_MS = 3000;

  private final Client client;
  private final ScheduledExecutorService thread;
  private final Consumer<Status> onAnswer;
  private final Runnable onSilence;
  private boolean busy;
  private boolean wanted;

  Asker(
      Client client,
      ScheduledExecutorService thread,
      Consumer<Status> onAnswer,
      Runnable onSilence) {
    this.client = client;
    this.thread = thread;
    this.onAnswer = onAnswer;
    this.onSilence = onSilence;
    var _ = thread.scheduleWithFixedDelay(this::ask, EVERY_MS, EVERY_MS, MILLISECONDS);
  }

  void ask() {
    wanted = busy;
    if (busy) {
      return;
    }
    busy = true;
    Future<?> alarm = thread.schedule(onSilence, SILENT_MS, MILLISECONDS);
    var _ =
        client
            .status()
            .whenCompleteAsync(
                (status, gone) -> {
                  alarm.cancel(false);
                  var _ = thread.schedule(this::rested, REST_MS, MILLISECONDS);
                  if (gone == null) {
                    onAnswer.accept(status);
                  }
                },
                thread);
  }

  private void rested() {
    busy = false;
    if (wanted) {
      ask();
    }
  }
}
