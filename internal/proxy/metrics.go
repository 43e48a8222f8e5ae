package proxy

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quorate/internal/platform/version"
	"quorate/internal/transport/batchrpc"
)

type laneTotals struct {
	batchrpc.Statistics
	windowSize, waitingCost int
}

func (p *Proxy) sumLanes() (totals laneTotals) {
	totals.Statistics = p.renewals.GetStatistics()
	for _, l := range p.listLanes() {
		statistics := l.channel.GetStatistics()
		totals.StartedCount += statistics.StartedCount
		totals.LateCount += statistics.LateCount
		totals.HedgedCount += statistics.HedgedCount
		totals.SpeculativeCount += statistics.SpeculativeCount
		l.mutex.Lock()
		windowSize, waitingCost := l.queue.GetSizes()
		l.mutex.Unlock()
		totals.windowSize += windowSize
		totals.waitingCost += waitingCost
	}
	return totals
}

// buildMetricsHandler exports only values that the proxy keeps anyway, so metrics add nothing to a request's cost.
func (p *Proxy) buildMetricsHandler() http.Handler {
	const namespace = "quorate_proxy"
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(p.watches.Hub.BuildCollectors()...)
	addCounter := func(name, help string, getValue func() uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help}, func() float64 { return float64(getValue()) }))
	}
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: namespace, Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) }))
	}
	addCounter("upstream_connections_total", "Connections to replicas that the proxy has used.", p.connectionCount.Load)
	addCounter("refused_calls_total", "Calls that the proxy refused because it was overloaded.", p.refusalCount.Load)
	addCounter("requests_total", "Reads, writes and renewals forwarded in batches.", func() uint64 { return p.sumLanes().StartedCount })
	addCounter("late_requests_total", "Requests that the upstream answered much later than usual.", func() uint64 { return p.sumLanes().LateCount })
	addCounter("hedged_requests_total", "Requests that were also sent to a second upstream.", func() uint64 { return p.sumLanes().HedgedCount })
	addCounter("speculative_reads_total", "Reads that the leader answered while the proxy asked other voters for their term.",
		func() uint64 { return p.sumLanes().SpeculativeCount })
	addGauge("window_cost", "Cost of the requests that flow control allows in flight.", nil, func() int { return p.sumLanes().windowSize })
	addGauge("queued_cost", "Cost of the requests that wait for the window.", nil, func() int { return p.sumLanes().waitingCost })
	addGauge("info", "Always 1.", prometheus.Labels{"version": version.GetRelease()}, func() int { return 1 })
	addGauge("is_available", "0 while the proxy fails calls because it has no upstream.", nil, func() int {
		if p.isAvailable() {
			return 1
		}
		return 0
	})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
