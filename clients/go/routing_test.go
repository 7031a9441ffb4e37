package tessera

import (
	"fmt"
	"testing"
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
