package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// These limits count only time in which the watcher's endpoint answers on another connection.
const (
	// maxIdleDelay outlasts TCP's backoff after a partition.
	maxIdleDelay = 30 * time.Second
	// maxFaultFreeDelay applies without faults.
	maxFaultFreeDelay = 1500 * time.Millisecond
)

// runIdleWatcher writes one event at a time for a watcher whose connection then stays silent, so no later write can carry an unsent event.
func (a *extendedAudit) runIdleWatcher(index int, client *clientv3.Client) {
	key, probeClient := fmt.Sprint("/extended/idle/", index), a.clients[index%len(a.clients)]
	for a.sleepRandomly(100 * time.Millisecond) {
		ctx, cancel := context.WithCancel(a.ctx)
		revisions := make(chan int64, 1024)
		go func() {
			defer close(revisions)
			stream, err := etcdserverpb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
			if err == nil {
				err = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte(key)}}})
			}
			for err == nil {
				var response *etcdserverpb.WatchResponse
				if response, err = stream.Recv(); response.GetCanceled() {
					return
				} else if response.GetCreated() {
					revisions <- 0
				}
				for _, event := range response.GetEvents() {
					revisions <- event.Kv.ModRevision
				}
			}
		}()
		for _, isOpen := <-revisions; isOpen && a.sleepRandomly(50*time.Millisecond); {
			// A response of any size races with the event.
			if rand.IntN(16) == 0 {
				go func() {
					_, _ = a.sendRequest(client, clientv3.OpGet(fmt.Sprint(valuePrefix, rand.IntN(valueKeyCount))))
				}()
			} else if rand.IntN(2) == 0 {
				time.AfterFunc(rand.N(20*time.Millisecond), func() { _, _ = a.sendRequest(client, clientv3.OpGet(key)) })
			}
			if response, err := a.sendRequest(a.chooseClient(), clientv3.OpPut(key, "v")); err == nil {
				isOpen = a.waitForEvent(probeClient, revisions, response.Put().Header.Revision)
			}
			if !*useFaults && rand.IntN(4) == 0 {
				a.checkIdleRead(client, key)
			}
		}
		cancel()
	}
}

// checkIdleRead detects a response that is never flushed, which the other checkers count as an unknown outcome.
func (a *extendedAudit) checkIdleRead(client *clientv3.Client, key string) {
	startTime := time.Now()
	_, err := a.sendRequest(client, clientv3.OpGet(key))
	a.addCount("idle reads", 1)
	if delay := time.Since(startTime); delay > maxFaultFreeDelay {
		a.reportViolation("idle-read", "a read at %s ended after %v with the error %v, expected at most %v", client.Endpoints()[0], delay, err, maxFaultFreeDelay)
	}
}

func (a *extendedAudit) waitForEvent(probeClient *clientv3.Client, revisions chan int64, expected int64) (isOpen bool) {
	const probeInterval = 250 * time.Millisecond
	for delay := time.Duration(0); delay < maxIdleDelay; {
		select {
		case revision, isOpen := <-revisions:
			if !isOpen && delay < time.Second {
				return false
			}
			if !isOpen || revision >= expected {
				if a.addCount("idle events", 1); delay >= time.Second {
					a.addCount("idle events later than 1 s", 1)
					a.logStep("idle event %d at %s was %v late; stream open: %t", expected, probeClient.Endpoints()[0], delay, isOpen)
				}
				return isOpen
			}
		case <-time.After(probeInterval):
			if _, err := a.sendRequest(probeClient, clientv3.OpGet("/absent")); err == nil {
				if delay += probeInterval; delay == maxFaultFreeDelay && !*useFaults {
					a.reportViolation("idle-watch", "%s did not deliver revision %d within %v", probeClient.Endpoints()[0], expected, delay)
				}
			}
		}
	}
	a.reportViolation("idle-watch", "%s did not deliver revision %d within %v", probeClient.Endpoints()[0], expected, maxIdleDelay)
	return false
}
