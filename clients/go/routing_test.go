package tessera

import (
	"fmt"
	"testing"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

// The Rust and Java clients have the same cases.
func TestAPairOfRangesHasTheCoordinatorOfOne(t *testing.T) {
	for _, c := range []struct {
		ranges       int
		payer, payee string
		node         int
	}{{32, "0001", "0003x", 1}, {32, "0002", "0001", 2}, {32, "0001", "0001x", -1}, {33, "0001", "0002", -1}} {
		r, numbers := &routing{}, map[*link]int{nil: -1}
		for number := range c.ranges {
			node := &link{}
			r.starts, r.replicas = append(r.starts, fmt.Sprintf("%04d", number)), append(r.replicas, []*link{node})
			numbers[node] = number
		}
		sealed := must(NewTransaction().Get("9").Add(c.payer, -1).Add(c.payee, 1).seal())
		if node := numbers[r.coordinatorOfPair(sealed.written)]; node != c.node {
			t.Errorf("%v goes to %d", c, node)
		}
	}
}

func TestAPairTakesNoCallOutOfTheClientsRegionOrZone(t *testing.T) {
	for region, isPaired := range map[string]bool{"": true, "eu": true, "eu/a": true, "us": false} {
		told := &pb.RoutingResponse{
			Ranked: true,
			Nodes:  []*pb.NodeRoute{{Region: "us", Zone: "us/a"}, {Region: "eu", Zone: "eu/a"}},
			Ranges: []*pb.RangeRoute{{Replicas: []uint32{0}}, {Start: []byte("1"), Replicas: []uint32{1}}},
		}
		r := newRouting(told, region, nil, func(linkName) *link { return &link{} })
		if (r.coordinatorOfPair([2]string{"0", "1"}) == r.nodes[1]) != isPaired {
			t.Errorf("in the region %q it is not %v that the pair has a coordinator", region, isPaired)
		}
	}
}
