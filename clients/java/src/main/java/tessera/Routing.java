package tessera;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** With more, the transactions of one pair seldom come close enough to share an attempt. */
  private static final int PAIRED_RANGES_MAX = 32;

  final long epoch;

  /** One that the certificate covers. */
  final ByteString ownPrefix;

  final List<Link> nodes = new ArrayList<>();
  final List<Link> seeds = new ArrayList<>();
  final List<Link> someNodes;
  private final List<ByteString> starts;

  /** For each range, in the order in which to ask them. */
  private final List<List<Link>> replicas = new ArrayList<>();

  /** The ranges whose first replica is outside the client's region, if it has one. */
  private final BitSet far = new BitSet();

  /** Takes a usable map, or an empty one if there is none yet. */
  Routing(
      RoutingResponse told,
      String region,
      List<String> addresses,
      Function<LinkName, Link> linkTo) {
    epoch = told.getEpoch();
    ownPrefix = told.getOwnPrefix();
    Multiset<String> sharers = HashMultiset.create();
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
    for (RangeRoute route : routes) {
      List<Link> links = new ArrayList<>(route.getReplicasList().stream().map(nodes::get).toList());
      if (!told.getRanked()) {
        // An older node lists them by age, and the oldest would get all the work.
        Collections.rotate(links, -(int) (route.getId() % Math.max(1, links.size())));
      }
      if (!links.isEmpty()) {
        NodeRoute first = told.getNodes(route.getReplicas(0));
        far.set(replicas.size(), !List.of("", first.getRegion(), first.getZone()).contains(region));
      }
      replicas.add(links);
    }
  }

  static boolean isUsable(RoutingResponse told) {
    return told.getRangesCount() > 0
        && !told.getRanges(0).getSystem()
        && Stream.concat(
                told.getRangesList().stream().flatMap(route -> route.getReplicasList().stream()),
                told.getLandmarksList().stream())
            .allMatch(node -> node >= 0 && node < told.getNodesCount());
  }

  List<Link> replicasOf(ByteString key) {
    return replicas.get(rangeOf(key));
  }

  /**
   * Returns the node at which all clients' writes to two ranges meet, whichever is their home, and
   * so share attempts. Takes two keys in order, or none. Returns null unless they are in two
   * ranges, and that node is in the client's region.
   */
  Link coordinatorOfPair(List<ByteString> ends) {
    if (ends.isEmpty() || starts.size() > PAIRED_RANGES_MAX) {
      return null;
    }
    int low = rangeOf(ends.get(0));
    int high = rangeOf(ends.get(1));
    int chosen = (low + high) % 2 == 0 ? low : high;
    List<Link> links = low == high || far.get(chosen) ? List.of() : replicas.get(chosen);
    return links.isEmpty() ? null : links.get(0);
  }

  private int rangeOf(ByteString key) {
    int found =
        Collections.binarySearch(starts, key, ByteString.unsignedLexicographicalComparator());
    return found >= 0 ? found : Math.max(0, -found - 2);
  }
}
