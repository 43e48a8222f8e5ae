package single

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
)

// Config describes a single-operation run. Counts and rates are totals over all processes.
type Config struct {
	// Operation is the Name of one of Operations.
	Operation       string
	ConnectionCount int
	// ClientCount is the number of requests in flight in a closed loop: each client sends its next when the last is answered.
	ClientCount int
	// RatePerSecond, if positive, replaces the closed loop with Poisson arrivals.
	RatePerSecond float64
	ValueBytes    int
	// KeyCount is the size of the dataset. Zero selects 100,000 keys, or fewer to stay within 256 MiB.
	KeyCount int
	// HasHotKeys selects Zipf's distribution instead of the uniform one.
	HasHotKeys bool
	// RangeKeyCount is the number of keys that a range reads.
	RangeKeyCount int
	// EventCount is the length of the history that a watch catches up on.
	EventCount int
}

// Operation describes a workload.
type Operation struct {
	Name, Description string
	// ClientCount is the default of Config.ClientCount.
	ClientCount int
	// SupportsJSON and SupportsRate tell whether the JSON client and Config.RatePerSecond may be used.
	SupportsJSON, SupportsRate bool
	create                     func() operation
}

// Operations lists the workloads.
var Operations = []Operation{
	{"put", "Overwrite keys", 1000, true, true, func() operation { return &putOperation{} }},
	{"get", "Read one key, linearizably", 1000, true, true, func() operation { return &readOperation{} }},
	{"range", "Read consecutive keys, linearizably", 256, true, true, func() operation { return &readOperation{isRange: true} }},
	{"txn", "Compare a key's mod revision and swap its value", 1000, true, true, func() operation { return &swapOperation{} }},
	{"add", "Add 1 to one counter", 1000, false, true, func() operation { return &addOperation{} }},
	{"keepalive", "Renew leases, each on its own stream", 1000, false, true, func() operation { return &keepaliveOperation{} }},
	{"watch-catch-up", "Watch a history from its start to its end", 64, false, false, func() operation { return &catchUpOperation{} }},
	{"lock", "Queue on one lock of the Lock service, and unlock at once", 1000, false, false, func() operation { return &lockOperation{} }},
	{"echo", "Exchange bytes with echo-server: the lower bound for any request", 1000, false, true, func() operation { return &echoOperation{} }},
}

// operation is the part in which the workloads differ.
type operation interface {
	prepareRun(ctx context.Context, w *workload) error
	// sendRequest starts one request, and calls client.CompleteCall when it has ended.
	sendRequest(client *client, scheduledTime time.Duration, random *rand.Rand)
	// finishRun makes the final checks and cleans up.
	finishRun(ctx context.Context, w *workload) error
}

type workload struct {
	Config
	run       *driver.Run
	operation operation
	// links and clients are indexed by shard.
	links   [][]*driver.Link
	clients [][]*client
}

// client is one sequence of requests.
type client struct {
	workload *workload
	shard    *driver.Shard
	link     *driver.Link
	// index counts within the shard.
	index int
}

// GetHostCount implements driver.Workload.
func (c *Config) GetHostCount() int { return c.ConnectionCount }

// Execute implements driver.Workload.
func (c *Config) Execute(ctx context.Context, run *driver.Run) error {
	description, err := c.findOperation(run.Options.Client)
	if err != nil {
		return err
	}
	w := &workload{Config: *c, run: run, operation: description.create()}
	w.createClients()
	err = run.WaitForSetup(ctx, "connections", func(shard *driver.Shard) (count int) {
		for _, link := range w.links[shard.Index] {
			if !link.IsConnected() {
				count++
			}
		}
		return count
	})
	if err != nil {
		return err
	}
	if err := w.operation.prepareRun(ctx, w); err != nil {
		return err
	}
	if err := run.MeasureLoad(ctx, w.startLoad); err != nil {
		return err
	}
	run.CountFailure(w.operation.finishRun(context.WithoutCancel(ctx), w))
	return nil
}

func (c *Config) findOperation(clientKind driver.ClientKind) (*Operation, error) {
	index := slices.IndexFunc(Operations, func(o Operation) bool { return o.Name == c.Operation })
	switch {
	case index < 0:
		return nil, fmt.Errorf("unknown operation %q", c.Operation)
	case clientKind == driver.JSONClient && !Operations[index].SupportsJSON, (clientKind == driver.EchoClient) != (c.Operation == "echo"):
		return nil, fmt.Errorf("%s does not support the %s client", c.Operation, clientKind)
	case c.RatePerSecond > 0 && !Operations[index].SupportsRate:
		return nil, fmt.Errorf("%s supports only a closed loop", c.Operation)
	case min(c.ConnectionCount, c.ClientCount, c.RangeKeyCount, c.EventCount) < 1:
		return nil, errors.New("the numbers of connections, clients, range keys and events must be positive")
	case c.ValueBytes < codec.MinValueBytes:
		return nil, fmt.Errorf("value size is %d, expected at least %d", c.ValueBytes, codec.MinValueBytes)
	case c.KeyCount < 0 || c.KeyCount >= codec.MaxKeyCount:
		return nil, fmt.Errorf("key count is %d, expected less than %d", c.KeyCount, codec.MaxKeyCount)
	}
	return &Operations[index], nil
}

// createClients gives each shard its share of the connections, and clients in proportion.
func (w *workload) createClients() {
	if w.RatePerSecond > 0 {
		w.ClientCount = max(w.ClientCount, w.ConnectionCount)
	}
	w.links, w.clients = make([][]*driver.Link, len(w.run.Shards)), make([][]*client, len(w.run.Shards))
	w.run.VisitShards(func(shard *driver.Shard) {
		first, end := w.run.GetShare(shard, w.ConnectionCount)
		links := make([]*driver.Link, end-first)
		for index := range links {
			links[index] = shard.NewLink(first + index)
		}
		clients := make([]*client, w.ClientCount*end/w.ConnectionCount-w.ClientCount*first/w.ConnectionCount)
		for index := range clients {
			clients[index] = &client{workload: w, shard: shard, link: links[index%len(links)], index: index}
		}
		w.links[shard.Index], w.clients[shard.Index] = links, clients
	})
}

func (w *workload) getClientCount(shard *driver.Shard) int {
	return len(w.clients[shard.Index])
}

func (w *workload) startLoad(shard *driver.Shard) {
	clients := w.clients[shard.Index]
	if w.RatePerSecond > 0 {
		shard.StartArrivals(w.RatePerSecond*float64(len(clients))/float64(w.ClientCount), func(scheduledTime time.Duration, random *rand.Rand) {
			w.operation.sendRequest(clients[random.IntN(len(clients))], scheduledTime, random)
		})
		return
	}
	for _, client := range clients {
		client.HandleTimer(shard.Now)
	}
}

// HandleTimer sends the next request of a closed loop.
func (c *client) HandleTimer(time.Duration) {
	if !c.shard.IsLoading {
		return
	}
	// With fewer clients than connections, the clients move, so that every connection is used.
	if w := c.workload; w.ClientCount < w.ConnectionCount {
		links := w.links[c.shard.Index]
		c.link = links[c.shard.Random.IntN(len(links))]
	}
	c.workload.operation.sendRequest(c, c.shard.Now, c.shard.Random)
}

// CompleteCall continues a closed loop, after a delay if the request failed.
func (c *client) CompleteCall(_ []byte, err error) {
	switch {
	case c.workload.RatePerSecond > 0:
	case err != nil:
		c.shard.ScheduleRetry(c)
	default:
		c.HandleTimer(c.shard.Now)
	}
}
