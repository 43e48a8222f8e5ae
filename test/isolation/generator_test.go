package isolation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// largeValueCount keys have a value of 1 MiB.
const largeValueCount = 128

func formatLargeKey(index int) string { return fmt.Sprint("large/", index) }

// generator builds valid requests whose cost is far above their size.
type generator struct {
	random        *rand.Rand
	deletesRanges bool
	// root may compact.
	root *clientv3.Client
}

// drawSize returns a number from 1 to about maxSize whose logarithm is uniform.
func (g generator) drawSize(maxSize int) int {
	return int(math.Pow(float64(maxSize), g.random.Float64()))
}

func (g generator) drawRange() (key, end string) {
	length := g.drawSize(*keyCount)
	start := g.random.IntN(*keyCount - length + 1)
	return formatKey(start), formatKey(start + length)
}

func (g generator) drawCompare(int) clientv3.Cmp {
	key, end := g.drawRange()
	return []clientv3.Cmp{
		clientv3.Compare(clientv3.Value(key), "!=", "x"),
		clientv3.Compare(clientv3.Version(key), "<", 1<<40),
		clientv3.Compare(clientv3.ModRevision(key), "<", g.drawSize(1<<30)),
	}[g.random.IntN(3)].WithRange(end)
}

func (g generator) drawRead(int) clientv3.Op {
	key, end := g.drawRange()
	order := clientv3.WithSort(clientv3.SortTarget(g.random.IntN(5)), clientv3.SortOrder(g.random.IntN(3)))
	if g.random.IntN(16) == 0 {
		return clientv3.OpGet("large/", clientv3.WithPrefix(), order, clientv3.WithLimit(int64(g.drawSize(16))))
	}
	return clientv3.OpGet(key, clientv3.WithRange(end), order, []clientv3.OpOption{
		clientv3.WithCountOnly(), clientv3.WithKeysOnly(), clientv3.WithLimit(int64(g.drawSize(100_000))), clientv3.WithMinModRev(1 << 40),
	}[g.random.IntN(4)])
}

func (g generator) drawPut(int) clientv3.Op {
	return clientv3.OpPut(formatKey(g.random.IntN(*keyCount)), "", clientv3.WithPrevKV())
}

func (g generator) drawDelete(int) clientv3.Op {
	key, end := g.drawRange()
	if g.random.IntN(16) == 0 {
		return clientv3.OpDelete(key, clientv3.WithRange(end), clientv3.WithPrevKV())
	}
	return clientv3.OpDelete(key, clientv3.WithRange(end))
}

func (g generator) drawOperations() []clientv3.Op {
	switch choice := g.random.IntN(12); {
	case choice < 3:
		return buildList(g.drawSize(32), g.drawRead)
	case choice < 5:
		return append(buildList(g.drawSize(32), g.drawRead), g.drawPut(0))
	case choice < 7:
		return buildList(g.drawSize(32), func(index int) clientv3.Op {
			return clientv3.OpPut(formatLargeKey(index), "", clientv3.WithIgnoreValue())
		})
	case choice < 8 && g.deletesRanges:
		return buildList(g.drawSize(32), g.drawDelete)
	}
	return buildList(g.drawSize(64), func(int) clientv3.Op { return clientv3.OpTxn(nil, buildList(g.drawSize(64), g.drawPut), nil) })
}

// sendRequest sends one transaction, which it may abandon, and sometimes compacts at its revision.
func (g generator) sendRequest(ctx context.Context, client *clientv3.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(time.Duration(g.drawSize(10_000))*10*time.Millisecond, cancel).Stop()
	response, err := client.Txn(ctx).If(buildList(g.random.IntN(2)*g.drawSize(32), g.drawCompare)...).Then(g.drawOperations()...).Commit()
	if err == nil && g.random.IntN(100) == 0 {
		_, err = g.root.Compact(ctx, response.Header.Revision)
	}
	if errors.Is(err, rpctypes.ErrDuplicateKey) || errors.Is(err, rpctypes.ErrCompacted) {
		return nil
	}
	return err
}
