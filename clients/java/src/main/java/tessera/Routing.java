package tessera;

import static java.util.Comparator.comparing;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import tessera.v1.NodeRoute;
import tessera.v1.RangeRoute;
import tessera.v1.RoutingResponse;

/** The client's copy of the map. It never changes. */
final class Routing {
  /** The number tells the links to a balancer apart. */
  record LinkName(String address, int number) {}

  /**
   * An address that is not one node's own may be a balancer's, where a connection may lead to a
   * node that is down. It has several links, so that a call can fail over as among replicas.
   */
  private static final int LINKS_PER_BALANCER = 3;

  /** How many nodes of the map are tried besides the seeds, when any node will do. */
  private static final int INFORMANTS_MAX = 4;

  /** Picks those, so that each process keeps to a few nodes, and not all to the same. */
  private static final int LOT = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  final long epoch;
  final List<Link> seeds = new ArrayList<>();
  final List<Link> someNodes;
  private final List<ByteString> starts;

  /** For each range, in the order in which to ask them. */
  private final List<List<Link>> replicas = new ArrayList<>();

  /** Takes a usable map, or an empty one if there is none yet. */
  Routing(RoutingResponse told, List<String> addresses, Function<LinkName, Link> linkTo) {
    epoch = told.getEpoch();
    Multiset<String> sharers = HashMultiset.create();
    List<Link> nodes = new ArrayList<>();
    for (NodeRoute node : told.getNodesList()) {
      int number = sharers.add(node.getClientAddress(), 1) % LINKS_PER_BALANCER;
      nodes.add(linkTo.apply(new LinkName(node.getClientAddress(), number)));
    }
    for (int number = 0; number < LINKS_PER_BALANCER; number++) {
      for (String address : addresses) {
        if (number == 0 || sharers.count(address) != 1) {
          seeds.add(linkTo.apply(new LinkName(address, number)));
        }
      }
    }
    int stride = Math.max(1, nodes.size() / INFORMANTS_MAX);
    someNodes =
        IntStream.range(0, Math.min(INFORMANTS_MAX, nodes.size()))
            .mapToObj(i -> nodes.get(i * stride + LOT % stride))
            .toList();
    List<RangeRoute> routes = told.getRangesList().stream().filter(it -> !it.getSystem()).toList();
    starts = routes.stream().map(RangeRoute::getStart).toList();
    for (List<Integer> order : rank(routes, told.getNodesList())) {
      replicas.add(order.stream().map(nodes::get).toList());
    }
  }

  static boolean isUsable(RoutingResponse told) {
    return told.getRangesCount() > 0
        && !told.getRanges(0).getSystem()
        && told.getRangesList().stream()
            .flatMap(route -> route.getReplicasList().stream())
            .allMatch(node -> node >= 0 && node < told.getNodesCount());
  }

  List<Link> replicasOf(ByteString key) {
    int found =
        Collections.binarySearch(starts, key, ByteString.unsignedLexicographicalComparator());
    return replicas.get(found >= 0 ? found : Math.max(0, -found - 2));
  }

  /**
   * Transactions on one key that meet at one coordinator keep to the fast path. So the order
   * depends on the map alone, and is that of the other clients: rendezvous hashing, with a cap.
   */
  private static List<List<Integer>> rank(List<RangeRoute> routes, List<NodeRoute> nodes) {
    double[] held = new double[nodes.size()];
    int[] chosen = new int[nodes.size()];
    for (RangeRoute route : routes) {
      route.getReplicasList().forEach(node -> held[node] += 1.0 / route.getReplicasCount());
    }
    List<List<Integer>> orders = new ArrayList<>();
    for (RangeRoute route : routes) {
      Hasher64 hasher = Hashing.xxh3_64(route.getId());
      Comparator<Integer> reluctance =
          comparing((Integer node) -> route.hasLeaving() && route.getLeaving() == node)
              .thenComparing(node -> nodes.get(node).getDraining())
              .thenComparing(node -> chosen[node] + 0.5 > held[node])
              .thenComparing(
                  node -> hasher.hashBytesToLong(nodes.get(node).getNameBytes().toByteArray()),
                  Long::compareUnsigned);
      List<Integer> order = route.getReplicasList().stream().sorted(reluctance).toList();
      if (!order.isEmpty()) {
        chosen[order.get(0)]++;
      }
      orders.add(order);
    }
    return orders;
  }
}
