package overload

import (
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/bench/driver"
	"quorate/internal/testutil"
)

const (
	largePutConcurrency = 32
	// minStallDuration is the time after which a proxy suspends the writes of a connection that has not answered a PING.
	minStallDuration = 30 * time.Millisecond
)

// startLargePuts returns the number of successful ones.
func (h *harness) startLargePuts(dialOptions ...grpc.DialOption) *atomic.Int64 {
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	return h.startHeavyWorker(largePutConcurrency, clientv3.OpPut(driver.KeyPrefix+"heavy", string(value)), dialOptions...)
}

// recordStalls records the scheduling delays of this process, independently of the servers.
// Each interval includes the large puts that were outstanding during the delay.
func recordStalls(largePutCount *atomic.Int64) (stopRecording func() []countInterval) {
	var stalls []countInterval
	var isStopped atomic.Bool
	var recorder sync.WaitGroup
	previousTime := time.Now()
	// The puts that are outstanding now may have met an unrecorded delay.
	previousCount := largePutCount.Load()
	stalls = append(stalls, countInterval{0, previousCount + largePutConcurrency})
	recorder.Go(func() {
		for isLast := false; !isLast; {
			isLast = isStopped.Load()
			time.Sleep(time.Millisecond)
			startCount := previousCount
			previousCount = largePutCount.Load()
			now := time.Now()
			if now.Sub(previousTime) >= minStallDuration {
				stalls = append(stalls, countInterval{startCount, largePutCount.Load() + largePutConcurrency})
			}
			previousTime = now
		}
	})
	return func() []countInterval {
		isStopped.Store(true)
		recorder.Wait()
		return stalls
	}
}

// requireShortDelays counts the delay of a small put in large puts, so that the machine's speed does not matter.
func requireShortDelays(t *testing.T, smallPuts []countInterval) {
	// Without a stall, the sum of the delays is about six times minDelaySum.
	const maxDelay, minDelaySum = largePutConcurrency / 4, 4 * largePutConcurrency
	// A closed loop sends few puts while they are slow. Weighting each delay by itself gives that of a put at a random time.
	var sum, squareSum int64
	for _, put := range smallPuts {
		delay := put.end - put.start
		sum += delay
		squareSum += delay * delay
	}
	if sum < minDelaySum {
		t.Skipf("this process is starved: the usable small puts span %d large puts, expected at least %d", sum, minDelaySum)
	}
	mean := squareSum / sum
	t.Logf("%d small puts waited for %d large puts on average", len(smallPuts), mean)
	if mean > maxDelay {
		t.Errorf("the mean delay is %d of %d outstanding large puts, expected at most %d", mean, largePutConcurrency, maxDelay)
	}
}

// A stall of this process pauses the heavy worker, which is the next test's case, so the puts around a stall do not count.
// The test does not run in parallel, because other load generators would cause stalls.
func TestSmallPutsOvertakeLargePutsOfAnotherWorker(t *testing.T) {
	h := startHarness(t, 1)
	h.startBothTiers()
	largePutCount := h.startLargePuts()
	stopRecording := recordStalls(largePutCount)
	defer stopRecording()
	smallPuts := h.runLightWorkers(largePutCount, 7*largePutConcurrency)
	stalls := stopRecording()
	requireShortDelays(t, slices.DeleteFunc(smallPuts, func(put countInterval) bool {
		return slices.ContainsFunc(stalls, func(stall countInterval) bool {
			return put.start <= stall.end && stall.start <= put.end
		})
	}))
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

// The writes of a silent connection return their credit, and all start at once when it answers (journal/starved-load-generator.md).
func TestKnownIssueLargePutsOfPausedWorkerDelaySmallPuts(t *testing.T) {
	testutil.ExpectFailure(t)
	h := startHarness(t, 1)
	h.startBothTiers()
	var isEnabled atomic.Bool
	largePutCount := h.startLargePuts(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return pausingSocket{socket, &isEnabled}, err
	}))
	isEnabled.Store(true)
	requireShortDelays(t, h.runLightWorkers(largePutCount, 6*largePutConcurrency))
}
