// Package testserver replaces the package of that name in k8s.io/apiserver,
// so that Kubernetes' storage tests get five Quorate replicas instead of an embedded etcd.
package testserver

import (
	"testing"
	"time"

	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.etcd.io/etcd/server/v3/embed"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"

	"quorate/test/cluster"
)

// NewTestConfig returns a configuration of which only WatchProgressNotifyInterval has an effect.
func NewTestConfig(testing.TB) *embed.Config { return &embed.Config{} }

// RunEtcd starts a cluster and returns a client that spreads its requests over all replicas.
func RunEtcd(t testing.TB, config *embed.Config) *kubernetes.Client {
	// As with etcd's default, no periodic progress notice arrives unless the test asks for it.
	progressInterval := 10 * time.Minute
	if config != nil && config.WatchProgressNotifyInterval > 0 {
		progressInterval = config.WatchProgressNotifyInterval
	}
	c := cluster.Start(t, cluster.Options{ReplicaCount: 5, Flags: []string{"--watch-progress-interval", progressInterval.String()}})
	client, err := kubernetes.New(c.BuildClientConfig())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	// The embedded server's client is connected when it is returned.
	for range c.Replicas {
		if _, err := client.KV.Get(t.Context(), "/"); err != nil {
			t.Fatal(err)
		}
	}
	recorder := storagetesting.NewKubernetesRecorder(client.Kubernetes)
	client.KV, client.Kubernetes = storagetesting.NewKVRecorder(client.KV, recorder), recorder
	return client
}
