package isolation

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// lightClientsCommand makes the test binary run the light clients. In the process of the
// heavy clients, their latency would include that process's collections and run queues.
const lightClientsCommand = "light-clients"

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != lightClientsCommand {
		m.Run()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	files, endpoints := transport.TLSInfo{TrustedCAFile: os.Args[2], CertFile: os.Args[3], KeyFile: os.Args[4]}, os.Args[5:]
	latencies := make([]stepLatencies, len(endpoints))
	var started, finished sync.WaitGroup
	started.Add(len(endpoints))
	for index, endpoint := range endpoints {
		finished.Go(func() {
			if err := runLightClient(ctx, files, endpoint, &latencies[index], started.Done); err != nil {
				log.Fatalf("light client of %s: %v", endpoint, err)
			}
		})
	}
	started.Wait()
	fmt.Println("started")
	finished.Wait()
	var maxLatency time.Duration
	for _, steps := range latencies {
		maxLatency = max(maxLatency, slices.Max(steps[:]))
	}
	fmt.Printf("longest latency: %v; of put, read and renewal by endpoint: %v\n", maxLatency, latencies)
}

// stepLatencies holds the longest latency of a put, a read and a renewal.
type stepLatencies [3]time.Duration

// runLightClient writes, reads and renews a lease until ctx ends.
func runLightClient(ctx context.Context, files transport.TLSInfo, endpoint string, latencies *stepLatencies, reportStart func()) error {
	tlsConfig, err := files.ClientConfig()
	if err != nil {
		return err
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, TLS: tlsConfig, Username: lightUser, Password: lightUser, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	callCtx, key := context.WithoutCancel(ctx), "light/"+endpoint
	lease, err := client.Grant(callCtx, 10)
	if err != nil {
		return err
	}
	// KeepAliveOnce would log in for each renewal.
	renewals, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(callCtx)
	reportStart()
	for step := 0; err == nil && (ctx.Err() == nil || step != 0); step = (step + 1) % len(latencies) {
		time.Sleep(2 * time.Millisecond)
		startTime := time.Now()
		switch step {
		case 0:
			if _, err = client.Put(callCtx, key, "", clientv3.WithLease(lease.ID)); errors.Is(err, rpctypes.ErrNoSpace) {
				err = nil
			}
		case 1:
			_, err = client.Get(callCtx, "light/", clientv3.WithPrefix())
		default:
			err = renewLease(renewals, int64(lease.ID))
		}
		latencies[step] = max(latencies[step], time.Since(startTime).Round(time.Millisecond))
	}
	return err
}

func renewLease(renewals pb.Lease_LeaseKeepAliveClient, leaseID int64) error {
	// Recv reports the cause of a failed Send.
	_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: leaseID})
	response, err := renewals.Recv()
	if err == nil && response.TTL <= 0 {
		return rpctypes.ErrLeaseNotFound
	}
	return err
}

// runBesideLightClients runs a subtest, during which every request of one light client per replica, and of one behind the proxy, must succeed.
func (h *harness) runBesideLightClients(t *testing.T, name string, run func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		files := h.lightCertificate
		command := []string{testutil.RequireResult(os.Executable())(t), lightClientsCommand, files.TrustedCA, files.Certificate, files.Key}
		process := cluster.StartProgram(t, lightClientsCommand, slices.Concat(getCommandPrefix("light"), command, h.GetEndpoints(), []string{h.proxy.ClientAddress})...)
		process.WaitForLog("started")
		run(t)
		process.Stop()
		t.Logf("%s; peak memory so far: %s", regexp.MustCompile("longest latency.*").FindString(process.ReadLog()), h.requireMemoryWithinLimit(t))
	})
}
