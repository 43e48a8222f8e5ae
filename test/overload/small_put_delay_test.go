package overload

import (
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/bench/driver"
)

const largePutConcurrency = 32

// startLargePuts returns the number of successful ones.
func (h *harness) startLargePuts(dialOptions ...grpc.DialOption) *atomic.Int64 {
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	return h.startHeavyWorker(largePutConcurrency, clientv3.OpPut(driver.KeyPrefix+"heavy", string(value)), dialOptions...)
}

// requireShortDelays counts the delay of a small put in large puts, so that the machine's speed does not matter.
func (h *harness) requireShortDelays(largePutCount *atomic.Int64) {
	const maxDelay = largePutConcurrency / 4
	// A closed loop sends few puts while they are slow. Weighting each delay by itself gives that of a put at a random time.
	var sum, squareSum int64
	for _, delay := range h.runLightWorkers(largePutCount, 6*largePutConcurrency) {
		sum += delay
		squareSum += delay * delay
	}
	mean := squareSum / max(sum, 1)
	h.t.Logf("a small put waited for %d large puts on average", mean)
	if mean > maxDelay {
		h.t.Errorf("the mean delay is %d of %d outstanding large puts, expected at most %d", mean, largePutConcurrency, maxDelay)
	}
}

// The count includes this process's own scheduling delay, so the test does not run in parallel with other load generators.
func TestSmallPutsOvertakeLargePutsOfAnotherWorker(t *testing.T) {
	h := startHarness(t, 1)
	h.startBothTiers()
	raiseClientPriority(t)
	h.requireShortDelays(h.startLargePuts())
}

// pausingSocket reads nothing for the first 400 ms of every 600 ms, so its client does not answer PINGs then.
type pausingSocket struct {
	net.Conn
	isEnabled *atomic.Bool
}

func (s pausingSocket) Read(buffer []byte) (int, error) {
	const period, pauseDuration = 600 * time.Millisecond, 400 * time.Millisecond
	if s.isEnabled.Load() {
		time.Sleep(pauseDuration - time.Duration(time.Now().UnixNano())%period)
	}
	return s.Conn.Read(buffer)
}

// The writes of a silent connection return their credit, and must not all start at once when it answers.
func TestSmallPutsOvertakeLargePutsOfPausedWorker(t *testing.T) {
	h := startHarness(t, 1)
	h.startBothTiers()
	raiseClientPriority(t)
	var isEnabled atomic.Bool
	largePutCount := h.startLargePuts(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return pausingSocket{socket, &isEnabled}, err
	}))
	isEnabled.Store(true)
	h.requireShortDelays(largePutCount)
}
