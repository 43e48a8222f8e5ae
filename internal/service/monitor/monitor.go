package monitor

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc"

	"quorate/internal/replica"
	"quorate/internal/service/api"
	"quorate/internal/service/health"
	"quorate/internal/service/watch"
	"quorate/internal/transport/peer"
	"quorate/internal/transport/rpc"
)

// maxConcurrentScrapes bounds the work that clients of /metrics, who need no token, can cause.
const maxConcurrentScrapes = 4

// Sources holds the parts of a replica that are monitored.
type Sources struct {
	Replica          *replica.Replica
	Backend          *api.Backend
	WatchHub         *watch.Hub
	SyncLatency      *Histogram
	Peers            *peer.Transport
	LocalConn        grpc.ClientConnInterface
	ListCertificates func() []health.Certificate
	QuotaBytes       int64
}

type monitor struct {
	Sources
	methods      []*methodStatistics
	clusterCache clusterViewCache
}

// Register starts to measure the methods that router already has, and adds /metrics and /ui to mux.
func Register(router *rpc.Router, mux *http.ServeMux, sources Sources) {
	m := &monitor{Sources: sources, methods: measureMethods(router, sources.Backend)}
	sources.Backend.Executor.ObserveBatchedRequests(buildBatchObserver(m.methods))
	sources.Peers.SetReportSource(m.encodeReport)
	registry := prometheus.NewRegistry()
	registry.MustRegister(m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(sources.WatchHub.BuildCollectors()...)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	m.registerUI(mux)
}
