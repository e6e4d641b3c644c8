package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells who is missing from each view. An earlier node says that only in its status. */
final class Absences {
  private static final long ASK_AGAIN_MS = 250;

  private volatile @Nullable Consumer<Absence> hearer;

  void listen(Consumer<Absence> next) {
    hearer = next;
  }

  void tell(Absence absence) {
    if (hearer instanceof Consumer<Absence> present) {
      present.accept(absence);
    }
  }

  void onView(Session session, JsonNode view) {
    Absence absence = Wire.absence(view);
    tell(absence);
    if (hearer != null && !view.has("missing")) {
      ask(session, absence);
    }
  }

  private void ask(Session session, Absence told) {
    session.askStatusIfIn(
        told.group(),
        status ->
            status.groups().stream()
                .filter(
                    each -> each.group().equals(told.group()) && each.view().equals(told.view()))
                .forEach(same -> correct(session, told, same)));
  }

  private void correct(Session session, Absence told, Status.Group now) {
    Absence latest =
        new Absence(
            now.group(),
            now.view(),
            now.missing(),
            now.missingComplete(),
            now.passing(),
            now.unconfirmed());
    if (!latest.equals(told)) {
      tell(latest);
    }
    if (!latest.complete()) {
      CompletableFuture.delayedExecutor(ASK_AGAIN_MS, TimeUnit.MILLISECONDS)
          .execute(() -> ask(session, latest));
    }
  }
}
