package harrow.protocol;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Urgency;
import harrow.protocol.membership.Group;
import harrow.protocol.revocation.Briefing;
import harrow.protocol.revocation.RevocationExchange;
import harrow.protocol.service.Service;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hands each frame, and each change of a link, to the parts of the node that it concerns. */
final class Dispatcher implements Links.Listener {
  final Links links;
  final Groups groups;
  final RevocationExchange revocations;
  final Briefing briefing;

  private final Station station;
  private final List<Service> services = new ArrayList<>();
  private BiConsumer<Link, Reader> receiver = this::accept;

  /**
   * Makes the links, and the parts that every frame passes.
   *
   * @param given the peers whose revocations a starting node waits for (R6)
   * @param unresolved how many more it waits for, whose addresses are not known yet
   * @param onRevocation runs when the node has learned of a revocation, before it acts on that
   */
  Dispatcher(Station station, List<Address> given, int unresolved, Runnable onRevocation) {
    this.station = station;
    links = new Links(station, this);
    groups = new Groups(station, links, () -> services.forEach(Service::onGroupsChanged));
    Runnable enforce =
        () -> {
          onRevocation.run();
          enforceRevocations();
        };
    Predicate<String> isListed = name -> groups.all().stream().anyMatch(it -> it.lists(name));
    revocations = new RevocationExchange(station, links, isListed, enforce, this::dispatch);
    briefing = new Briefing(station, links, revocations, given, unresolved, groups::greetPeers);
  }

  /** Plugs a service in behind those that are there already, and returns it. */
  <S extends Service> S add(S service) {
    services.add(service);
    return service;
  }

  void pollServices() {
    revocations.poll();
    briefing.poll();
    services.forEach(Service::poll);
  }

  /** From now on arriving frames go there, and have no effect until they are accepted. */
  void intercept(BiConsumer<Link, Reader> interceptor) {
    receiver = interceptor;
  }

  @Override
  public void onFrame(Link link, Reader bytes) {
    receiver.accept(link, bytes);
  }

  @Override
  public void onUnreliable(Link link, Reader bytes) {
    Class<?> kind = Codec.kindOf(bytes.peekRest());
    // Only frames that prove themselves may come ahead of their sender's revocations (R1).
    if (kind == ReceiptFrame.SiteSums.class || kind == ReceiptFrame.EarlyTotals.class) {
      onFrame(link, bytes);
    } else {
      station.counters.count(Counter.UNKNOWN_SKIPPED);
    }
  }

  /** Acts on a frame, once the node has the revocations of the peer that sent it (R1). */
  void accept(Link link, Reader bytes) {
    if (!revocations.holdsBack(link, bytes)) {
      dispatch(link, bytes);
      briefing.onFrame(link);
    }
  }

  private void dispatch(Link link, Reader bytes) {
    try {
      Frame decoded = decode(bytes);
      if (decoded instanceof StreamFrame) {
        station.agenda.output();
      } else {
        station.agenda.soon();
      }
      switch (decoded) {
        case null -> {}
        case StreamFrame frame -> groups.onStreamFrame(link, frame);
        case Frame.ForGroup frame -> {
          MalformedException.require(link.mayJoin(frame.group()), "not granted");
          groups.onGroupFrame(link, frame);
        }
        case NodeFrame frame -> onNodeFrame(link, frame.asBetween(link));
        case Frame frame -> onNodeFrame(link, frame);
      }
    } catch (MalformedException e) {
      station.counters.count(Counter.FRAMES_REJECTED);
    }
  }

  /** As much of a frame as this build knows. A later one may add kinds, and append fields. */
  private @Nullable Frame decode(Reader bytes) {
    Frame frame = Codec.knows(bytes) ? Codec.decode(bytes) : null;
    if (bytes.remaining() > 0) {
      station.counters.count(Counter.UNKNOWN_SKIPPED);
    }
    return frame;
  }

  private void onNodeFrame(Link link, Frame frame) {
    if (!link.isDismissed()) {
      services.forEach(service -> service.onFrame(link, frame));
    }
    switch (frame) {
      case NodeFrame.Preamble preamble -> revocations.onPreamble(link, preamble);
      case NodeFrame.Compare compare -> revocations.onCompare(link, compare);
      case NodeFrame.Revoked revoked -> revocations.onRevoked(link, revoked);
      default -> {}
    }
  }

  /** R2: hangs up on the revoked, and ends the views that list them. */
  private void enforceRevocations() {
    links.expelRevoked();
    services.forEach(Service::onRevocation);
    groups.all().forEach(Group::onRevocation);
    station.agenda.urgent();
  }

  @Override
  public void onReset(Link link) {
    revocations.onReset(link);
    services.forEach(service -> service.onReset(link));
    groups.all().forEach(group -> group.onReset(link));
  }

  @Override
  public void onAnswer(Link link) {
    services.forEach(service -> service.onAnswer(link));
    groups.all().forEach(group -> group.onAnswer(link));
  }

  @Override
  public void onDistance(Link link) {
    services.forEach(service -> service.onDistance(link));
    station.agenda.soon();
  }

  @Override
  public void onMoved(Link link) {
    // In the lane of the first, which may still be queued with the old address.
    link.send(preamble(link), Urgency.ROUTINE);
    services.forEach(service -> service.onMoved(link));
  }

  @Override
  public void onDelay(Address dialled) {
    briefing.onDelay(dialled);
    services.forEach(service -> service.onDelay(dialled));
  }

  @Override
  public long heldBytes(Link link) {
    return revocations.heldBytes(link);
  }

  @Override
  public byte[] preamble(Link link) {
    return Codec.encode(revocations.preambleFor(link));
  }

  @Override
  public @Nullable String groupOf(byte[] frame) {
    return Codec.groupOf(frame);
  }
}
