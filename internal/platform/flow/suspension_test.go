package flow

import "testing"

func TestSuspendedRequestsLimitOnlyTheirOwnClient(t *testing.T) {
	const suspendedCount = 16
	var queue Queue[int]
	queue.Initialize(1 << 20)
	addRequest := func(clientID uint64, expected Verdict) *Request[int] {
		t.Helper()
		request := &Request[int]{ClientID: clientID, Cost: maxLargeCost / suspendedCount}
		if verdict := queue.AddRequest(origin, request); verdict != expected {
			t.Fatalf("the verdict for client %d is %v, expected %v", clientID, verdict, expected)
		}
		return request
	}
	requireStarted := func(expected *Request[int]) {
		t.Helper()
		if started := queue.TakeStarted(origin); started != expected {
			t.Fatalf("TakeStarted returned %p, expected %p", started, expected)
		}
	}
	suspended := make([]*Request[int], suspendedCount)
	for index := range suspended {
		suspended[index] = addRequest(1, Started)
		queue.SuspendRequest(suspended[index])
	}
	limited := addRequest(1, Waiting)
	other := addRequest(2, Waiting)
	requireStarted(other)
	queue.CancelRequest(other)
	requireStarted(nil)
	queue.FinishSuspendedRequest(suspended[0])
	requireStarted(limited)
	for _, request := range suspended[1:] {
		queue.FinishSuspendedRequest(request)
	}
	if len(queue.suspendedCosts) != 0 {
		t.Errorf("suspendedCosts is %v, expected no entry", queue.suspendedCosts)
	}
}
