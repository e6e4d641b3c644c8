package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.node.clients.Ending.Release;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.Claimed;
import harrow.store.Claims;
import harrow.store.LiveRecord;
import harrow.store.ReadyWills;
import harrow.store.Replica;
import harrow.store.Stamp;
import harrow.store.Will;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group's claims, from their making until their wills are discarded or confirmed (X9). It is a
 * client of the node itself, so that the node stays in the group while it has a will to send.
 */
final class Wills implements Outlet {
  private static final long RETRY_US = SECOND;

  /** A will keeps its place however long the line is, and is retracted if it becomes void. */
  private static final long HOLD_MS = Integer.MAX_VALUE;

  /** A restarted node that knows of no other device still waits as long as a heal may take. */
  private static final long AWAIT_COMPANY_US = 10 * SECOND;

  private static final long LOOK_US = 200 * MS;

  /**
   * After a will that was put alone, the node stays until others have had this long to fetch it.
   */
  private static final long LINGER_US = 60 * SECOND;

  /** The memory that a claim takes besides its will. */
  private static final int CLAIM_BYTES = 256;

  final NewClaims newClaims = new NewClaims();

  private final StoreDesk desk;
  private final String group;

  /** A name has several, oldest first, while the disk has yet to take or refuse the later ones. */
  private final Map<String, List<Claim>> byName = new LinkedHashMap<>();

  private final Set<Session> owners = new LinkedHashSet<>();
  private final Map<Long, Ending> endings = new HashMap<>();
  private final Queue<Ending> retries = new ArrayDeque<>();
  private final Queue<Notice.Outcome> outcomes = new ArrayDeque<>();

  /** The store's thread sets it. */
  private volatile ReadyWills ready = new ReadyWills();

  private long reviewUs = NEVER;
  private List<Long> inherited = List.of();
  private long aloneUntilUs;
  private long lookUs = NEVER;
  private long renewUs = NEVER;
  private long rejoinUs = NEVER;
  private long lingerUntilUs;
  private int wills;
  private @Nullable Session session;
  private boolean hasCompany;
  private boolean barred;
  private boolean joined;

  Wills(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  /** The id of the claim of that name, if it is that client's, or else 0. */
  long idOf(Session owner, String name) {
    return find(owner, name) instanceof Claim claim ? claim.id : 0;
  }

  @Nullable Priority priorityOf(Session owner, String name) {
    return find(owner, name) instanceof Claim claim && claim.will instanceof Will will
        ? will.priority()
        : null;
  }

  private @Nullable Claim find(Session owner, String name) {
    return byName.getOrDefault(name, List.of()).reversed().stream()
        .filter(claim -> claim.owner.equals(owner))
        .findFirst()
        .orElse(null);
  }

  void claim(Session owner, StoreRequest.Claim request, Consumer<Store.Answer<Stamp>> done) {
    Will will = request.will();
    int bytes =
        CLAIM_BYTES
            + request.name().length()
            + (will == null
                ? 0
                : will.draft().key().length() + will.draft().payload().bytes().length);
    if (!desk.claims.reserve(bytes)) {
      done.accept(new Store.Answer<>(null, "this node holds too many claims and wills", true));
      return;
    }
    List<Claim> ofName = byName.computeIfAbsent(request.name(), _ -> new ArrayList<>(1));
    Claim claim = new Claim(desk.drawId(), owner, request, bytes);
    ofName.add(claim);
    owners.add(owner);
    wills += will != null ? 1 : 0;
    renewUs = Math.min(renewUs, desk.nowUs() + Claims.RENEWAL_US);
    write(
        claims -> claims.claim(claim.id, request.name(), will),
        result -> {
          Store.Answer<Stamp> answer =
              request.evenUnsaved() && result.value() != null
                  ? new Store.Answer<>(result.value(), null, false)
                  : result;
          if (answer.reason() != null || claim.withdrawn) {
            end(claim, false);
            if (endings.get(claim.id)
                instanceof
                Ending ending) { // It may have been ended before this answer, with its will.
              ending.fire = false;
            }
            if ((answer.inDoubt() || answer.reason() == null)
                && answer.value() instanceof Stamp stamp) {
              ofName.forEach(earlier -> earlier.outlast(stamp));
              restore(ofName);
            }
          } else {
            // Answers come in order, so those with stamps are the earlier ones.
            List.copyOf(ofName).stream()
                .filter(each -> each.stamp != null)
                .forEach(earlier -> end(earlier, false));
            claim.stamp = answer.value();
            if (ofName.contains(claim)) {
              newClaims.add(claim);
            }
          }
          done.accept(answer);
        });
  }

  /** Its client was not told that it is stored, so any earlier claim of its name stands. */
  void withdraw(Session owner, String name) {
    if (find(owner, name) instanceof Claim claim) {
      claim.withdrawn = true;
      end(claim, false);
    }
  }

  /** A release holds whatever the disk says, or a will that its client has withdrawn would fire. */
  void release(Session owner, StoreRequest.Release request, Consumer<Store.Answer<Stamp>> done) {
    if (!(find(owner, request.name()) instanceof Claim claim)) {
      done.accept(new Store.Answer<>(null, "this client holds no claim of that name", true));
      return;
    }
    boolean fire = request.fire();
    Consumer<Claims> restore = claim.restoring();
    Release release = new Release(owner);
    write(
        claims -> {
          restore.accept(claims);
          Stamp stamp = claims.stampOf(claim.id);
          if (!fire) {
            claims.discard(claim.id);
          }
          return stamp;
        },
        answer -> {
          Store.Answer<Stamp> given =
              answer.reason() == null || answer.refused()
                  ? answer
                  : new Store.Answer<>(answer.value(), answer.reason(), false, true);
          release.answer = () -> done.accept(given);
          if (!release.awaitsWill) {
            release.answer.run();
          }
        });
    end(claim, fire);
    if (!barred && endings.get(claim.id) instanceof Ending ending && ending.fire) {
      // Answers come in order, so that of the firing is the next.
      release.awaitsWill = true;
      ending.release = release;
    }
  }

  /** A disk that hangs will not see it in time. */
  void onLive(LiveRecord record) {
    ready.onRecord(record.record().content());
  }

  void onClaimed(Claimed.Name claimed) {
    ready.onClaim(claimed.name(), claimed.claimedUs());
  }

  /** Fires the wills of the clients that are gone. */
  void endClaimsOf(Predicate<Session> gone) {
    if (owners.removeIf(gone)) {
      held().stream().filter(each -> !owners.contains(each.owner)).forEach(each -> end(each, true));
    }
  }

  /** The store has failed or recovered, and may now be another file, which lacks the claims. */
  void restore() {
    restore(held());
  }

  private void restore(List<Claim> claims) {
    claims.stream()
        .map(Claim::restoring)
        .forEach(restore -> desk.jobs.tell(group, replica -> restore.accept(replica.claims())));
  }

  private List<Claim> held() {
    return byName.values().stream().flatMap(List::stream).toList();
  }

  /** Takes over the claims that an earlier run left on the disk. */
  void inherit(List<Long> ids) {
    Set<Long> earlier = new LinkedHashSet<>(ids);
    lingerUntilUs = earlier.remove(Claims.UNHEARD) ? NEVER : lingerUntilUs;
    earlier.removeAll(endings.keySet());
    held().forEach(claim -> earlier.remove(claim.id));
    inherited = List.copyOf(earlier);
    aloneUntilUs = desk.nowUs() + AWAIT_COMPANY_US;
    lookUs = inherited.isEmpty() ? NEVER : desk.nowUs();
  }

  /** Does nothing if it has ended already. */
  private void end(Claim claim, boolean fire) {
    if (byName.get(claim.name) instanceof List<Claim> ofName && ofName.remove(claim)) {
      byName.remove(claim.name, List.of());
      newClaims.remove(claim);
      wills -= claim.will != null ? 1 : 0;
      attempt(new Ending(claim.id, claim.bytes, fire && claim.will != null, claim.restoring()));
    }
  }

  private void attempt(Ending ending) {
    endings.put(ending.id, ending);
    if (ending.fire && barred) {
      retry(ending);
      return;
    }
    if (ending.fire) {
      long firedUs = ending.firedUs;
      ending.atDisk = true;
      reviewSoon();
      write(
          claims -> {
            ending.restore.accept(claims);
            return claims.fire(ending.id, firedUs);
          },
          answer -> {
            onFired(ending, answer);
            if (ending.release instanceof Release release) {
              ending.release = null;
              release.answer.run();
            }
          });
      fireIfDiskHangs(ending);
      return;
    }
    write(
        claims -> {
          claims.discard(ending.id);
          return true;
        },
        answer -> {
          if (answer.reason() != null && !answer.refused()) {
            retry(ending);
          } else {
            endings.remove(ending.id);
            desk.claims.release(ending.bytes);
          }
        });
  }

  /**
   * A will that a full disk could not take is sent all the same, and the other members store it.
   */
  private void onFired(Ending ending, Store.Answer<Optional<Claims.Firing>> answer) {
    ending.atDisk = false;
    if (ending.fire && answer.value() != null && answer.value().isPresent()) {
      Claims.Firing firing = answer.value().get();
      ending.firedUs = firing.timeUs();
      ending.keyed = firing.payload().stored();
      ending.stored = !ending.keyed || answer.reason() == null;
      if (ending.confirmed || ending.isOut) {
        desk.jobs.tell(group, Replica::announce);
      }
      if (ending.confirmed) {
        onConfirmed(ending);
      } else if (!ending.isOut) {
        send(ending, firing, ending.keyed);
      }
    } else if (answer.reason() == null || answer.refused()) {
      ending.fire = false;
      if (!ending.isOut) {
        attempt(ending);
      }
    } else if (!ending.isOut) {
      retry(ending);
    }
  }

  /** Looks at the wills that wait for the disk or for their turn. */
  private void review() {
    reviewUs = NEVER;
    for (Ending ending : List.copyOf(endings.values())) {
      if (ending.send instanceof Send held
          && (!ending.fire || ready.isVoid(ending.id) || isHurried(ending, held.priority()))) {
        desk.retract(group, held.token());
      } else {
        fireIfDiskHangs(ending);
      }
      if (ending.isOut || ending.atDisk) {
        reviewSoon();
      }
    }
  }

  private void reviewSoon() {
    reviewUs = Math.min(reviewUs, desk.nowUs() + RETRY_US);
  }

  private void fireIfDiskHangs(Ending ending) {
    if (ending.fire
        && ending.atDisk
        && !ending.isOut
        && !ending.confirmed
        && !barred
        && desk.isDiskOverdue()
        && ready.fire(ending.id).orElse(null) instanceof Claims.Firing firing) {
      ending.keyed = firing.payload().stored();
      send(ending, firing, false);
    }
  }

  /** A value has its stamp, so at a stop it may overtake a backlog without changing any result. */
  private boolean isHurried(Ending ending, Priority priority) {
    return desk.isStopping() && ending.keyed && priority != Priority.URGENT;
  }

  /**
   * @param hasAge whether its message says itself how long ago it was fired
   */
  private void send(Ending ending, Claims.Firing firing, boolean hasAge) {
    Priority priority = isHurried(ending, firing.priority()) ? Priority.URGENT : firing.priority();
    ending.firstSentUs = Math.min(ending.firstSentUs, desk.nowUs());
    long dateUs = hasAge ? desk.nowUs() : ending.firstSentUs;
    OptionalLong dateMs = firing.dated() ? OptionalLong.of(dateUs / MS) : OptionalLong.empty();
    String ref = Long.toString(ending.id);
    Session sender = join();
    var request = new Request.Send(group, ref, firing.payload(), HOLD_MS, 0, priority, "", dateMs);
    ending.isOut = true;
    reviewSoon();
    if (desk.switchboard.admit(sender, request) instanceof Send send) {
      ending.send = send;
      // It takes its turn among its client's sends, and its outcome still comes here.
      desk.dispatch(
          sender,
          group,
          ending.release instanceof Release release && desk.switchboard.holds(release.owner, group)
              ? send.inTurnOf(release.owner.id)
              : send);
    }
  }

  private void retry(Ending ending) {
    ending.retryUs = desk.nowUs() + RETRY_US;
    retries.add(ending);
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowUs) {
    while (outcomes.poll() instanceof Notice.Outcome outcome) {
      onOutcome(
          Objects.requireNonNull(endings.get(Long.parseLong(outcome.ref()))), outcome.result());
    }
    while (retries.peek() instanceof Ending first && first.retryUs <= nowUs) {
      attempt(retries.remove());
    }
    if (nowUs >= reviewUs) {
      review();
    }
    if (nowUs >= lookUs && !barred) {
      fireInheritedOnceInStep(nowUs < aloneUntilUs);
    }
    if (nowUs >= renewUs) {
      renewUs = byName.isEmpty() ? NEVER : nowUs + Claims.RENEWAL_US;
      held().forEach(claim -> desk.jobs.tell(group, replica -> replica.claims().renew(claim.id)));
    }
    if (lingerUntilUs == NEVER && hasCompany) {
      lingerUntilUs = nowUs + LINGER_US;
    } else if (lingerUntilUs != 0 && nowUs >= lingerUntilUs) {
      lingerUntilUs = 0;
      desk.jobs.tell(group, replica -> replica.claims().discard(Claims.UNHEARD));
    }
    if (nowUs >= rejoinUs) {
      rejoinUs = NEVER;
      joined = false;
    }
    if (wills > 0
        || (lingerUntilUs == NEVER && session == null)
        || !inherited.isEmpty()
        || (barred && !endings.isEmpty())) {
      join();
    } else if (session != null && endings.isEmpty() && nowUs >= lingerUntilUs) {
      desk.disconnect(session);
      session = null;
      joined = false;
      hasCompany = false;
      barred = false;
    }
    long nextUs =
        Math.min(
            Math.min(barred ? rejoinUs : lookUs, Math.min(renewUs, reviewUs)),
            lingerUntilUs > nowUs ? lingerUntilUs : NEVER);
    return retries.peek() instanceof Ending first ? Math.min(nextUs, first.retryUs) : nextUs;
  }

  private void onOutcome(Ending ending, Result result) {
    ending.isOut = false;
    ending.send = null;
    boolean confirmed = result instanceof Result.Stable || result instanceof Result.Partial;
    if (ending.atDisk) {
      // The store's answer takes it from here, or else the next review.
      ending.confirmed = confirmed;
    } else if (!ending.fire) {
      attempt(ending);
    } else if (confirmed) {
      onConfirmed(ending);
    } else {
      desk.jobs.tell(group, Replica::announce);
      retry(ending);
    }
  }

  private void onConfirmed(Ending ending) {
    // One that is stored late goes out by the exchange alone, as does one that nobody heard.
    if (ending.keyed && (!hasCompany || ending.confirmed)) {
      lingerUntilUs = NEVER;
      if (ending.stored) {
        desk.jobs.tell(group, Replica::onUnheardWill);
      }
    }
    ending.confirmed = true;
    if (ending.stored) {
      ending.fire = false;
      attempt(ending);
    } else {
      retry(ending);
    }
  }

  private void fireInheritedOnceInStep(boolean needsCompany) {
    lookUs = NEVER;
    desk.store.read(
        replicas -> replicas.of(group).mayFireInherited(needsCompany),
        answer -> {
          if (Objects.equals(answer.value(), true) && !barred) {
            inherited.forEach(
                id -> attempt(new Ending(id, 0, true, claims -> claims.presumeEnded(id))));
            inherited = List.of();
          } else {
            lookUs = desk.nowUs() + LOOK_US;
          }
          desk.wake();
        });
  }

  private Session join() {
    if (session == null) {
      session = desk.switchboard.connect(this);
    }
    if (!joined) {
      joined = true;
      desk.ask(session, new Request.Join(group, Optional.empty(), true));
    }
    return session;
  }

  private <T> void write(Function<Claims, T> work, Consumer<Store.Answer<T>> done) {
    desk.jobs.write(
        group,
        replica -> {
          ready = replica.claims().ready();
          return work.apply(replica.claims());
        },
        done);
  }

  /** Whether every claim that has ended is off the disk. */
  boolean isSettled() {
    return endings.isEmpty();
  }

  boolean isIdle() {
    return byName.isEmpty() && endings.isEmpty() && inherited.isEmpty() && session == null;
  }

  @Override
  public void tell(Notice notice) {
    switch (notice) {
      case Notice.Outcome outcome -> outcomes.add(outcome);
      case Notice.View view -> {
        hasCompany = view.view().members().size() > 1;
        aloneUntilUs = barred ? desk.nowUs() + AWAIT_COMPANY_US : aloneUntilUs;
        barred = false;
      }
      // A resignation puts every client out, so the wills that it fires need a new visit.
      case Notice.Left _ -> joined = false;
      // The node may yet get its grant back, or room for another group.
      case Notice.Rejected _ -> {
        barred = !desk.isStopping();
        rejoinUs = barred ? desk.nowUs() + RETRY_US : NEVER;
      }
      default -> {
        return;
      }
    }
    desk.wake();
  }

  @Override
  public long backlogBytes() {
    return 0;
  }
}
