package tessera

import (
	"fmt"
	"math/rand/v2"
	"slices"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

const (
	// An address that is not one node's own may be a balancer's, where a connection may lead to a node
	// that is down. It has several links, so that a call can fail over there as it does among replicas.
	linksPerBalancer = 3
	// How many nodes of the map are tried besides the seeds, when any node will do.
	informantsMax = 4
	// With more, the transactions of one pair of ranges seldom come close enough to share an attempt.
	pairedRangesMax = 32
	// With fewer calls open, each keeps to its home: it needs no other connection, and a busy payer keeps one coordinator.
	pairedCallsMin = 8
)

// lot picks the informants, so that each process keeps to a few nodes, and not all to the same.
var lot = rand.Int()

// routing is the client's copy of the map. It never changes.
type routing struct {
	epoch        uint64
	seeds, nodes []*link
	starts       []string
	// For each range, in the order in which to ask them.
	replicas [][]*link
	// One that the certificate covers.
	ownPrefix string
	// The ranges whose first replica is outside the client's region, if it has one.
	isFar map[int]bool
}

func clusterOf(told *pb.RoutingResponse) string { return fmt.Sprintf("%016x", told.Cluster) }

func isUsable(told *pb.RoutingResponse) bool {
	isStranger := func(node uint32) bool { return node >= uint32(len(told.Nodes)) }
	namesStranger := func(route *pb.RangeRoute) bool { return slices.ContainsFunc(route.Replicas, isStranger) }
	return len(told.Ranges) > 0 && !told.Ranges[0].System && !slices.ContainsFunc(told.Ranges, namesStranger) &&
		!slices.ContainsFunc(told.Landmarks, isStranger)
}

// newRouting takes a usable map, or nil if there is none yet.
func newRouting(told *pb.RoutingResponse, region string, seeds []string, linkTo func(linkName) *link) *routing {
	r, sharers := &routing{epoch: told.GetEpoch(), ownPrefix: string(told.GetOwnPrefix()), isFar: map[int]bool{}}, map[string]int{}
	for _, node := range told.GetNodes() {
		r.nodes = append(r.nodes, linkTo(linkName{node.ClientAddress, sharers[node.ClientAddress] % linksPerBalancer}))
		sharers[node.ClientAddress]++
	}
	for number := range linksPerBalancer {
		for _, address := range seeds {
			if number == 0 || sharers[address] != 1 {
				r.seeds = append(r.seeds, linkTo(linkName{address, number}))
			}
		}
	}
	routes := slices.DeleteFunc(told.GetRanges(), (*pb.RangeRoute).GetSystem)
	for _, route := range routes {
		links := make([]*link, len(route.Replicas))
		for i, node := range route.Replicas {
			links[i] = r.nodes[node]
		}
		if !told.Ranked && len(links) > 0 {
			// An older node lists them by age, and the oldest would get all the work.
			first := route.Id % uint64(len(links))
			links = slices.Concat(links[first:], links[:first])
		}
		if len(links) > 0 {
			first := told.Nodes[route.Replicas[0]]
			r.isFar[len(r.starts)] = !slices.Contains([]string{"", first.Region, first.Zone}, region)
		}
		r.starts, r.replicas = append(r.starts, string(route.Start)), append(r.replicas, links)
	}
	return r
}

func (r *routing) replicasOf(key string) []*link { return r.replicas[r.rangeOf(key)] }

func (r *routing) rangeOf(key string) int {
	index, isStart := slices.BinarySearch(r.starts, key)
	if !isStart {
		index = max(0, index-1)
	}
	return index
}

// coordinatorOfPair returns the node at which all clients' writes to these two ranges meet, whichever is their home,
// and so share attempts. The keys must be in order. It returns nil if they are in one range, or that node is in
// another region.
func (r *routing) coordinatorOfPair(ends [2]string) *link {
	if len(r.starts) > pairedRangesMax {
		return nil
	}
	low, high := r.rangeOf(ends[0]), r.rangeOf(ends[1])
	chosen := [2]int{low, high}[(low+high)%2]
	if low == high || len(r.replicas[chosen]) == 0 || r.isFar[chosen] {
		return nil
	}
	return r.replicas[chosen][0]
}

// someNodes returns a few from all over the map.
func (r *routing) someNodes() []*link {
	stride, some := max(1, len(r.nodes)/informantsMax), make([]*link, min(informantsMax, len(r.nodes)))
	for i := range some {
		some[i] = r.nodes[i*stride+lot%stride]
	}
	return some
}
