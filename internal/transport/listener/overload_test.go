package listener

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

func TestOverloadNeedsManyWaitersInTwoSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{
			options:    Options{ServerOptions: rpc.ServerOptions{Pollers: &reactor.Group{}}},
			handshakes: newBoundedHandshakeQueue(1, 1),
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		reports := make(chan struct{}, 1)
		go server.DetectOverload(ctx, nil, func() { reports <- struct{}{} })
		for index, sample := range []struct {
			waiterCount int
			isReported  bool
		}{{1000, false}, {0, false}, {15, false}, {15, false}, {16, false}, {16, true}, {16, true}, {0, false}} {
			server.handshakes.mutex.Lock()
			server.handshakes.newWaiters.Init()
			for range sample.waiterCount {
				server.handshakes.newWaiters.PushBack(&handshake{})
			}
			server.handshakes.mutex.Unlock()
			time.Sleep(overloadSampleInterval)
			synctest.Wait()
			if isReported := len(reports) > 0; isReported != sample.isReported {
				t.Fatalf("isReported is %t after sample %d, expected %t", isReported, index, sample.isReported)
			} else if isReported {
				<-reports
			}
		}
	})
}
