package topology

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/launcher"
	"quorate/internal/platform/clock"
)

const (
	scrapeInterval     = 2 * time.Second
	maxProfileDuration = 10 * time.Second
)

// observeProxyExits names a proxy that ended before the measurement did.
func (d *Deployment) observeProxyExits(ctx context.Context, _ *report.Result) error {
	<-ctx.Done()
	return launcher.CheckRunning(d.Processes)
}

// observeReplicaMetrics measures replicas on other machines through their Prometheus process metrics.
func (d *Deployment) observeReplicaMetrics(ctx context.Context, result *report.Result) error {
	result.Servers = make([]report.ProcessUsage, len(d.options.ControlEndpoints))
	var scrapers errgroup.Group
	for index, address := range d.options.ControlEndpoints {
		scrapers.Go(func() (err error) {
			result.Servers[index], err = scrapeUsage(ctx, address, d.options.TLSConfig)
			return err
		})
	}
	return scrapers.Wait()
}

// scrapeUsage scrapes address until ctx ends, and extrapolates the mean rates between scrapes to the whole time.
func scrapeUsage(ctx context.Context, address string, tlsConfig *tls.Config) (report.ProcessUsage, error) {
	usage, startTime := report.ProcessUsage{ID: address}, time.Now()
	var previous report.ProcessUsage
	var previousTime time.Time
	var coveredDuration time.Duration
	var scrapeErr error
	for isRunning := true; isRunning; isRunning = clock.SleepUnlessDone(ctx, scrapeInterval) {
		metrics, err := driver.ScrapeMetrics(ctx, address, tlsConfig)
		if err != nil {
			scrapeErr = err
			continue
		}
		current := report.ProcessUsage{
			CPUSeconds:    metrics["process_cpu_seconds_total"],
			ResidentBytes: int64(metrics["process_resident_memory_bytes"]),
			SentBytes:     metrics["process_network_transmit_bytes_total"],
		}
		// The counter of a restarted replica decreases.
		if !previousTime.IsZero() && current.CPUSeconds >= previous.CPUSeconds {
			coveredDuration += time.Since(previousTime)
			usage.CPUSeconds += current.CPUSeconds - previous.CPUSeconds
			usage.SentBytes += current.SentBytes - previous.SentBytes
		}
		usage.ResidentBytes = max(usage.ResidentBytes, current.ResidentBytes)
		previous, previousTime = current, time.Now()
	}
	if coveredDuration == 0 {
		return usage, errors.Join(fmt.Errorf("replica %s was not measured: that needs two scrapes, %v apart", address, scrapeInterval), scrapeErr)
	}
	factor := float64(time.Since(startTime)) / float64(coveredDuration)
	usage.CPUSeconds, usage.SentBytes = usage.CPUSeconds*factor, usage.SentBytes*factor
	return usage, nil
}

type profileTarget struct {
	name, address string
	tlsConfig     *tls.Config
}

// observeProfiles stores a CPU profile of each target, which ends a second before the measurement.
func (d *Deployment) observeProfiles(ctx context.Context, _ *report.Result) error {
	targets := d.profileTargets
	for index, address := range d.options.ControlEndpoints {
		targets = append(targets, profileTarget{launcher.FormatMemberName(index), address, d.options.TLSConfig})
	}
	duration := max(min(d.options.Duration-time.Second, maxProfileDuration).Truncate(time.Second), time.Second)
	if !clock.SleepUnlessDone(ctx, d.options.Duration-time.Second-duration) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), duration+driver.SetupTimeout)
	defer cancel()
	var fetches errgroup.Group
	for _, target := range targets {
		fetches.Go(func() error {
			profile, err := launcher.FetchPage(ctx, target.address, fmt.Sprint("/debug/pprof/profile?seconds=", duration.Seconds()), target.tlsConfig)
			if err != nil {
				return err
			}
			return os.WriteFile(d.config.OutputPrefix+target.name+".pprof", profile, 0o644)
		})
	}
	return fetches.Wait()
}
