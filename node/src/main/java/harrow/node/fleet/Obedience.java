package harrow.node.fleet;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.crypto.Revoked;
import harrow.node.clients.Request;
import harrow.node.fleet.Answer.Result;
import harrow.node.fleet.Instruction.Given;
import harrow.protocol.api.Protocol;
import harrow.store.Draft;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Does what this device's coordinators ask, saves that, and only then answers. Each turn works it
 * all out afresh from the board, so a kill at any step leaves the next run just the rest to do.
 */
final class Obedience {
  /** So that a stolen neighbour cannot have this device fill its store with refusals. */
  private static final int MOST_STRANGERS_ANSWERED = 16;

  /** A join waits this long for the node's earlier leave of that group, which takes 5 s (V10). */
  private static final long PATIENCE_US = 10 * SECOND;

  private static final long RETRY_US = SECOND;

  private final Host host;
  private final List<String> coordinators;

  /** Why each instruction that is not in force is not, by its key. */
  private final Map<String, String> obstacles = new HashMap<>();

  private Assignments inForce;
  private Assignments saved;
  private List<String> named = List.of();
  private boolean saving;
  private boolean hasNews;
  private String unsaved = "";
  private long saveUs = Long.MIN_VALUE;
  private long hinderedSinceUs = NEVER;
  private boolean hindered;

  Obedience(Host host, List<String> coordinators, AssignmentFiles.Found found) {
    this.host = host;
    this.coordinators = coordinators;
    inForce = found.all();
    saved = found.inState();
  }

  /** A state directory that lacks an entry lacks its join or leave too, so that is made again. */
  void start(long nowUs, List<String> settings) {
    var _ = groupsGiven(settings);
    inForce
        .byGroup()
        .forEach((group, entry) -> {
          if (!entry.lapsed() && !entry.equals(saved.byGroup().get(group))) {
            repeat(nowUs, group, entry.joins());
          }
        });
    yieldToDevice(nowUs);
  }

  private void repeat(long nowUs, String group, boolean joins) {
    try {
      if (joins) {
        host.switchboard().stayIn(nowUs, group);
      } else {
        var _ = host.switchboard().protocol().resign(nowUs, group);
      }
    } catch (IllegalArgumentException notNow) {
      // It is no longer granted, which its answer says, or it is tried again at the next turn.
    }
  }

  /** Takes the groups that the settings now name, and returns those to stay in. */
  List<String> groupsGiven(List<String> settings) {
    named = settings;
    inForce = inForce.under(named);
    return staying();
  }

  /**
   * Lets each entry lapse that has been undone here, so that no later start repeats it. One that
   * only an old state directory has undone is repeated: a later word here would have made it lapse.
   */
  void yieldToDevice(long nowUs) {
    inForce =
        inForce.lapsing((group, entry) ->
            !entry.lapsed() && isUndone(group, entry.joins()) && !isOverruled(nowUs, group));
    inForce
        .byGroup()
        .forEach((group, entry) -> {
          if (!entry.lapsed() && isUndone(group, entry.joins())) {
            repeat(nowUs, group, entry.joins());
          }
        });
  }

  /** The register has given way to what may be an earlier word, and not to one given here (G8). */
  private boolean isOverruled(long nowUs, String group) {
    return host.switchboard().protocol().status(nowUs, false, false).overruled().contains(group);
  }

  private boolean isUndone(String group, boolean joins) {
    Protocol protocol = host.switchboard().protocol();
    return joins ? protocol.hasLeft(group) : protocol.belongs(group);
  }

  private List<String> staying() {
    return inForce.over(named).stream()
        .filter(group -> named.contains(group) || isGranted(group))
        .toList();
  }

  /** Whether it has saved something since this was last asked. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  void obey(long nowUs, Visit visit) {
    obstacles.clear();
    hindered = false;
    // A credential has no group, so it comes first. Then come the joins, so no device is stranded.
    List<Given> all = fromCoordinators(visit).toList();
    all.stream()
        .filter(given -> given.instruction().group().isEmpty() || isLatest(given, all))
        .sorted(
            Comparator.comparing((Given it) -> !it.instruction().group().isEmpty())
                .thenComparing(it -> it.instruction().wish() instanceof Instruction.Leave))
        .forEach(given -> attempt(nowUs, visit, given));
    hinderedSinceUs = hindered ? Math.min(hinderedSinceUs, nowUs) : NEVER;
  }

  private Stream<Given> fromCoordinators(Visit visit) {
    return visit
        .board
        .instructionsFor(host.identity().name())
        .filter(this::isFromCoordinator)
        .filter(given -> !mayBeVoid(given, visit));
  }

  /** The store drops what a revocation voids, but only while its disk works. */
  private boolean mayBeVoid(Given given, Visit visit) {
    Map<String, Integer> upTo = host.switchboard().protocol().bulk().revoked();
    Revoked revoked = Revoked.of(upTo, given.instruction().coordinator());
    return revoked.coversAll() || (visit.mayBeStale() && !revoked.equals(Revoked.NOT));
  }

  private boolean isFromCoordinator(Given given) {
    return coordinators.contains(given.instruction().coordinator());
  }

  private static boolean isLatest(Given given, List<Given> all) {
    return overtakerAmong(all, given).isEmpty();
  }

  private static Optional<Given> overtakerAmong(List<Given> all, Given given) {
    return all.stream()
        .filter(other -> other.instruction().group().equals(given.instruction().group()))
        .max(Comparator.comparing(Given::rank))
        .filter(latest -> latest.rank().isAfter(given.rank()));
  }

  private void attempt(long nowUs, Visit visit, Given given) {
    Instruction instruction = given.instruction();
    String group = instruction.group();
    if (inForce.byGroup().get(group) instanceof Assignments.Entry entry
        && !given.rank().isAfter(entry.rank())) {
      return;
    }
    try {
      if (group.startsWith(FleetList.PREFIX)) {
        throw new IllegalArgumentException("only its settings choose its fleet group");
      }
      switch (instruction.wish()) {
        case Instruction.Widen sent -> widen(nowUs, sent);
        case Instruction.Join _ -> {
          requireGranted(group, "it is not granted ");
          join(nowUs, group);
          note(given, true);
        }
        case Instruction.Leave(List<String> instead) -> {
          instead.forEach(other -> requireGranted(other, "it stays until it is granted "));
          leave(nowUs, visit, group);
          note(given, false);
        }
      }
    } catch (IllegalArgumentException refusal) {
      obstacles.put(instruction.key(), String.valueOf(refusal.getMessage()));
    }
  }

  private void widen(long nowUs, Instruction.Widen sent) {
    Credential offered =
        Assignments.check(sent.credential(), host.identity().authority())
            .orElseThrow(() ->
                new IllegalArgumentException("that credential is damaged, or another authority's"));
    if (hasTaken(offered)) {
      return;
    } else if (inForce
        .credential()
        .filter(it -> it.isLaterOfSameDevice(offered) && !it.grantsAllOf(offered))
        .isPresent()) {
      throw new IllegalArgumentException("it has been sent a later credential, which grants less");
    }
    byte[] pass = Base64.getDecoder().decode(sent.pass());
    var _ = host.identity().restartedWith(offered, pass);
    // An outdated pass must not replace the saved one, without which no start takes the credential.
    inForce = inForce.with(offered, host.identity().opens(pass, offered) ? sent.pass() : "");
    if (!offered.widens(host.identity().latest())) {
      // Its links and views name the credential in use, which a revocation could void alone (G11).
      throw new IllegalArgumentException(
          "it takes that credential only at a restart of its node"
              + (unsaved.isEmpty() ? "" : ", and cannot save it: " + unsaved));
    }
    host.widen(nowUs, offered);
  }

  private void leave(long nowUs, Visit visit, String group) {
    visit.ask(nowUs, new Request.Resign(group, null));
    if (host.switchboard().protocol().belongs(group)
        || (!canSignIn(group) && visit.board.showsJoinOf(host.identity().name(), group))) {
      throw new IllegalArgumentException("it has no credential left with which to leave " + group);
    }
  }

  private boolean canSignIn(String group) {
    return host.identity().in(group).credential().grants(group);
  }

  private void join(long nowUs, String group) {
    try {
      host.switchboard().stayIn(nowUs, group);
    } catch (IllegalArgumentException notNow) {
      hindered = true;
      throw notNow;
    }
  }

  private void note(Given given, boolean joins) {
    Instruction it = given.instruction();
    boolean isNamed = named.contains(it.group());
    inForce =
        inForce.with(
            it.group(),
            new Assignments.Entry(
                joins, given.stamp(), it.timeUs(), it.coordinator(), isNamed, false));
    host.log(
        "assigned %s=%s by=%s".formatted(joins ? "join" : "leave", it.group(), it.coordinator()));
  }

  private void requireGranted(String group, String otherwise) {
    if (!isGranted(group)) {
      throw new IllegalArgumentException(otherwise + group);
    }
  }

  private boolean isGranted(String group) {
    return host.identity().latest().grants(group);
  }

  /** Has what is in force saved, and returns when to be called again. */
  long save(long nowUs) {
    if (!saving && !inForce.equals(saved) && nowUs >= saveUs) {
      Assignments next = inForce;
      saving = true;
      host.save(
          next,
          failure -> {
            saving = false;
            unsaved = failure;
            if (failure.isEmpty()) {
              saved = next;
              hasNews = true;
              host.noteNamed(staying());
            } else {
              saveUs = nowUs + PATIENCE_US;
            }
            host.wake();
          });
    }
    long retryUs = hindered ? nowUs + RETRY_US : NEVER;
    return saveUs > nowUs ? Math.min(saveUs, retryUs) : retryUs;
  }

  /** Puts each answer that the board lacks, or has otherwise. It must follow {@link #obey}. */
  void answer(long nowUs, Visit visit) {
    if ((!inForce.equals(saved) && unsaved.isEmpty())
        || (hindered && nowUs - hinderedSinceUs < PATIENCE_US)) {
      return;
    }
    List<Given> own = fromCoordinators(visit).toList();
    Stream<Given> strangers =
        visit
            .board
            .instructionsFor(host.identity().name())
            .filter(given -> !isFromCoordinator(given))
            .limit(MOST_STRANGERS_ANSWERED);
    for (Given given : Stream.concat(own.stream(), strangers).toList()) {
      Answer answer = answerTo(given, own);
      if (!visit.board.answerTo(given).equals(Optional.of(answer))) {
        visit.put(nowUs, Answer.keyFor(given.instruction()), answer.text(), Draft.FOR_EVER);
      }
    }
    inForce.byGroup().forEach((group, entry) -> vouch(nowUs, visit, group, entry));
  }

  private void vouch(long nowUs, Visit visit, String group, Assignments.Entry entry) {
    String me = host.identity().name();
    Given given =
        Obeyed.given(me, group, entry.joins(), entry.coordinator(), entry.stamp(), entry.timeUs());
    Obeyed obeyed = new Obeyed(given, answerToObeyed(given));
    if (!visit.board.at(obeyed.key()).map(Board.Post::text).equals(Optional.of(obeyed.text()))) {
      visit.put(nowUs, obeyed.key(), obeyed.text(), Draft.FOR_EVER);
    }
  }

  private Answer answerTo(Given given, List<Given> own) {
    Instruction it = given.instruction();
    String stamp = given.stamp();
    if (!isFromCoordinator(given) && !hasObeyed(given)) {
      return new Answer(
          stamp,
          Result.REFUSED,
          "its settings do not name " + it.coordinator() + " as a coordinator");
    } else if (obstacles.get(it.key()) instanceof String obstacle) {
      return new Answer(stamp, Result.REFUSED, obstacle);
    } else if (!it.group().isEmpty() && overtaker(given, own).orElse(null) instanceof String who) {
      return new Answer(stamp, Result.OVERTAKEN, "it has a later instruction from " + who);
    }
    return answerToObeyed(given);
  }

  private boolean hasObeyed(Given given) {
    return given.instruction().wish() instanceof Instruction.Widen sent
        ? Assignments.check(sent.credential(), host.identity().authority())
            .filter(this::hasTaken)
            .isPresent()
        : isIn(inForce, given);
  }

  /** Whether the node runs with that very credential, or has gone on to a later one. */
  private boolean hasTaken(Credential offered) {
    Credential held = host.identity().latest();
    boolean wasSent =
        inForce
            .credential()
            .filter(it -> it.grantsAllOf(offered) && !offered.isLaterOfSameDevice(it))
            .isPresent();
    return held.equals(offered)
        || (held.isLaterOfSameDevice(offered) && (wasSent || held.grantsAllOf(offered)));
  }

  private Answer answerToObeyed(Given given) {
    Instruction it = given.instruction();
    String stamp = given.stamp();
    if (laterWord(it).orElse(null) instanceof String word) {
      return new Answer(stamp, Result.OVERTAKEN, word);
    }
    boolean isSaved =
        it.group().isEmpty() ? saved.credential().equals(inForce.credential()) : isIn(saved, given);
    String caveat =
        it.group().isEmpty() || canSignIn(it.group())
            ? ""
            : "it has no credential for %s, and so belongs only if it has lost one"
                .formatted(it.group());
    return isSaved
        ? new Answer(stamp, Result.DONE, caveat)
        : new Answer(
            stamp, Result.REFUSED, "it has obeyed, but a restart may undo that: " + unsaved);
  }

  private static boolean isIn(Assignments assignments, Given given) {
    return assignments.byGroup().get(given.instruction().group()) instanceof Assignments.Entry entry
        && entry.stamp().equals(given.stamp());
  }

  /** Why the device is no longer as an instruction that it has obeyed would have it, if so. */
  private Optional<String> laterWord(Instruction obeyed) {
    String group = obeyed.group();
    boolean joins = obeyed.wish() instanceof Instruction.Join;
    if (group.isEmpty()) {
      return Optional.empty();
    } else if (isUndone(group, joins)) {
      return Optional.of(
          "it has since %s %s at the device".formatted(joins ? "left" : "joined", group));
    } else if (joins && !staying().contains(group)) {
      return Optional.of(
          isGranted(group)
              ? "its settings now decide, and do not name " + group
              : "it is no longer granted " + group);
    }
    return Optional.empty();
  }

  /** The store may lack an instruction that this device has obeyed, as after a revocation. */
  private Optional<String> overtaker(Given given, List<Given> own) {
    return overtakerAmong(own, given)
        .map(later -> later.instruction().coordinator())
        .or(() ->
            Optional.ofNullable(inForce.byGroup().get(given.instruction().group()))
                .filter(entry -> entry.rank().isAfter(given.rank()))
                .map(Assignments.Entry::coordinator));
  }
}
