package bench

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/bench/topology"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestBatchClientsWithHostIdentitiesMergeThroughCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	results := make([]*report.Result, 2)
	var processes errgroup.Group
	for index := range results {
		options, workload := newOptions(c.GetEndpoints()...), newSmallFleet()
		options.ProcessIndex, options.ProcessCount, options.StartBarrier, options.MergesResults = index, len(results), "test", true
		options.Client, options.Duration = driver.BatchClient, 4*time.Second
		config := topology.Config{Kind: topology.Direct, CADirectory: c.Certificates.Directory, UsesAuth: true, Login: topology.CertificateLogin, UserName: "nobody"}
		defer testutil.RequireResult(topology.Deploy(t.Context(), config, workload.GetHostCount(), &options))(t).Close()
		host := testutil.RequireResult(driver.NewStockClient(options.Endpoints, options.Hosts[0].TLSConfig))(t)
		defer host.Close()
		if _, err := host.Put(t.Context(), "other", ""); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("a host's put outside %s returned %v, expected %v", driver.KeyPrefix, err, rpctypes.ErrPermissionDenied)
		}
		processes.Go(func() (err error) {
			results[index], err = driver.RunWorkload(t.Context(), "fleet", options, workload)
			return err
		})
	}
	testutil.RequireNoError(t, processes.Wait())
	merged := results[1]
	requireCleanResult(t, merged, report.Deliveries, report.Acquisitions, report.Releases)
	if merged.GetCount(report.Requests) != results[0].GetCount(report.Requests) || len(merged.Servers) != len(c.Replicas) || merged.ComputeCost(merged.Servers).Cores == 0 {
		t.Fatalf("expected equal results with the usage of each replica:\n%s%s", results[0].FormatSummary(), merged.FormatSummary())
	}
}
