// Package tessera is the Go client of Tessera, a strictly serializable key-value store.
//
// A transaction goes to a replica of one of its keys. If that node is silent, broken or refuses, it goes
// to another under the same id, so it still runs at most once. An error says whether it may have run:
// see [UnknownError]. That holds for a call whose context ends too, since that stops nothing which
// has been sent.
package tessera

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"regexp"
	"time"

	"google.golang.org/grpc"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

// Options are all optional.
type Options struct {
	// Certs is a folder with ca.crt, tls.crt and tls.key, as `tessera cert` makes it. It turns mutual
	// TLS on. The folder is read again for each connection, so renewing needs no restart.
	Certs string
	// Cluster is the id of the only cluster to talk to, as `tessera status` shows it. Without it, the
	// client keeps to the cluster of the first node that answers.
	Cluster string
	// Region is the region or zone whose replicas are asked first. Without it, the client finds the
	// nearest region, if the cluster has several.
	Region string
	// Timeout is how long a call is tried if its context has no deadline. The default is 10 s.
	Timeout time.Duration
	// Slow is the least time for which a node may answer nothing before its requests go to another.
	// The client adds to it from the waits that it sees. The default is 30 ms.
	Slow time.Duration
}

// Client is safe for concurrent use. Make one for the process: calls that are open at the same time
// share a stream to each node, and travel in batches.
type Client struct {
	cluster *cluster
}

const defaultTimeout = 10 * time.Second

var clusterID = regexp.MustCompile(`^([0-9a-f]{16})?$`)

// Connect learns the map from any one of the addresses, which are those of nodes or of a load balancer.
// Each is HOST:PORT, or several of them with commas between. The context bounds only this call.
func Connect(ctx context.Context, addresses []string, options Options) (*Client, error) {
	seeds, err := parseAddresses(addresses)
	if err != nil {
		return nil, err
	} else if !clusterID.MatchString(options.Cluster) {
		return nil, invalid("a cluster's id is the 16 hexadecimal digits that `tessera status` shows")
	} else if options.Timeout < 0 || options.Slow < 0 {
		return nil, invalid("the options Timeout and Slow cannot be negative")
	}
	options.Timeout = cmp.Or(options.Timeout, defaultTimeout)
	options.Slow = cmp.Or(options.Slow, 30*time.Millisecond)
	certs, err := loadCertificates(options.Certs, "node")
	if err != nil {
		return nil, err
	}

	// A stream names its cluster as it opens, so the connections that find the id carry no transaction.
	unnamed := newCluster(seeds, options, certs, nil)
	defer unnamed.close()
	first, err := unnamed.askForMap(ctx, nil)
	if err != nil {
		return nil, err
	} else if !isUsable(first) {
		return nil, &NotAppliedError{errStrange}
	}
	options.Cluster = cmp.Or(options.Cluster, clusterOf(first))
	named := newCluster(seeds, options, certs, first)
	named.locate(ctx, first)
	go named.follow()
	return &Client{named}, nil
}

// Close ends the connections. Calls that are open fail, and say whether they may have been applied.
func (c *Client) Close() error {
	c.cluster.close()
	return nil
}

// Cluster returns the id of the cluster that the client keeps to.
func (c *Client) Cluster() string { return c.cluster.options.Cluster }

// Epoch returns that of the newest map that the client has. It follows the cluster's while requests flow.
func (c *Client) Epoch() uint64 { return c.cluster.routing.Load().epoch }

// Transact runs a transaction. A failed guard is a verdict, not an error.
func (c *Client) Transact(ctx context.Context, transaction *Transaction) (Receipt, error) {
	request, err := transaction.seal()
	if err != nil {
		return Receipt{}, err
	}
	return c.send(ctx, request)
}

// Get reads a key. It returns nil if the key is absent.
func (c *Client) Get(ctx context.Context, key string) (*Entry, error) {
	receipt, err := c.commit(ctx, NewTransaction().Get(key))
	return receipt.Entry(0), err
}

// Put sets a key's value.
func (c *Client) Put(ctx context.Context, key string, value []byte) error {
	_, err := c.commit(ctx, NewTransaction().Put(key, value))
	return err
}

// PutFor sets a key's value for a while, as [Transaction.PutFor] does.
func (c *Client) PutFor(ctx context.Context, key string, value []byte, keepFor time.Duration) error {
	_, err := c.commit(ctx, NewTransaction().PutFor(key, value, keepFor))
	return err
}

// Delete removes a key.
func (c *Client) Delete(ctx context.Context, key string) error {
	_, err := c.commit(ctx, NewTransaction().Delete(key))
	return err
}

// Scan reads a whole span, in pages of the scan's limit. Writes may fall between two pages.
// An error ends the sequence.
func (c *Client) Scan(ctx context.Context, scan Scan) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for rest := scan; ; {
			receipt, err := c.commit(ctx, NewTransaction().Scan(rest))
			if err != nil || len(receipt.Results) != 1 {
				yield(Entry{}, cmp.Or[error](err, &NotAppliedError{errStrange}))
				return
			}
			page := receipt.Results[0]
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if !page.More || len(page.Entries) == 0 {
				return
			}
			rest = rest.Beyond(page.Entries[len(page.Entries)-1].Key)
		}
	}
}

// Outcome says what became of a transaction. One that has not run is cancelled, so the answer is final.
// If the question fails, the error is an [UnknownError], unless the id is malformed.
func (c *Client) Outcome(ctx context.Context, id RequestID) (Outcome, error) {
	outcome, _, err := c.askOutcome(ctx, id, false)
	return outcome, err
}

// Peek returns the outcome of a transaction, if it has one so far. If it has none, it may still commit.
// It fails as [Client.Outcome] does.
func (c *Client) Peek(ctx context.Context, id RequestID) (outcome Outcome, decided bool, err error) {
	return c.askOutcome(ctx, id, true)
}

func (c *Client) askOutcome(ctx context.Context, id RequestID, peek bool) (Outcome, bool, error) {
	ask := func(ctx context.Context, conn *grpc.ClientConn, option grpc.CallOption) (any, error) {
		return pb.NewStoreClient(conn).GetOutcome(ctx, &pb.GetOutcomeRequest{Id: id.message(), Peek: peek}, option)
	}
	answer, err := c.cluster.call(ctx, request{id: &id, inDoubt: true, home: id.HomeKey, unary: ask})
	if err != nil {
		return Outcome{}, false, err
	}
	// The answer does not tell whether there is a newer map.
	c.cluster.hint(nil)
	told := answer.(*pb.GetOutcomeResponse).Outcome
	outcome, decided := readOutcome(told)
	if decided || peek && told.GetVerdict() == pb.Verdict_VERDICT_NOT_SEEN {
		return outcome, decided, nil
	}
	return Outcome{}, false, &UnknownError{id, errStrange, true}
}

func (c *Client) send(ctx context.Context, request request) (Receipt, error) {
	answer, err := c.cluster.call(ctx, request)
	if err != nil {
		return Receipt{}, err
	}
	return readReceipt(request.id, answer.(*pb.TransactResponse))
}

// commit makes any other verdict an error.
func (c *Client) commit(ctx context.Context, transaction *Transaction) (Receipt, error) {
	receipt, err := c.Transact(ctx, transaction)
	if err == nil && !receipt.Committed() {
		err = &NotAppliedError{fmt.Errorf("the verdict was %v", receipt.Verdict)}
	}
	return receipt, err
}
