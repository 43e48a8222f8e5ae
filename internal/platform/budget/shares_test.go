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

func TestChargesToSenderLeaveRoomForItsOtherWorkers(t *testing.T) {
	const limit, cost = 1 << 24, 1 << 10
	heavyWorker, lightWorker := ClientPath{1, 1}, ClientPath{1, 2}
	for _, initialFreeCost := range []int{limit, limit / 2, limit / 4} {
		var shares Shares
		freeCost, senderCost, workerCost := initialFreeCost, 0, 0
		for ; shares.TryAcquireForSender(heavyWorker, cost, freeCost, limit); freeCost -= cost {
			senderCost += cost
		}
		for ; shares.TryAcquire(heavyWorker, cost, freeCost, limit); freeCost -= cost {
			workerCost += cost
		}
		if senderCost == 0 || senderCost > limit/undividedShareDivisor || !shares.TryAcquire(lightWorker, cost, freeCost, limit) {
			t.Fatalf("initialFreeCost %d: senderCost is %d and workerCost %d, expected both and room for another worker", initialFreeCost, senderCost, workerCost)
		}
		shares.Release(heavyWorker, workerCost)
		shares.Release(lightWorker, cost)
		if shares.IsEmpty() {
			t.Fatalf("shares are empty with senderCost %d", senderCost)
		}
		if shares.ReleaseForSender(heavyWorker, senderCost); !shares.IsEmpty() {
			t.Fatalf("shares are %+v, expected no charge", shares)
		}
	}
}
