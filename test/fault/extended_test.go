package fault

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

var (
	isExtended          = flag.Bool("extended", false, "run TestExtendedAudit")
	replicaCores        = flag.String("replica-cores", "", "one taskset list per replica, separated by slashes; threads are bound only if each has -replica-processors cores")
	proxyProcessorCount = flag.Int("proxy-processors", 1, "GOMAXPROCS of the proxy in TestExtendedAudit")
	churnWriterCount    = flag.Int("churn-writers", 0, "clients of TestExtendedAudit that each overwrite up to 2 MiB/s, so that the replicas recycle slabs")
	useFaults           = flag.Bool("faults", true, "inject faults in TestExtendedAudit")
	faultInterval       = flag.Duration("fault-interval", 2*time.Second, "mean pause between two faults of TestExtendedAudit, in which the loops become paced")
)

// extendedAudit runs the checks that package audit lacks. It shares no code with that package.
type extendedAudit struct {
	*harness
	// ctx ends the workloads.
	ctx       context.Context
	workers   sync.WaitGroup
	endpoints []*cluster.Endpoint
	clients   []*clientv3.Client
	mutex     sync.Mutex
	counts    map[string]int
}

// TestExtendedAudit is off by default, because it takes about two more cores per cluster, and reaches the paced
// code paths only at a load that needs sixteen. Run it after a change to those paths; see journal/audit.md.
func TestExtendedAudit(t *testing.T) {
	if !*isExtended {
		t.Skip("-extended is not set")
	}
	runScenario(t, func(h *harness) {
		if *replicaCores != "" {
			for index, cores := range strings.Split(*replicaCores, "/") {
				replica := h.Replicas[index]
				replica.CommandPrefix = append([]string{"taskset", "-c", cores}, replica.CommandPrefix...)
				h.stopAndRestart(0, replica)
			}
		}
		if *proxyProcessorCount > 1 {
			h.proxy.Environment = append(h.proxy.Environment, fmt.Sprint("GOMAXPROCS=", *proxyProcessorCount))
			h.restartProxies()
		}
		ctx, cancel := context.WithCancel(context.Background())
		a := &extendedAudit{harness: h, ctx: ctx, endpoints: []*cluster.Endpoint{h.proxy}, counts: map[string]int{}}
		defer a.workers.Wait()
		defer cancel()
		for _, replica := range h.Replicas {
			a.endpoints = append(a.endpoints, &replica.Endpoint)
		}
		for _, endpoint := range a.endpoints {
			a.clients = append(a.clients, a.dialEndpoint(endpoint))
		}
		checkValues := a.startValueWorkload()
		for index := range 8 * len(a.endpoints) {
			client := a.dialEndpoint(a.endpoints[index%len(a.endpoints)], grpc.WithStaticStreamWindowSize(4<<20), grpc.WithStaticConnWindowSize(64<<20))
			a.workers.Go(func() { a.runIdleWatcher(index, client) })
		}
		a.workers.Go(a.runRangeModel)
		a.workers.Go(a.runMassExpiries)
		faultCount := 0
		for endTime := h.recorder.ReadClock() + *randomDuration; h.recorder.ReadClock() < endTime && !h.t.Failed(); time.Sleep(rand.N(2**faultInterval + 1)) {
			if *useFaults {
				h.injectRandomFault()
				faultCount++
			}
		}
		cancel()
		a.workers.Wait()
		checkValues()
		a.mutex.Lock()
		defer a.mutex.Unlock()
		h.logStep("injected %d faults with -seed %d; extended counts: %v", faultCount, *randomSeed, a.counts)
	})
}

func (a *extendedAudit) dialEndpoint(endpoint *cluster.Endpoint, options ...grpc.DialOption) *clientv3.Client {
	config := a.BuildClientConfig(endpoint.ClientAddress)
	config.DialOptions = append(config.DialOptions, options...)
	if *useAuth && endpoint == a.proxy {
		// A certificate identifies no user through a proxy.
		config.Username, config.Password = "root", userPassword
	}
	client, err := clientv3.New(config)
	testutil.RequireNoError(a.t, err)
	a.t.Cleanup(func() { client.Close() })
	return client
}

func (a *extendedAudit) addCount(name string, count int) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.counts[name] += count
	return a.counts[name]
}

func (a *extendedAudit) reportViolation(checker, format string, arguments ...any) {
	if a.addCount("VIOLATION "+checker, 1) <= 5 {
		a.t.Errorf("%v %s: %s", a.recorder.ReadClock(), checker, fmt.Sprintf(format, arguments...))
	}
}

// recordError reports the errors that only a corrupt byte stream causes.
func (a *extendedAudit) recordError(err error) {
	a.addCount("errors", 1)
	for _, text := range []string{"unmarshal", "frame too large", "PROTOCOL_ERROR", "FRAME_SIZE", "FLOW_CONTROL", "cardinality", "bad record MAC", "hpack", "invalid character"} {
		if strings.Contains(err.Error(), text) {
			a.reportViolation("protocol", "%v", err)
		}
	}
}

func (a *extendedAudit) chooseClient() *clientv3.Client { return a.clients[rand.IntN(len(a.clients))] }

// sleepRandomly returns false when the workload ends.
func (a *extendedAudit) sleepRandomly(mean time.Duration) bool {
	select {
	case <-a.ctx.Done():
	case <-time.After(rand.N(2*mean + 1)):
	}
	return a.ctx.Err() == nil
}

// sendRequest does not depend on the workload's context, so that the last requests get their answers.
func (a *extendedAudit) sendRequest(client *clientv3.Client, request clientv3.Op) (clientv3.OpResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	response, err := client.Do(ctx, request)
	if err != nil {
		a.recordError(err)
	}
	return response, err
}
