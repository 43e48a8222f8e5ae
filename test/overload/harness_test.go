// Package overload offers real processes more than they can serve, from unmodified etcd Go clients.
package overload

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/bench/driver"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const password = "password"

// harness is three replicas with mutual TLS, auth and a user per host.
type harness struct {
	*cluster.Cluster
	t     *testing.T
	hosts []driver.Host
	// quotaScale multiplies each CPU quota.
	quotaScale float64
}

func formatUserName(hostIndex int) string { return fmt.Sprint("host", hostIndex) }

func startHarness(t *testing.T, hostCount int) *harness {
	h := &harness{t: t, quotaScale: measureQuotaScale(t, 1), Cluster: cluster.Start(t, cluster.Options{UseTLS: true, Environment: []string{"GOMAXPROCS=2"}})}
	root, ctx := h.NewClient(), t.Context()
	const role = "worker"
	testutil.RequireResult(root.RoleAdd(ctx, role))(t)
	testutil.RequireResult(root.RoleGrantPermission(ctx, role, driver.KeyPrefix, clientv3.GetPrefixRangeEnd(driver.KeyPrefix), clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	testutil.RequireResult(root.UserAdd(ctx, "root", password))(t)
	testutil.RequireResult(root.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	for index := range hostCount {
		user := formatUserName(index)
		testutil.RequireResult(root.UserAdd(ctx, user, password))(t)
		testutil.RequireResult(root.UserGrantRole(ctx, user, role))(t)
		token := testutil.RequireResult(root.Authenticate(ctx, user, password))(t).Token
		h.hosts = append(h.hosts, driver.Host{TLSConfig: h.BuildTLSConfig("root"), Token: token})
	}
	return h
}

// startBothTiers gives each host a proxy, and returns the rack proxy that they share.
func (h *harness) startBothTiers() *cluster.Endpoint {
	rackProxy := h.StartProxy()
	h.startHostProxies(rackProxy.ClientAddress)
	return rackProxy
}

func (h *harness) startHostProxies(upstreamAddress string) {
	for index := range h.hosts {
		h.hosts[index].Endpoint = h.StartProxyTo([]string{upstreamAddress}).ClientAddress
	}
}

// connectHostsTo makes the workers use address without a host proxy.
func (h *harness) connectHostsTo(address string) {
	for index := range h.hosts {
		h.hosts[index].Endpoint = address
	}
}

// newWorkerClient returns a client with its own connection to the proxy of the first host.
func (h *harness) newWorkerClient(dialOptions ...grpc.DialOption) *clientv3.Client {
	config := h.BuildClientConfig(h.hosts[0].Endpoint)
	config.Username, config.Password = formatUserName(0), password
	config.DialOptions = append(config.DialOptions, dialOptions...)
	client := testutil.RequireResult(clientv3.New(config))(h.t)
	h.t.Cleanup(func() { client.Close() })
	return client
}
