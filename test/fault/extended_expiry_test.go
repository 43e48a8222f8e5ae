package fault

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// runMassExpiries lets more leases fall due at once than one entry may expire. Replicas
// that restart in the middle must end in the same state, which the state hashes check.
func (a *extendedAudit) runMassExpiries() {
	const leaseCount, ttlSeconds = 1500, 4
	for round := 0; a.sleepRandomly(2 * time.Second); round++ {
		prefix, client := fmt.Sprintf("/extended/expiry/%d/", round), a.chooseClient()
		earliestExpiry := a.recorder.ReadClock() + ttlSeconds*time.Second
		ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
		var keyCount atomic.Int64
		var requests sync.WaitGroup
		for index := range leaseCount {
			requests.Go(func() {
				grant, err := client.Grant(ctx, ttlSeconds)
				if err == nil {
					_, err = client.Put(ctx, fmt.Sprint(prefix, index), "", clientv3.WithLease(grant.ID))
				}
				if err == nil {
					keyCount.Add(1)
				}
			})
		}
		requests.Wait()
		cancel()
		for a.sleepRandomly(50 * time.Millisecond) {
			response, err := a.sendRequest(a.chooseClient(), clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))
			if err != nil {
				continue
			}
			count := response.Get().Count
			if remaining := earliestExpiry - a.recorder.ReadClock(); remaining > 0 && count < keyCount.Load() {
				a.reportViolation("mass-expiry", "%s has %d of %d keys %v before their TTL ends", prefix, count, keyCount.Load(), remaining)
			}
			if count == 0 {
				a.addCount("keys in mass expiries", int(keyCount.Load()))
				break
			}
		}
	}
}
