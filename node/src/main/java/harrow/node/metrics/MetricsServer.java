package harrow.node.metrics;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import harrow.node.clients.StoreUsage;
import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import harrow.protocol.api.Bottleneck;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status;
import io.prometheus.metrics.exporter.common.PrometheusScrapeHandler;
import io.prometheus.metrics.exporter.httpserver.DefaultHandler;
import io.prometheus.metrics.exporter.httpserver.HealthyHandler;
import io.prometheus.metrics.exporter.httpserver.HttpExchangeAdapter;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** Serves {@code /metrics}. Each scrape takes one reading, so nothing is paid between scrapes. */
public final class MetricsServer {
  /** A node's figures at one instant. */
  public record Reading(
      Status status, int clients, long packetsUnsent, long packetsUnread, List<StoreUsage> stores) {
    public Reading(Status status, int clients, long packetsUnsent) {
      this(status, clients, packetsUnsent, 0, List.of());
    }
  }

  private static final String MOST_CONNECTIONS = "32";
  private static final String PATIENCE_S = "30";

  /** As many as Prometheus's own server has. */
  private static final int THREADS = 10;

  private MetricsServer() {}

  public static Closeable start(Address address, Supplier<Reading> node) throws IOException {
    return serve(address, () -> metrics(node.get()));
  }

  /** Serves any other metrics within the same bounds. */
  public static Closeable serve(Address address, Supplier<List<MetricSnapshot>> source)
      throws IOException {
    // The JDK's server takes its bounds from nowhere else. Without them, whoever can reach the port
    // can use up the node's descriptors.
    System.setProperty("jdk.httpserver.maxConnections", MOST_CONNECTIONS);
    System.setProperty("sun.net.httpserver.maxReqTime", PATIENCE_S);
    System.setProperty("sun.net.httpserver.maxRspTime", PATIENCE_S);
    PrometheusRegistry registry = new PrometheusRegistry();
    registry.register((MultiCollector) () -> new MetricSnapshots(source.get()));
    // A server that fails to bind keeps descriptors and a thread, and this is tried again and
    // again.
    try (ServerSocketChannel trial = ServerSocketChannel.open()) {
      trial.bind(Addresses.toSocket(address));
    } catch (IOException | UnsupportedAddressTypeException e) {
      String why = e instanceof IOException ? e.getMessage() : "IPv6 is not available";
      throw new IOException("cannot serve metrics on " + address + ": " + why, e);
    }
    HttpServer server = HttpServer.create(Addresses.toSocket(address), 0);
    PrometheusScrapeHandler scrapes = new PrometheusScrapeHandler(registry);
    server.createContext("/", new DefaultHandler("/metrics"));
    server.createContext("/-/healthy", new HealthyHandler());
    server.createContext("/metrics", exchange -> scrapes.handleRequest(new Scrape(exchange)));
    ExecutorService threads =
        Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("metrics").daemon().factory());
    server.setExecutor(threads);
    // The server's own thread is a daemon only if it is started by one.
    CompletableFuture.runAsync(server::start, threads).join();
    AtomicBoolean open = new AtomicBoolean(true);
    return () -> {
      if (open.getAndSet(false)) {
        server.stop(0);
        threads.shutdown();
      }
    };
  }

  /**
   * The JDK's server frees a broken connection's place only if the failure reaches it. Prometheus's
   * adapter would print it instead, to a standard error that may be blocked.
   */
  private static final class Scrape extends HttpExchangeAdapter {
    Scrape(HttpExchange exchange) {
      super(exchange);
    }

    /** Offered Protocol Buffers, the library would choose them, though their writer is left out. */
    @Override
    public HttpRequest getRequest() {
      return new HttpRequest() {
        @Override
        public Enumeration<String> getHeaders(String name) {
          List<String> values = Collections.list(super.getHeaders(name));
          values.replaceAll(
              value -> value.replace("application/vnd.google.protobuf", "text/plain"));
          return Collections.enumeration(values);
        }
      };
    }

    @Override
    public void handleException(IOException broken) throws IOException {
      throw broken;
    }
  }

  private static List<MetricSnapshot> metrics(Reading reading) {
    Status status = reading.status();
    List<MetricSnapshot> all = new ArrayList<>();
    for (Counter counter : Counter.values()) {
      String name = lowerCase(counter);
      all.add(counter(name, counter.help(), status.counters().getOrDefault(name, 0L)));
    }
    all.add(
        counter("packets_unsent", "Datagrams that the kernel refused.", reading.packetsUnsent()));
    all.add(
        counter(
            "packets_unread", "Datagrams that found the socket full.", reading.packetsUnread()));
    all.add(single("clients", "Clients connected.", reading.clients()));
    all.add(single("revoked", "Devices known to be revoked.", status.revoked().size()));
    all.add(peers(status));
    all.add(peersByPacketSize(status));
    all.addAll(site(status.site()));
    all.add(heldBecause(status));
    all.add(bottlenecks(status));
    all.add(byGroup(status, "members", "Members of the view.", group -> group.members().size()));
    all.add(
        byGroup(status, "missing", "Members lost impolitely.", group -> group.missing().size()));
    all.add(byGroup(status, "held_sends", "Sends being held.", Status.Group::heldSends));
    all.add(
        byGroup(
            status,
            "unlisted",
            "Devices that keep taking part without coming into a view.",
            group -> group.unlisted().size()));
    all.add(
        byGroup(
            status,
            "open",
            "1 unless sends are held.",
            group -> group.phase().equals("open") ? 1 : 0));
    all.addAll(stores(reading.stores()));
    return all;
  }

  private static List<MetricSnapshot> stores(List<StoreUsage> stores) {
    return List.of(
        byStore(stores, "kept_messages", "Kept messages on this disk.", StoreUsage::keptMessages),
        byStore(
            stores,
            "kept_bytes",
            "The size of the kept messages and files.",
            StoreUsage::keptBytes),
        byStore(
            stores, "value_bytes", "The size of the values and claims.", StoreUsage::valueBytes),
        byStore(
            stores,
            "sole_holder",
            "1 while a kept message of this node's own may be on no other disk.",
            store -> store.soleHolder() ? 1 : 0),
        byStore(
            stores,
            "failing",
            "1 while the disk is full, damaged or hung.",
            store -> store.failure().isEmpty() ? 0 : 1));
  }

  private static MetricSnapshot byStore(
      List<StoreUsage> stores, String name, String help, ToLongFunction<StoreUsage> value) {
    GaugeSnapshot.Builder gauge = gauge("store_" + name, help);
    stores.forEach(store ->
        gauge.dataPoint(point(Labels.of("group", store.group()), value.applyAsLong(store))));
    return gauge.build();
  }

  private static MetricSnapshot counter(String name, String help, long total) {
    return CounterSnapshot.builder()
        .name("harrow_" + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value((double) total).build())
        .build();
  }

  private static MetricSnapshot single(String name, String help, long value) {
    return gauge(name, help).dataPoint(point(Labels.EMPTY, value)).build();
  }

  private static MetricSnapshot peers(Status status) {
    GaugeSnapshot.Builder gauge = gauge("peers", "Peers, by what is known of the way to them.");
    for (Status.Reach reach : Status.Reach.values()) {
      long count = status.peers().stream().filter(peer -> peer.reach() == reach).count();
      gauge.dataPoint(point(Labels.of("reach", lowerCase(reach)), count));
    }
    return gauge.build();
  }

  private static MetricSnapshot peersByPacketSize(Status status) {
    GaugeSnapshot.Builder gauge =
        gauge("paths", "Peers, by the largest UDP payload that is known to reach them.");
    status.peers().stream()
        .filter(peer -> peer.packetBytes() > 0)
        .collect(groupingBy(peer -> Integer.toString(peer.packetBytes()), counting()))
        .forEach((bytes, count) -> gauge.dataPoint(point(Labels.of("packet_bytes", bytes), count)));
    return gauge.build();
  }

  private static List<MetricSnapshot> site(Status.Site site) {
    return List.of(
        gauge("site", "1, labelled with the site that this node was given or has found.")
            .dataPoint(point(Labels.of("site", site.name()), 1))
            .build(),
        single(
            "uplink_bytes_per_second",
            "What the site's uplink is thought to carry; a lower bound unless it is congested.",
            site.uplinkRate()),
        single(
            "uplink_congested",
            "1 while the node keeps to a rate because its uplink was lately congested.",
            site.congested() ? 1 : 0));
  }

  private static MetricSnapshot heldBecause(Status status) {
    GaugeSnapshot.Builder gauge =
        gauge("group_held_because", "1, labelled with what is holding a group's sends back.");
    for (Status.Group group : status.groups()) {
      if (!group.heldBecause().isEmpty()) {
        gauge.dataPoint(point(Labels.of("group", group.group(), "reason", group.heldBecause()), 1));
      }
    }
    return gauge.build();
  }

  private static MetricSnapshot bottlenecks(Status status) {
    GaugeSnapshot.Builder gauge =
        gauge("group_bottleneck", "1, labelled with what a group's late messages wait for.");
    for (Status.Group group : status.groups()) {
      if (group.bottleneck() instanceof Bottleneck(var cause, String node, String peer)) {
        Labels labels =
            Labels.of("group", group.group(), "cause", cause.word(), "node", node, "peer", peer);
        gauge.dataPoint(point(labels, 1));
      }
    }
    return gauge.build();
  }

  private static MetricSnapshot byGroup(
      Status status, String name, String help, ToIntFunction<Status.Group> value) {
    GaugeSnapshot.Builder gauge = gauge("group_" + name, help);
    for (Status.Group group : status.groups()) {
      gauge.dataPoint(point(Labels.of("group", group.group()), value.applyAsInt(group)));
    }
    return gauge.build();
  }

  private static GaugeSnapshot.Builder gauge(String name, String help) {
    return GaugeSnapshot.builder().name("harrow_" + name).help(help);
  }

  private static GaugeDataPointSnapshot point(Labels labels, long value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value((double) value).build();
  }

  private static String lowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
