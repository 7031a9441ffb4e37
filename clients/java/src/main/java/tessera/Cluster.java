package tessera;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tessera.Pace.MILLISECOND;
import static tessera.Pace.SECOND;

import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import tessera.Routing.LinkName;
import tessera.v1.AdminGrpc;
import tessera.v1.RoutingRequest;
import tessera.v1.RoutingResponse;

/**
 * Holds the links to the nodes, watches them, and follows the map. The calls, the links and their
 * sockets all belong to one thread, the event loop, so none of them has a lock.
 */
final class Cluster {
  static final Metadata.Key<String> NAME =
      Metadata.Key.of("tessera-cluster", Metadata.ASCII_STRING_MARSHALLER);

  private static final long REFRESH_PAUSE_MIN = 100 * MILLISECOND;
  private static final long REFRESH_PAUSE_MAX = SECOND;

  /**
   * A landmark is asked so often in a row, so that distance counts for more than the making of its
   * connection.
   */
  private static final int LANDMARK_CALLS = 3;

  private static final long LANDMARK_PATIENCE = SECOND;

  private static final int PAIRED_CALLS_MIN = 8;

  final EventLoop loop;
  final Dialer dialer;
  final Pace pace;
  private final List<String> seeds;
  private final long timeout;
  private final Set<Call<?>> calls = new HashSet<>();
  private final Set<CompletableFuture<?>> errands = ConcurrentHashMap.newKeySet();

  /** One that the map no longer names is closed once it owes nothing. */
  private final Map<LinkName, Link> links = new HashMap<>();

  private final Set<LinkName> named = new HashSet<>();
  private volatile Routing routing;
  private volatile String id;

  /** The one that was asked for, or else found to be the nearest. */
  private String region;

  private boolean isRefreshing;
  private boolean isWatching;
  private boolean isClosed;

  private Cluster(List<String> seeds, Options options, Dialer.Resolver resolver) {
    this.seeds = seeds;
    dialer = Dialer.start(options, resolver, "node");
    loop = dialer.loop();
    pace = new Pace(options.slow);
    timeout = options.timeout;
    id = options.cluster;
    region = options.region;
    routing = new Routing(RoutingResponse.getDefaultInstance(), region, seeds, this::linkTo);
  }

  static Cluster connect(List<String> seeds, Options options, Dialer.Resolver resolver) {
    Cluster cluster = new Cluster(seeds, options, resolver);
    try {
      RoutingResponse first = cluster.askForMap(null, 0).await();
      if (!Routing.isUsable(first)) {
        throw new NotAppliedException(Reason.STRANGE);
      }
      CompletableFuture.completedFuture(first)
          .thenComposeAsync(cluster::keepTo, cluster.loop)
          .join();
      return cluster;
    } catch (TesseraException e) {
      cluster.close();
      throw e;
    }
  }

  /** For any thread. */
  Routing routing() {
    return routing;
  }

  /** For any thread. */
  String id() {
    return id;
  }

  /** For any thread. Returns false if the event loop has ended. */
  boolean tryExecute(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** For any thread. Has {@link #close} wait for a brief call. The result never fails. */
  CompletableFuture<?> keepOpenFor(Call<?> call) {
    CompletableFuture<?> errand = call.result.exceptionally(failure -> null);
    errands.add(errand);
    return errand.thenRun(() -> errands.remove(errand));
  }

  /** For any thread. */
  void close() {
    if (!loop.inEventLoop()) {
      List.copyOf(errands).forEach(CompletableFuture::join);
    }
    tryExecute(
        () -> {
          isClosed = true;
          List.copyOf(calls).forEach(call -> call.giveUp(Reason.CLOSED));
          links.values().forEach(Link::hangUp);
          links.clear();
          loop.parent().shutdownGracefully();
        });
  }

  Future<?> after(long wait, Runnable task) {
    return loop.schedule(task, wait, NANOSECONDS);
  }

  /** Returns false if the client is closed. */
  boolean enter(Call<?> call) {
    return !isClosed && calls.add(call);
  }

  void leave(Call<?> call) {
    calls.remove(call);
  }

  /**
   * With fewer calls open, each keeps to its home: it needs no other connection, and a busy payer
   * keeps one coordinator.
   */
  boolean usesPairs() {
    return calls.size() >= PAIRED_CALLS_MIN;
  }

  Metadata headers() {
    Metadata headers = new Metadata();
    if (id != null) {
      headers.put(NAME, id);
    }
    return headers;
  }

  /** Has every link looked at after a tick. An idle client sleeps, since no link asks for this. */
  void watch() {
    if (!isWatching) {
      isWatching = true;
      after(Health.TICK, this::tick);
    }
  }

  /** There may be a newer map. It asks for it, and then rests for longer the larger the map is. */
  void refresh(Link informant) {
    if (isRefreshing || isClosed) {
      return;
    }
    isRefreshing = true;
    long began = Pace.now();
    // A failure is ignored: a stale map costs only time, and the next answer brings another hint.
    askForMap(informant, routing.epoch)
        .result
        .thenComposeAsync(told -> adoptIfAfter(routing.epoch, told), loop)
        .whenCompleteAsync((adopted, error) -> rest(Pace.now() - began), loop);
  }

  private static String idOf(RoutingResponse told) {
    return HexFormat.of().toHexDigits(told.getCluster());
  }

  /** It asks the informant first, unless that is null. */
  private Call<RoutingResponse> askForMap(Link informant, long knownEpoch) {
    List<Link> informants = new ArrayList<>();
    if (links.containsValue(informant)) {
      informants.add(informant);
    }
    informants.addAll(routing.someNodes);
    informants.addAll(routing.seeds);
    return ask(informants, knownEpoch, timeout);
  }

  private Call<RoutingResponse> ask(List<Link> informants, long knownEpoch, long patience) {
    var body = RoutingRequest.newBuilder().setKnownEpoch(knownEpoch).setRegion(region).build();
    var request = new Request<>(AdminGrpc.getRoutingMethod(), body, null, null, false);
    return Call.start(this, request, informants, patience);
  }

  /** A stream names its cluster as it opens, so those that found the id carry no transaction. */
  private CompletableFuture<Void> keepTo(RoutingResponse first) {
    links.values().forEach(Link::hangUp);
    links.clear();
    id = id == null ? idOf(first) : id;
    return adopt(first);
  }

  private void rest(long took) {
    long pause = Math.min(REFRESH_PAUSE_MAX, Math.max(REFRESH_PAUSE_MIN, 10 * took));
    after(pause, () -> isRefreshing = false);
  }

  private CompletableFuture<Void> adoptIfAfter(long epoch, RoutingResponse told) {
    boolean isNews = told.getEpoch() > epoch && Routing.isUsable(told) && idOf(told).equals(id);
    return isNews && !isClosed ? adopt(told) : CompletableFuture.completedFuture(null);
  }

  /** If the map has landmarks, it goes on to get the order for the region of the nearest. */
  private CompletableFuture<Void> adopt(RoutingResponse told) {
    named.clear();
    routing = new Routing(told, region, seeds, this::linkTo);
    watch();
    if (told.getLandmarksCount() == 0 || !region.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Integer> nearest = new CompletableFuture<>();
    told.getLandmarksList().forEach(node -> race(node, LANDMARK_CALLS, nearest));
    long before = told.getEpoch() - 1;
    return nearest
        .orTimeout(Math.min(LANDMARK_PATIENCE, timeout), NANOSECONDS)
        .thenCompose(
            node -> {
              region = told.getNodes(node).getRegion();
              return askForMap(routing.nodes.get(node), before).result;
            })
        .thenComposeAsync(ranked -> adoptIfAfter(before, ranked), loop)
        .exceptionally(error -> null);
  }

  private void race(int node, int calls, CompletableFuture<Integer> winner) {
    if (calls == 0) {
      winner.complete(node);
    } else if (!winner.isDone()) {
      // As an unsigned number, no epoch is higher.
      ask(List.of(routing.nodes.get(node)), -1, LANDMARK_PATIENCE)
          .result
          .thenRunAsync(() -> race(node, calls - 1, winner), loop);
    }
  }

  private Link linkTo(LinkName name) {
    named.add(name);
    return links.computeIfAbsent(name, absent -> new Link(this, name.address()));
  }

  private void tick() {
    isWatching = false;
    for (var entries = links.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<LinkName, Link> entry = entries.next();
      Link link = entry.getValue();
      link.tick();
      if (link.isIdle() && !named.contains(entry.getKey())) {
        link.hangUp();
        entries.remove();
      }
    }
  }
}
