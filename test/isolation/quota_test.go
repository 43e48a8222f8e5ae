package isolation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
)

// fillQuota calls add with consecutive indexes until the quota refuses it, which must happen below maxCount.
func (h *harness) fillQuota(t *testing.T, maxCount, concurrency int, add func(client *clientv3.Client, index int) error) {
	t.Helper()
	var nextIndex, addedCount atomic.Int64
	h.runCounted(t, concurrency, concurrency, func(client *clientv3.Client, _ int) error {
		for ; addedCount.Load() < int64(maxCount); addedCount.Add(1) {
			if err := add(client, int(nextIndex.Add(1))); errors.Is(err, rpctypes.ErrNoSpace) {
				return nil
			} else if err != nil {
				return err
			}
		}
		return fmt.Errorf("%d requests were accepted, expected a refusal", maxCount)
	})
}

func TestLeasesCountTowardQuota(t *testing.T) {
	quotaMiB := max(*keyCount/62_500, 1)
	h := startHarness(t, fmt.Sprintf("--quota=%dMiB", quotaMiB))
	h.runBesideLightClients(t, "lease grants", func(t *testing.T) {
		h.fillQuota(t, 5000*quotaMiB, 64, func(client *clientv3.Client, _ int) error {
			_, err := client.Grant(t.Context(), 3600)
			return err
		})
	})
}

func TestAuthDataCountsTowardQuota(t *testing.T) {
	h := startHarness(t, "--quota=2MiB")
	root := h.rootClients[0]
	formatRole := func(index int) string { return fmt.Sprint(index, strings.Repeat("r", 256<<10)) }
	h.fillQuota(t, 10, 1, func(_ *clientv3.Client, index int) error {
		_, err := root.RoleAdd(t.Context(), formatRole(index))
		return err
	})
	_, err := root.Put(t.Context(), "key", "")
	requireRefusal(t, err, "database space exceeded")
	testutil.RequireResult(root.RoleDelete(t.Context(), formatRole(1)))(t)
	testutil.RequireResult(root.Put(t.Context(), "key", ""))(t)
}

func TestFullClusterStaysWithinMemoryLimit(t *testing.T) {
	if !*fillsQuota {
		t.Skip("needs -fill-quota")
	}
	for _, valueBytes := range []int{100, 10_000} {
		t.Run(fmt.Sprint("valueBytes=", valueBytes), func(t *testing.T) {
			h, value := startHarness(t), strings.Repeat("v", valueBytes)
			h.runBesideLightClients(t, "puts until the quota is full", func(t *testing.T) {
				h.fillQuota(t, *memoryLimitMiB<<20/valueBytes/putsPerTxn, 32, func(client *clientv3.Client, index int) error {
					return putKeyGroup(t.Context(), client, index*putsPerTxn, 1, value)
				})
				// Overwrites fill the history too. They need room, which the puts in flight have exceeded.
				const freedBytes = 64 << 20
				freedCount := freedBytes / (valueBytes + 64)
				client := h.heavyClients[0]
				testutil.RequireResult(client.Delete(t.Context(), formatKey(0), clientv3.WithRange(formatKey(freedCount))))(t)
				remainingCount := testutil.RequireResult(client.Get(t.Context(), keyPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count
				for range 4 {
					h.runHeavyLoad(t, 32, func(ctx context.Context, client *clientv3.Client, random *rand.Rand) error {
						return putKeyGroup(ctx, client, freedCount+random.IntN(int(remainingCount)), 1, value)
					})
				}
			})
			h.requireRestartWithinLimit(t)
		})
	}
}
