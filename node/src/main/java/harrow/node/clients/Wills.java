package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.store.Claimed;
import harrow.store.Claims;
import harrow.store.LiveRecord;
import harrow.store.Stamp;
import harrow.store.Will;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's claims, from their making until they pass to its {@link Endings} (X9). */
final class Wills {
  private static final long LOOK_US = 200 * MS;

  /** The memory that a claim takes besides its will. */
  private static final int CLAIM_BYTES = 256;

  private record Name(Session owner, String name) {}

  final NewClaims newClaims = new NewClaims();

  private final StoreDesk desk;
  private final String group;
  private final WillSender sender;
  private final Endings endings;

  /** A name has several, oldest first, while the disk has yet to take or refuse the later ones. */
  private final Map<String, List<Claim>> byName = new LinkedHashMap<>();

  /** The latest request of each name that still waits in the {@link StoreQueue}. */
  private final Map<Name, StoreRequest.Claim> queued = new HashMap<>();

  private final Set<Session> owners = new LinkedHashSet<>();
  private List<Long> inherited = List.of();
  private long lookUs = NEVER;
  private long renewUs = NEVER;
  private int wills;

  Wills(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
    sender = new WillSender(desk, group);
    endings = new Endings(desk, group, sender);
  }

  /** The id of the claim of that name, if it is that client's, or else 0. */
  long idOf(Session owner, String name) {
    return find(owner, name) instanceof Claim claim ? claim.id : 0;
  }

  /** The will that a release would fire, if its client asked for that now. */
  @Nullable Will firedBy(Session owner, StoreRequest.Release release) {
    if (!release.fire()) {
      return null;
    } else if (queued.get(new Name(owner, release.name())) instanceof StoreRequest.Claim request) {
      return request.will();
    }
    return find(owner, release.name()) instanceof Claim claim ? claim.will : null;
  }

  void onQueued(Session owner, StoreRequest.Claim request) {
    queued.put(new Name(owner, request.name()), request);
  }

  void onDequeued(Session owner, StoreRequest.Claim request) {
    queued.remove(new Name(owner, request.name()), request);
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
    endings.write(
        claims -> claims.claim(claim.id, request.name(), will),
        result -> {
          Store.Answer<Stamp> answer =
              request.evenUnsaved() && result.value() != null
                  ? new Store.Answer<>(result.value(), null, false)
                  : result;
          if (answer.reason() != null || claim.withdrawn) {
            end(claim, false);
            // It may have been ended before this answer, with its will.
            if (endings.of(claim.id) instanceof Ending ending) {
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
  void release(Turn turn, StoreRequest.Release request, Consumer<Store.Answer<Stamp>> done) {
    if (!(find(turn.owner, request.name()) instanceof Claim claim)) {
      done.accept(new Store.Answer<>(null, "this client holds no claim of that name", true));
      return;
    }
    boolean fire = request.fire();
    Consumer<Claims> restore = claim.restoring();
    endings.write(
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
          turn.answerRelease = () -> done.accept(given);
          if (!turn.awaitsWill) {
            turn.answerRelease.run();
          }
        });
    end(claim, fire);
    if (!sender.isBarred() && endings.of(claim.id) instanceof Ending ending && ending.fire) {
      // Answers come in order, so that of the firing is the next.
      turn.awaitsWill = true;
      ending.turn = turn;
      turn.onGivenUp = () -> endings.fireIfDiskHangs(ending);
    }
  }

  /** A disk that hangs will not see it in time. */
  void onLive(LiveRecord record) {
    endings.ready().onRecord(record.record().content());
  }

  void onClaimed(Claimed.Name claimed) {
    endings.ready().onClaim(claimed.name(), claimed.claimedUs());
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
    if (earlier.remove(Claims.UNHEARD)) {
      sender.linger();
    }
    earlier.removeIf(id -> endings.of(id) != null);
    held().forEach(claim -> earlier.remove(claim.id));
    inherited = List.copyOf(earlier);
    sender.awaitCompany();
    lookUs = inherited.isEmpty() ? NEVER : desk.nowUs();
  }

  /** Does nothing if it has ended already. */
  private void end(Claim claim, boolean fire) {
    if (byName.get(claim.name) instanceof List<Claim> ofName && ofName.remove(claim)) {
      byName.remove(claim.name, List.of());
      newClaims.remove(claim);
      wills -= claim.will != null ? 1 : 0;
      endings.attempt(
          new Ending(claim.id, claim.bytes, fire && claim.will != null, claim.restoring()));
    }
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowUs) {
    endings.advance(nowUs);
    if (nowUs >= lookUs && !sender.isBarred()) {
      fireInheritedOnceInStep(sender.awaitsCompany());
    }
    if (nowUs >= renewUs) {
      renewUs = byName.isEmpty() ? NEVER : nowUs + Claims.RENEWAL_US;
      held().forEach(claim -> desk.jobs.tell(group, replica -> replica.claims().renew(claim.id)));
    }
    long nextUs = sender.advance(nowUs, wills > 0 || !inherited.isEmpty(), !endings.isEmpty());
    return Math.min(
        Math.min(nextUs, sender.isBarred() ? NEVER : lookUs), Math.min(renewUs, endings.dueUs()));
  }

  private void fireInheritedOnceInStep(boolean needsCompany) {
    lookUs = NEVER;
    desk.store.read(
        replicas -> replicas.of(group).mayFireInherited(needsCompany),
        answer -> {
          if (Objects.equals(answer.value(), true) && !sender.isBarred()) {
            inherited.forEach(
                id -> endings.attempt(new Ending(id, 0, true, claims -> claims.presumeEnded(id))));
            inherited = List.of();
          } else {
            lookUs = desk.nowUs() + LOOK_US;
          }
          desk.wake();
        });
  }

  /** Whether every claim that has ended is off the disk. */
  boolean isSettled() {
    return endings.isEmpty();
  }

  boolean isIdle() {
    return byName.isEmpty() && endings.isEmpty() && inherited.isEmpty() && sender.isIdle();
  }
}
