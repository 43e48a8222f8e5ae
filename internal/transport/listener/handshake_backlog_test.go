package listener

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestOnlyBacklogThatDoesNotDrainIsPersistent(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		waiterCounts []int
		isPersistent bool
	}{
		"new":                  {[]int{0, 1000}, false},
		"draining":             {[]int{0, 1000, 750, 500, 250}, false},
		"growing":              {[]int{0, 1000, 2000}, true},
		"constant":             {[]int{0, 1000, 990}, true},
		"shortened by drops":   {[]int{0, 1000, 2000, 100}, true},
		"empty after overload": {[]int{0, 1000, 2000, 0, 1000}, false},
	} {
		var backlog handshakeBacklog
		var isPersistent bool
		for index, waiterCount := range testCase.waiterCounts {
			isPersistent = backlog.recordArrival(time.Duration(index)*backlogSampleInterval, waiterCount, 0)
		}
		if isPersistent != testCase.isPersistent {
			t.Errorf("%s: the last recordArrival returned %v", name, isPersistent)
		}
	}
}

func TestBacklogIsKeptIfReconnectionsWouldExhaustQuota(t *testing.T) {
	t.Parallel()
	const arrivalsPerSecond, maxConnectionCount = 300, 3000
	for quotaCores, expected := range map[float64]bool{0: true, 0.1: true, 0.03: false} {
		var backlog handshakeBacklog
		for index := range maxConnectionCount {
			backlog.recordArrival(time.Duration(index)*time.Second/arrivalsPerSecond, index, quotaCores)
		}
		if mustDrop := backlog.recordArrival(time.Minute, maxConnectionCount, quotaCores); mustDrop != expected {
			t.Errorf("recordArrival returned %v for quotaCores=%v", mustDrop, quotaCores)
		}
	}
}

func TestPersistentBacklogDropsOnlyHandshakesWithoutHTTP2(t *testing.T) {
	t.Parallel()
	blockedCtx, resume := context.WithCancel(t.Context())
	started := make(chan struct{})
	f := startHandshakeFixture(t, maxPendingHandshakes, func(serverName string) {
		if serverName == "blocking" {
			close(started)
			<-blockedCtx.Done()
		}
	})
	var clients sync.WaitGroup
	defer clients.Wait()
	defer resume()
	startHandshake := func(serverName string, protocols ...string) chan error {
		result := make(chan error, 1)
		clients.Go(func() { result <- f.runHandshake(t.Context(), serverName, protocols...) })
		return result
	}
	startHandshake("blocking")
	<-started
	http2Result, http1Result := startHandshake("http2", "h2"), startHandshake("http1", http1Protocol)
	for len(http1Result) == 0 {
		startHandshake("later")
		time.Sleep(evictionInterval)
	}
	if err := <-http1Result; err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the handshake of HTTP/1.1 ended with %v, expected a drop", err)
	}
	resume()
	testutil.RequireNoError(t, <-http2Result)
}
