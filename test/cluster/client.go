package cluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"quorate/internal/launcher"
	"quorate/internal/transport/certs"
)

// BuildClientConfig returns the stock client's configuration for endpoints, by default all replicas.
func (c *Cluster) BuildClientConfig(endpoints ...string) clientv3.Config {
	if len(endpoints) == 0 {
		endpoints = c.GetEndpoints()
	}
	reconnection := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: 5 * time.Second}
	reconnection.Backoff.BaseDelay, reconnection.Backoff.MaxDelay = 50*time.Millisecond, 500*time.Millisecond
	return clientv3.Config{
		Endpoints:   endpoints,
		TLS:         c.BuildTLSConfig("root"),
		Logger:      zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(reconnection)},
	}
}

// NewClient returns a stock client of endpoints, by default all replicas. It is closed when the test ends.
func (c *Cluster) NewClient(endpoints ...string) *clientv3.Client {
	c.t.Helper()
	client, err := clientv3.New(c.BuildClientConfig(endpoints...))
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { client.Close() })
	return client
}

// NewClient returns a stock client of this endpoint only.
func (e *Endpoint) NewClient() *clientv3.Client { return e.cluster.NewClient(e.ClientAddress) }

// GetStatus calls the Status RPC of a replica that must answer.
func (r *Replica) GetStatus() (*clientv3.StatusResponse, error) { return r.callStatus(Timeout) }

// ProbeStatus is GetStatus for a polling loop, in which the replica may be stopped or paused.
func (r *Replica) ProbeStatus() (*clientv3.StatusResponse, error) { return r.callStatus(time.Second) }

func (r *Replica) callStatus(timeout time.Duration) (*clientv3.StatusResponse, error) {
	client, err := clientv3.New(r.cluster.BuildClientConfig(r.ClientAddress))
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return client.Status(ctx, r.ClientAddress)
}

// FindLeader returns the replica that claims the leadership of the highest term that any replica reports.
func (c *Cluster) FindLeader() (*Replica, error) {
	statuses := make([]*clientv3.StatusResponse, len(c.Replicas))
	var queries sync.WaitGroup
	for index, replica := range c.Replicas {
		if replica.IsRunning() {
			queries.Go(func() { statuses[index], _ = replica.ProbeStatus() })
		}
	}
	queries.Wait()
	var leader *Replica
	var highestTerm uint64
	for index, status := range statuses {
		if status == nil || status.RaftTerm < highestTerm {
			continue
		}
		if status.RaftTerm > highestTerm {
			leader, highestTerm = nil, status.RaftTerm
		}
		if status.Leader == status.Header.MemberId {
			leader = c.Replicas[index]
		}
	}
	if leader == nil {
		return nil, fmt.Errorf("no replica leads term %d", highestTerm)
	}
	return leader, nil
}

// WaitForLeader waits until FindLeader succeeds.
func (c *Cluster) WaitForLeader() (leader *Replica) {
	c.t.Helper()
	WaitUntil(c.t, "a leader is elected", func() (err error) {
		leader, err = c.FindLeader()
		return err
	})
	return leader
}

// ListReplicasExcept returns the replicas other than excluded.
func (c *Cluster) ListReplicasExcept(excluded ...*Replica) []*Replica {
	return slices.DeleteFunc(slices.Clone(c.Replicas), func(replica *Replica) bool { return slices.Contains(excluded, replica) })
}

// BuildClientFlags returns the connection flags of quorate and etcdctl for endpoints.
func (c *Cluster) BuildClientFlags(endpoints ...string) []string {
	var files certs.Files
	if c.options.UseTLS {
		files = certs.GetClientFiles(c.Certificates.Directory, "root")
	}
	return launcher.BuildClientFlags(endpoints, files)
}

// RunQuorate runs a client command against all replicas.
func (c *Cluster) RunQuorate(arguments ...string) (string, error) {
	return RunQuorate(slices.Concat(arguments, c.BuildClientFlags(c.GetEndpoints()...))...)
}

// RunEtcdctl runs etcdctl against this endpoint and returns its standard output.
func (e *Endpoint) RunEtcdctl(arguments ...string) (string, error) {
	path := BuildTool(e.t, "etcdctl")
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	// The defaults of 2 s and 5 s are too short for a busy machine.
	timeoutFlags := []string{"--dial-timeout", Timeout.String(), "--command-timeout", Timeout.String()}
	return runCommand(exec.CommandContext(ctx, path, slices.Concat(e.cluster.BuildClientFlags(e.ClientAddress), timeoutFlags, arguments)...))
}

var toolMutex sync.Mutex

// BuildTool returns the path of "etcd" or "etcdctl", which make builds if necessary.
func BuildTool(t testing.TB, name string) string {
	t.Helper()
	toolMutex.Lock()
	defer toolMutex.Unlock()
	root, listErr := runCommand(exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "quorate"))
	root = strings.TrimSpace(root)
	_, makeErr := runCommand(exec.Command("make", "-C", root, "bin/"+name))
	if err := errors.Join(listErr, makeErr); err != nil {
		t.Fatalf("build %s: %v", name, err)
	}
	return filepath.Join(root, "bin", name)
}
