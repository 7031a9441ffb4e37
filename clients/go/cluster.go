package tessera

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

const (
	tick            = 5 * time.Millisecond
	refreshPauseMin = 100 * time.Millisecond
	refreshPauseMax = time.Second
	// A landmark is asked so often in a row, so that distance counts for more than the making of its connection.
	landmarkCalls    = 3
	landmarkPatience = time.Second
)

// cluster holds the links to the nodes, watches them, and follows the map in the background.
type cluster struct {
	seeds   []string
	options Options
	certs   *certificates
	pace    *pace
	routing atomic.Pointer[routing]
	// How many are open.
	calls atomic.Int64
	// The one that was asked for, or else found to be the nearest. Only the follower of the map uses it.
	region string
	// It lasts until the client is closed, and names the cluster in every call that is made under it.
	ctx    context.Context
	cancel context.CancelFunc
	// Some link needs watching.
	busy signal
	// There may be a newer map, and this link, unless it is nil, has it.
	hints chan *link
	// Each errand holds it for reading.
	errands sync.RWMutex

	mu    sync.Mutex
	links map[linkName]*link
	// Those that the map no longer names. Each is closed once it owes nothing.
	retired []*link
}

func newCluster(seeds []string, options Options, certs *certificates, first *pb.RoutingResponse) *cluster {
	c := &cluster{seeds: seeds, options: options, region: options.Region, certs: certs, pace: newPace(), busy: newSignal(), hints: make(chan *link, 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if options.Cluster != "" {
		c.ctx = metadata.AppendToOutgoingContext(c.ctx, "tessera-cluster", options.Cluster)
	}
	c.adopt(first)
	go c.watch()
	return c
}

// runErrand does brief work in the background, for which close waits.
func (c *cluster) runErrand(work func()) {
	c.errands.RLock()
	go func() {
		defer c.errands.RUnlock()
		work()
	}()
}

// close ends every connection, and those end their sendings.
func (c *cluster) close() {
	c.errands.Lock()
	defer c.errands.Unlock()
	c.cancel()
}

func (c *cluster) deadline(ctx context.Context, now time.Time) time.Time {
	if deadline, isSet := ctx.Deadline(); isSet {
		return deadline
	}
	return now.Add(c.options.Timeout)
}

// quiet returns for how long a node may owe answers and give none.
func (c *cluster) quiet() time.Duration { return c.options.Slow + c.pace.usualWait() }

func (c *cluster) adopt(told *pb.RoutingResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.links
	c.links = map[linkName]*link{}
	c.routing.Store(newRouting(told, c.region, c.seeds, func(name linkName) *link {
		if known := old[name]; known != nil {
			c.links[name] = known
			delete(old, name)
		} else if c.links[name] == nil {
			c.links[name] = newLink(c, name.address)
		}
		return c.links[name]
	}))
	for _, link := range old {
		c.retired = append(c.retired, link)
	}
	c.busy.raise()
}

func (c *cluster) hint(informant *link) {
	select {
	case c.hints <- informant:
	default:
	}
}

func (c *cluster) askForMap(ctx context.Context, informant *link) (*pb.RoutingResponse, error) {
	known := c.routing.Load()
	informants := slices.Concat(known.someNodes(), known.seeds)
	if informant != nil {
		informants = slices.Insert(informants, 0, informant)
	}
	return c.ask(ctx, informants, &pb.RoutingRequest{KnownEpoch: known.epoch, Region: c.region})
}

func (c *cluster) ask(ctx context.Context, informants []*link, question *pb.RoutingRequest) (*pb.RoutingResponse, error) {
	ask := func(ctx context.Context, conn *grpc.ClientConn, option grpc.CallOption) (any, error) {
		return pb.NewAdminClient(conn).Routing(ctx, question, option)
	}
	answer, err := c.call(ctx, request{informants: informants, unary: ask})
	told, _ := answer.(*pb.RoutingResponse)
	return told, err
}

func (c *cluster) accepts(told *pb.RoutingResponse, oldest uint64) bool {
	return told.GetEpoch() >= oldest && isUsable(told) && clusterOf(told) == c.options.Cluster
}

// locate takes the region of the nearest landmark in the map that it has just adopted, and gets the order for that.
func (c *cluster) locate(ctx context.Context, told *pb.RoutingResponse) {
	if len(told.Landmarks) == 0 {
		return
	}
	race, cancel := context.WithTimeout(ctx, min(landmarkPatience, c.options.Timeout))
	defer cancel()
	known, answered := c.routing.Load(), make(chan uint32, len(told.Landmarks))
	for _, node := range told.Landmarks {
		go func() {
			for range landmarkCalls {
				if _, err := c.ask(race, known.nodes[node:node+1], &pb.RoutingRequest{KnownEpoch: math.MaxUint64}); err != nil {
					return
				}
			}
			answered <- node
		}()
	}
	select {
	case <-race.Done():
	case node := <-answered:
		cancel()
		c.region = told.Nodes[node].Region
		informants := slices.Concat(known.nodes[node:node+1], known.seeds)
		ranked, _ := c.ask(ctx, informants, &pb.RoutingRequest{KnownEpoch: told.Epoch - 1, Region: c.region})
		if c.accepts(ranked, told.Epoch) {
			c.adopt(ranked)
		}
	}
}

// follow asks for the map on each hint, and rests for longer the larger the map is.
func (c *cluster) follow() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case informant := <-c.hints:
			began := time.Now()
			// A stale map costs only time, and the next answer brings another hint.
			if told, _ := c.askForMap(c.ctx, informant); c.accepts(told, c.routing.Load().epoch+1) {
				c.adopt(told)
				c.locate(c.ctx, told)
			}
			time.Sleep(min(refreshPauseMax, max(refreshPauseMin, 10*time.Since(began))))
		}
	}
}

// watch looks at every link at each tick while any needs it, and sleeps while the client is idle.
func (c *cluster) watch() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.busy:
		}
		time.Sleep(tick)
		c.mu.Lock()
		for _, link := range c.links {
			link.tick()
		}
		for _, link := range c.retired {
			link.tick()
		}
		c.retired = slices.DeleteFunc(c.retired, (*link).closeIfIdle)
		c.mu.Unlock()
	}
}
