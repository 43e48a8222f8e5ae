package auth

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

func newAttemptContext(ctx context.Context, hostIndex int) context.Context {
	return rpc.WithCallInfo(ctx, &rpc.CallDescription{Peer: rpc.NewPeer(&net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(hostIndex))}, nil)})
}

func TestCorrectLoginOvertakesWrongPasswords(t *testing.T) {
	const wrongCount = 200
	sharedConnection := newAttemptContext(t.Context(), 0)
	for name, getWrongAttempt := range map[string]func(index int) (context.Context, string){
		"an earlier burst":   func(int) (context.Context, string) { return newAttemptContext(t.Context(), 0), "alice" },
		"another user":       func(int) (context.Context, string) { return newAttemptContext(t.Context(), 0), "root" },
		"another host":       func(int) (context.Context, string) { return newAttemptContext(t.Context(), 1), "alice" },
		"another connection": func(int) (context.Context, string) { return sharedConnection, "alice" },
		"many user names":    func(index int) (context.Context, string) { return sharedConnection, strconv.Itoa(index) },
	} {
		t.Run(name, func(t *testing.T) {
			queue, started, released := &hashQueue{freeSlotCount: 1}, make(chan struct{}), make(chan struct{})
			waitForWaiters := func(expectedCount int) {
				testutil.WaitUntil(t, "the attempts are queued", func() bool {
					queue.mutex.Lock()
					defer queue.mutex.Unlock()
					return len(queue.waiters) == expectedCount
				})
			}
			var attempts sync.WaitGroup
			hashCount := 0
			for index := range wrongCount {
				ctx, user := getWrongAttempt(index)
				attempts.Go(func() {
					_ = queue.runQueued(ctx, user, func() error {
						if hashCount++; hashCount == 1 {
							close(started)
						}
						<-released
						return rpctypes.ErrGRPCAuthFailed
					})
				})
			}
			<-started
			waitForWaiters(wrongCount - 1)
			precedingCount := 0
			attempts.Go(func() {
				_ = queue.runQueued(newAttemptContext(t.Context(), 0), "alice", func() error {
					precedingCount = hashCount
					return nil
				})
			})
			waitForWaiters(wrongCount)
			close(released)
			if attempts.Wait(); precedingCount != 1 || hashCount != wrongCount || queue.freeSlotCount != 1 {
				t.Fatalf("%d of %d wrong attempts preceded the correct one and %d slots are free, expected 1 of %d and 1", precedingCount, hashCount, queue.freeSlotCount, wrongCount)
			}
		})
	}
}

func TestWrongPasswordsBehindProxyDelayNoOtherHost(t *testing.T) {
	queue, rackProxy := &hashQueue{}, rpc.NewPeer(nil, nil)
	describeWorker := func(hostID, workerID int) rpc.CallInfo {
		return &rpc.CallDescription{Peer: rackProxy, Metadata: metadata.Pairs(rpc.ClientMetadataKey, fmt.Sprint(hostID, "/", workerID))}
	}
	// These logins time out in the queue, which says nothing about their passwords.
	canceled, cancel := context.WithCancel(rpc.WithCallInfo(t.Context(), describeWorker(2, 0)))
	cancel()
	for range 100 {
		if err := queue.runQueued(canceled, "worker", nil); !errors.Is(err, context.Canceled) {
			t.Fatalf("error of a canceled login is %v", err)
		}
	}
	var correct []*hashWaiter
	for index := range 16 {
		if queue.enqueueWaiter(describeWorker(1, index), strconv.Itoa(index)); index < 4 {
			correct = append(correct, queue.enqueueWaiter(describeWorker(2, index), "worker"))
		}
	}
	if !slices.Contains(correct, queue.selectWaiterLocked()) {
		t.Fatal("a guess of another host precedes the logins of one user")
	}
}

func TestReconnectingGuesserBehindProxyStarvesNoLogin(t *testing.T) {
	// A login from the guesser's own host differs in nothing from a guess, so it has a turn when it is the newest.
	for host, maxPrecedingCount := range map[string]int{"other": 0, "guesser": 1} {
		queue, proxy, connectionCount := &hashQueue{}, rpc.NewPeer(nil, nil), 0
		enqueueLogin := func(host, user string) *hashWaiter {
			connectionCount++
			pairs := metadata.Pairs(rpc.ClientMetadataKey, strconv.Itoa(connectionCount), wire.OriginMetadataKey, host)
			return queue.enqueueWaiter(&rpc.CallDescription{Peer: proxy, Metadata: pairs}, user)
		}
		for index := range 8 {
			enqueueLogin("guesser", strconv.Itoa(index))
		}
		correct := []*hashWaiter{enqueueLogin(host, "worker"), enqueueLogin(host, "worker")}
		for precedingCount := 0; !slices.Contains(correct, queue.selectWaiterLocked()); precedingCount++ {
			if precedingCount == maxPrecedingCount {
				t.Fatalf("more than %d guesses precede the logins from the host %q", maxPrecedingCount, host)
			}
		}
	}
}

func TestGuesserOnSameHostDoesNotStarveUserAfterOneWrongPassword(t *testing.T) {
	queue := &hashQueue{freeSlotCount: 1}
	_ = queue.runQueued(newAttemptContext(t.Context(), 1), "worker", func() error { return rpctypes.ErrGRPCAuthFailed })
	queue.freeSlotCount = 0
	correct := queue.enqueueWaiter(rpc.GetCallInfo(newAttemptContext(t.Context(), 1)), "worker")
	for index := range 100 {
		guess := queue.enqueueWaiter(rpc.GetCallInfo(newAttemptContext(t.Context(), 1)), strconv.Itoa(index))
		if queue.selectWaiterLocked() == correct {
			return
		}
		queue.removeWaiterLocked(guess, nil)
	}
	t.Error("100 later guesses, each with a new connection and user name, preceded the login")
}

func TestRepeatedWrongPasswordNeedsNoHash(t *testing.T) {
	hasher := newPasswordHasher(1)
	passwordHash := testutil.RequireResult(hasher.hashPassword(t.Context(), "correct"))(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, freeSlotCount := range []int{1, 0} {
		hasher.queue.freeSlotCount = freeSlotCount
		if err := hasher.checkPassword(ctx, "alice", passwordHash, "wrong"); !errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
			t.Fatalf("with %d free slots the error is %v, expected %v", freeSlotCount, err, rpctypes.ErrGRPCAuthFailed)
		}
	}
	hasher.queue.freeSlotCount = 1
	testutil.RequireNoError(t, hasher.checkPassword(ctx, "alice", passwordHash, "correct"))
}
