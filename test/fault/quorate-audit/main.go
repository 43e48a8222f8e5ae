// Quorate-audit records a history against running endpoints while something else injects faults, and checks it.
// It exits with 1 after a violation, and with 2 if the audit is incomplete.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"quorate/internal/transport/netaddr"
	"quorate/test/fault/audit"
)

func main() {
	replicas := flag.String("endpoints", "127.0.0.1:2379", "client addresses of the replicas, separated by commas")
	proxies := flag.String("proxies", "", "client addresses of proxies, separated by commas")
	duration := flag.Duration("duration", time.Minute, "length of the recording; SIGINT ends it earlier. All endpoints must be healthy within 60 s of its end")
	requestInterval := flag.Duration("request-interval", 10*time.Millisecond, "mean pause between the requests of one client")
	hasCoordination := flag.Bool("coordination", true, "use the Coordination service; false for etcd and before release 0.5")
	flag.Parse()

	config := audit.Config{
		Replicas: netaddr.SplitList(*replicas), Proxies: netaddr.SplitList(*proxies),
		RequestInterval: *requestInterval, Coordination: audit.CoordinationAbsent,
	}
	if *hasCoordination {
		config.Coordination = audit.CoordinationFull
	}
	violations, err := runAudit(config, *duration)
	for _, violation := range violations {
		fmt.Printf("VIOLATION %s: %s\n", violation.Checker, violation.Description)
	}
	if err != nil {
		fmt.Println("the audit is incomplete:", err)
	}
	switch {
	case len(violations) > 0:
		os.Exit(1)
	case err != nil:
		os.Exit(2)
	}
	fmt.Println("no violation")
}

func runAudit(config audit.Config, duration time.Duration) ([]audit.Violation, error) {
	recorder, err := audit.StartRecorder(config)
	if err != nil {
		return nil, err
	}
	defer recorder.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	stop()
	history, err := recorder.Finish()
	fmt.Println("recorded:", recorder.GetCounts(), recorder.CountLockOutcomes())
	if history == nil {
		return nil, err
	}
	for _, gap := range history.ListWriteGaps(100 * time.Millisecond) {
		fmt.Printf("no write was acknowledged for %v from %v\n", gap.Length.Round(time.Millisecond), gap.Start.Round(time.Millisecond))
	}
	return audit.CheckHistory(history), errors.Join(err, recorder.CheckCoverage())
}
