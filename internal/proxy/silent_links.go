package proxy

import (
	"time"

	"quorate/internal/proxy/route"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

const (
	// The data links of an upstream are checked when it has answered a probe of the control link within maxReferenceLatency,
	// and at most once per linkCheckInterval. So a pause of either process, an election or a congested path is no silence.
	linkCheckInterval   = 200 * time.Millisecond
	maxReferenceLatency = 300 * time.Millisecond
	// One check adds at most maxSilencePerCheck to a silence, so a verdict takes at least two.
	maxSilencePerCheck = time.Second
	silenceTimeout     = 1500 * time.Millisecond
	// dataProbeInterval separates the probes that give an idle data link its input.
	dataProbeInterval = 900 * time.Millisecond
	// Output extends silenceTimeout by its duration at minForwardedBytesPerSecond, because a load balancer may acknowledge a large request long before it has forwarded it.
	// That covers at most pingIntervalBytes, after which the upstream receives a PING.
	minForwardedBytesPerSecond = 100_000
	pingIntervalBytes          = 64 << 10
	// A verdict doubles silenceTimeout, up to maxSilenceBackoffLevel times, until silenceBackoffPeriod passes without another.
	maxSilenceBackoffLevel = 3
	silenceBackoffPeriod   = time.Minute
)

// linkMonitor detects a data link whose output is acknowledged but never answered, as behind a load balancer that has lost its other connection.
type linkMonitor struct {
	conn     *rpc.ClientConn
	executor rpc.Executor
	// receivedBytes is the input at the last check.
	receivedBytes uint64
	// probeOffset bytes of output precede the latest probe, and deliveredBytes the latest answered one.
	probeOffset, deliveredBytes uint64
	silenceDuration, probeTime  time.Duration
	isProbing                   bool
}

// HandleResponse ends a probe, on the link's poller.
func (m *linkMonitor) HandleResponse(*rpc.FlushQueue, []byte, error) {
	m.executor.Post(rpc.FlusherFunc(func(*rpc.FlushQueue) { m.isProbing = false }))
}

// recordProgress returns the time without input that the link's output does not explain.
func (m *linkMonitor) recordProgress(progress reactor.TCPProgress, elapsed time.Duration) time.Duration {
	if !m.isProbing || progress.ReceivedBytes != m.receivedBytes {
		m.receivedBytes, m.silenceDuration = progress.ReceivedBytes, 0
		return 0
	}
	if m.silenceDuration += min(elapsed, maxSilencePerCheck); progress.HasUnacknowledgedOutput {
		// The path is slow, or acknowledgmentTimeout will end the link.
		return 0
	}
	return m.silenceDuration - time.Duration(min(progress.AcknowledgedBytes-m.deliveredBytes, pingIntervalBytes))*(time.Second/minForwardedBytesPerSecond)
}

// silenceBackoff keeps a path that is only slow from restarting its requests forever.
type silenceBackoff struct {
	level   int
	endTime time.Duration
}

// checkDataLinks follows a successful probe of u's control link, which took latency.
func (r *routing) checkDataLinks(flushQueue *rpc.FlushQueue, u *route.Upstream, latency time.Duration) {
	links, now, backoff := r.linksByUpstream[u], flushQueue.GetPollTime(), &r.silenceBackoff
	if links == nil || now-links.checkTime < linkCheckInterval {
		return
	}
	elapsed := now - links.checkTime
	if links.checkTime = now; latency > maxReferenceLatency {
		return
	}
	if now >= backoff.endTime {
		backoff.level = 0
	}
	for _, m := range links.monitors {
		progress, err := m.conn.ReadTCPProgress()
		if err != nil {
			continue
		}
		if m.recordProgress(progress, elapsed) >= silenceTimeout<<backoff.level {
			r.proxy.options.Logger.Warn("a connection to the upstream is silent", "endpoint", u.Address)
			*backoff = silenceBackoff{level: min(backoff.level+1, maxSilenceBackoffLevel), endTime: now + silenceBackoffPeriod}
			r.router.HandleSilence(flushQueue.ReadClock(), u)
			return
		}
		if !m.isProbing && now-m.probeTime >= dataProbeInterval {
			m.isProbing, m.probeTime, m.deliveredBytes, m.probeOffset = true, now, m.probeOffset, progress.AcknowledgedBytes
			m.conn.Call(flushQueue, probeMethod, nil, m)
		}
	}
}
