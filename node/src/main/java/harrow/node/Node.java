package harrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.BundleFiles;
import harrow.crypto.CredentialException;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.Revocation;
import harrow.node.clients.Switchboard;
import harrow.node.drill.WarmUp;
import harrow.node.machine.Gauge;
import harrow.node.metrics.MetricsServer;
import harrow.node.settings.Settings;
import harrow.node.settings.Source;
import harrow.node.socket.ClientSocket;
import harrow.node.socket.Self;
import harrow.node.state.NamedGroups;
import harrow.node.state.StateDirectory;
import harrow.node.store.MachineTime;
import harrow.node.store.StoreDirectory;
import harrow.node.store.StoreThread;
import harrow.node.tcp.TcpPort;
import harrow.node.trouble.OptionalParts;
import harrow.node.trouble.Trouble;
import harrow.node.udp.Addresses;
import harrow.node.udp.Interfaces;
import harrow.node.udp.UdpPort;
import harrow.node.version.Build;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Puts a node together, runs it until the process is told to end, and takes it apart. */
public final class Node {
  /** As often as the interfaces are looked at. */
  private static final Duration RETRY = Duration.ofSeconds(2);

  private Node() {}

  /**
   * Runs a node on this thread.
   *
   * @param abandonsStore whether to set aside any store that it would not use, and go on
   * @throws IOException if it cannot start, with one line that says why
   * @throws IllegalStateException if an invariant broke, after which nothing more was sent
   */
  public static void run(Settings settings, Source source, boolean abandonsStore, Log log)
      throws IOException {
    try (Termination termination = Termination.install()) {
      Past past = new Past(settings);
      warmUp(past.hasRun());
      past.markRun();
      run(settings, source, abandonsStore, past, log, termination);
    }
  }

  private static void run(
      Settings settings,
      Source source,
      boolean abandonsStore,
      Past past,
      Log log,
      Termination termination)
      throws IOException {
    Clock clock = new Clock();
    CompletableFuture<Loop> running = new CompletableFuture<>();
    try (StateDirectory state =
            StateDirectory.open(settings.state(), log::warn)
                .withSpareIn(settings.spares().toArray(Path[]::new));
        Selector selector = Selector.open();
        StoreThread store =
            new StoreThread(
                settings.state(),
                settings.identity(),
                Node::storeTime,
                selector::wakeup,
                log::warn);
        Interfaces interfaces = new Interfaces(settings.listen());
        UdpPort udp =
            UdpPort.bind(settings.listen(), settings.zones(), interfaces, selector, log::warn);
        TcpPort tcp = new TcpPort(port -> running.join().drain(port));
        PeerNames names = new PeerNames(settings.peerNames(), settings.listen(), log::warn)) {
      StoreDirectory.admit(settings.state(), settings.identity(), abandonsStore, log::warn);
      List<Address> peers =
          Stream.concat(settings.peers().stream(), names.first().stream())
              .filter(peer -> isAnother(peer, settings))
              .toList();
      Switchboard switchboard =
          new Switchboard(
              listeners ->
                  engine(
                      settings,
                      new World(
                          udp,
                          tcp,
                          interfaces,
                          clock,
                          new Gauge(settings.identity().authority()),
                          state,
                          peers,
                          past.expectsOthers(),
                          listeners.andThen(log::record).andThen(past::hear),
                          listeners.hasRoom(),
                          log),
                      names.unresolved(),
                      clock),
              saved -> state.whenSaved(ok -> running.join().submit(_ -> saved.accept(ok))));
      switchboard.useStore(store, settings.identity().authority(), Entropy.system());
      if (past.mayHaveJoined()) {
        switchboard.onEarlierJoin();
      }
      switchboard.keepChats(settings.keptChats()::secondsFor);
      OwnCredential credential =
          new OwnCredential(
              settings, switchboard.protocol(), store, work -> running.join().submit(work), log);
      NamedGroups named =
          new NamedGroups(
              settings.state(), settings.spares(), settings.identity().name(), log::warn);
      FleetHost fleet =
          new FleetHost(
              settings,
              switchboard,
              credential,
              state,
              named,
              work -> running.join().submit(work),
              log);
      OwnSettings own =
          new OwnSettings(
              source,
              named,
              switchboard,
              credential,
              fleet,
              work -> running.join().submit(work),
              log);
      switchboard.reloadWith(own);
      own.start(clock.nowUs());
      OptionalParts parts = new OptionalParts(RETRY, log::warn, log::info);
      Supplier<List<Trouble>> troubles =
          () ->
              Stream.of(
                      Preflight.troubles(settings),
                      parts.troubles(),
                      own.troubles(),
                      udp.troubles())
                  .flatMap(List::stream)
                  .toList();
      try (ClientSocket clients =
          new ClientSocket(
              settings.socket(),
              selector,
              switchboard,
              self(settings, credential, past, clock, troubles),
              log::warn)) {
        Loop loop = new Loop(selector, udp, clients, switchboard, clock);
        running.complete(loop);
        fleet.begin(troubles);
        try (parts) {
          start(parts, settings, tcp, () -> read(loop, switchboard, clients, udp));
          termination.onSignal(() -> {
            loop.submit(clients::stop);
            state.hurry();
          });
          log.info(
              ("ready node=" + settings.identity().name())
                  + (" listen=" + settings.listen())
                  + (" socket=" + settings.socket())
                  + (" version=" + Build.VERSION));
          names.onLapse(former -> {
            if (!settings.peers().contains(former)) {
              loop.submit(_ -> switchboard.protocol().forget(former));
            }
          });
          names.follow(peer -> seek(loop, switchboard.protocol(), peer, settings));
          try {
            loop.run();
            store.finish(termination.timeLeft().minus(StateDirectory.CLOSING));
            if (!clients.hasStopped()) {
              log.info("stopping once clients have read the rest: clients=" + clients.clients());
              tcp.close();
              makeWay(udp, state, parts);
            }
            loop.finish(termination::prolong);
          } catch (RuntimeException e) {
            throw new IllegalStateException("an invariant broke, so this node stops", e);
          }
          if (clients.cutShort() > 0) {
            log.warn(
                "clients that had stopped reading lose what was queued for them: "
                    + clients.cutShort());
          }
        }
      }
      log.info("stopped");
      log.drain(termination.timeLeft());
      termination.succeed();
    }
  }

  private static Protocol engine(Settings settings, World world, int unresolved, Clock clock) {
    long nowUs = clock.nowUs();
    Memory loaded = world.state().load();
    List<Address> others =
        loaded.peers().stream().filter(peer -> isAnother(peer, settings)).toList();
    Memory memory = loaded.withPeers(others);
    if (!memory.peers().containsAll(world.seeds())) {
      world.remember(memory);
    }
    Engine.Settings own =
        new Engine.Settings(
            preloaded(settings, world.log()),
            settings.listen(),
            settings.site(),
            world.seeds(),
            settings.signedGroups(),
            unresolved,
            settings.uplink(),
            settings.relay(),
            settings.metered(),
            timeOf(clock).asBoot(),
            settings.showGrants());
    Engine engine = new Engine(own, memory, Entropy.system(), world, nowUs);
    Set<String> taken = Set.copyOf(engine.status(nowUs).revoked());
    long lost =
        memory.revocations().stream()
            .filter(statement -> !taken.contains(Revocation.nameIn(statement).orElse("")))
            .count();
    if (lost > 0) {
      world
          .log()
          .warn(
              "ignored "
                  + lost
                  + " revocations in the state directory that are damaged, or another authority's");
    }
    return engine;
  }

  private static void start(
      OptionalParts parts, Settings settings, TcpPort tcp, Supplier<MetricsServer.Reading> node) {
    // The port is bound already, and works from the moment that its address is there.
    parts.add(
        Trouble.Cause.LISTEN,
        false,
        () -> {
          Interfaces.require(settings.listen());
          return () -> {};
        });
    if (settings.relay()) {
      // Most devices need only UDP.
      settings
          .listen()
          .overTcp()
          .forEach(at -> parts.add(Trouble.Cause.LISTEN, false, () -> tcp.listen(at)));
    }
    settings
        .metrics()
        .ifPresent(at ->
            parts.add(
                Trouble.Cause.METRICS,
                Addresses.isName(at),
                () -> MetricsServer.start(Settings.local(at), node)));
  }

  /** A {@link Clock} serves one thread, so the store has its own. */
  private static MachineTime storeTime() {
    return timeOf(new Clock());
  }

  private static MachineTime timeOf(Clock clock) {
    return MachineTime.of(clock::nowUs, clock.startedMs() * 1000);
  }

  /** The node can do without the credentials of its peers, so a bad file does not stop it. */
  private static Identity preloaded(Settings settings, Log log) {
    Identity identity = settings.identity();
    try {
      return identity.withPeers(
          BundleFiles.load(
              settings.credentials().resolve(BundleFiles.PEERS), identity.authority()));
    } catch (CredentialException e) {
      log.warn(e.getMessage() + "; credentials will be fetched from peers instead");
      return identity;
    }
  }

  /** One list of peers may serve every machine. */
  private static boolean isAnother(Address peer, Settings settings) {
    return !Interfaces.leadsTo(peer, settings.listen());
  }

  private static boolean seek(Loop loop, Protocol protocol, List<Address> peer, Settings settings) {
    Address[] others = peer.stream().filter(at -> isAnother(at, settings)).toArray(Address[]::new);
    CompletableFuture<Boolean> reached = new CompletableFuture<>();
    loop.submit(nowUs -> reached.complete(protocol.seek(nowUs, others)));
    return reached.join();
  }

  /**
   * It comes before any join, since a cold member slows all its groups. The launcher asks for it.
   */
  private static void warmUp(boolean hasRun) {
    if (Boolean.getBoolean("harrow.drill")) {
      Log lost = new Log(new PrintStream(OutputStream.nullOutputStream(), true, UTF_8));
      WarmUp.run(hasRun, lost::record, System::nanoTime);
    }
  }

  /** One slow client must not keep the next node from starting. */
  private static void makeWay(UdpPort udp, StateDirectory state, Closeable parts)
      throws IOException {
    udp.close();
    state.release();
    // That can wait for a scrape, which waits for the loop.
    Thread.ofPlatform()
        .daemon()
        .start(
            new FutureTask<>(() -> {
              parts.close();
              return true;
            }));
  }

  private static MetricsServer.Reading read(
      Loop loop, Switchboard switchboard, ClientSocket clients, UdpPort udp) {
    CompletableFuture<MetricsServer.Reading> reading = new CompletableFuture<>();
    loop.submit(nowUs ->
        reading.complete(
            new MetricsServer.Reading(
                switchboard.withHeld(switchboard.protocol().status(nowUs)),
                clients.clients(),
                udp.unsent(),
                udp.unread(),
                switchboard.stores())));
    return reading.join();
  }

  private static Self self(
      Settings settings,
      OwnCredential credential,
      Past past,
      Clock clock,
      Supplier<List<Trouble>> troubles) {
    Identity identity = settings.identity();
    return new Self(
        identity.name(),
        settings.listen(),
        identity.authority().fingerprint(),
        credential::grants,
        clock.startedMs(),
        troubles,
        settings.fleet().list() instanceof Path list ? list.toAbsolutePath().toString() : "",
        past.expectsOthers());
  }
}
