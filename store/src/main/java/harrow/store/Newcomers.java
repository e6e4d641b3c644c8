package harrow.store;

import harrow.protocol.api.Belonging;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says when a newcomer may have this node's values (X16). A member that this node has only just met
 * may hold what replaced one of them before the newcomer joined, so its records come first.
 */
final class Newcomers {
  private final Records records;
  private final Echo echo;

  /** The view in which each came. One that has gone is forgotten once it is no longer early. */
  private final Map<String, Echo.Past> cameIn = new HashMap<>();

  private long lastView;

  Newcomers(Records records, Echo echo) {
    this.records = records;
    this.echo = echo;
  }

  void onView(Belonging belonging) {
    Echo.Past view = echo.present();
    if (view.number() == lastView) {
      return;
    }
    lastView = view.number();
    cameIn.entrySet().removeIf(each -> !echo.isMember(each.getKey()) && !isEarly(each.getKey()));
    view.members().stream()
        .filter(member -> new Disclosure(records, belonging, member).isForNewcomer)
        .forEach(member -> cameIn.putIfAbsent(member, view));
  }

  void onLeft() {
    cameIn.clear();
    lastView = 0;
  }

  /** Whether that member is one, and some stranger's records have yet to come by any way. */
  boolean isEarly(String member) {
    return cameIn.get(member) instanceof Echo.Past its && echo.awaitsStranger(its, member);
  }

  /**
   * Until when that neighbour is offered no echo, and so no values, if nothing more comes. Those
   * beyond it are not awaited, or two sides would wait for each other.
   *
   * @param beyond whose records have come from the other neighbours
   */
  long heldUntilUs(String neighbour, Echo.Sources beyond, List<Partner> others) {
    if (!isEarly(neighbour)
        || !(cameIn.get(neighbour) instanceof Echo.Past its)
        || (beyond.isWhole()
            && echo.find(beyond.view()) instanceof Echo.Past summed
            && summed.number() >= its.number())) {
      return 0;
    }
    return others.stream().mapToLong(each -> each.pull.gainedUs).reduce(its.enteredUs(), Math::max)
        + Search.STUCK_US;
  }
}
