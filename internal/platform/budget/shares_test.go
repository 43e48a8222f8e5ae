package budget

import "testing"

func TestWorkersOnlyDivideTheShareOfTheirSender(t *testing.T) {
	const limit = 1 << 16
	var shares Shares
	usedCost := 0
	acquireAll := func(getClient func() ClientPath) (count int) {
		for ; shares.TryAcquire(getClient(), 1, limit-usedCost, limit); count++ {
			usedCost++
		}
		return count
	}
	heavyCount := acquireAll(func() ClientPath { return ClientPath{1, 0} })
	neighborCount := acquireAll(func() ClientPath { return ClientPath{1, uint64(usedCost)} })
	otherCount := acquireAll(func() ClientPath { return ClientPath{2, 0} })
	if heavyCount+neighborCount > limit/2 || min(neighborCount, otherCount) < limit/32 {
		t.Errorf("a worker got %d, the others of its sender %d, and another sender %d of %d", heavyCount, neighborCount, otherCount, limit)
	}
}
