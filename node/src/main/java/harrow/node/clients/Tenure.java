package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Event;
import org.jspecify.annotations.Nullable;

/** What the store must know of a membership that began before anybody used it. */
final class Tenure {
  final long firstViewUs;

  /** It is null during a change of view. */
  Event.@Nullable View open;

  long companyUs = NEVER;
  boolean knowsWhoBelongs;
  boolean hasOthersClocks;

  /** The last view that has given all the tokens that it can (H14). */
  String recalledIn = "";

  Tenure(long firstViewUs) {
    this.firstViewUs = firstViewUs;
  }

  void install(long nowUs, Event.View view) {
    open = view;
    knowsWhoBelongs |= view.absence().complete();
    companyUs = view.members().size() > 1 ? Math.min(companyUs, nowUs) : companyUs;
  }
}
