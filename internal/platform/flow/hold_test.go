package flow

import (
	"testing"
	"time"
)

func TestHeldRequestDelaysOnlyItsClient(t *testing.T) {
	var queue Queue[int]
	queue.Initialize(1 << 20)
	held, later, other := &Request[int]{ClientID: 1, Cost: 10, IsHeld: true}, &Request[int]{ClientID: 1, Cost: 1}, &Request[int]{ClientID: 2, Cost: 20}
	if verdicts := [...]Verdict{queue.AddRequest(1, held), queue.AddRequest(1, later), queue.AddRequest(1, other)}; verdicts != [...]Verdict{Waiting, Waiting, Started} {
		t.Fatalf("the verdicts are %v, expected only the other client's request to start", verdicts)
	}
	queue.FinishRequest(time.Minute, other, 0)
	if queue.TakeStarted(time.Minute) != nil || len(queue.TakeRefused(time.Minute))+len(queue.TakeAll()) > 0 {
		t.Fatal("a request of the held client was taken")
	}
	queue.ReleaseHold(time.Minute, held)
	if queue.TakeStarted(time.Minute) != held || queue.TakeStarted(time.Minute) != later {
		t.Error("the released requests did not start in the order of their arrival")
	}
}

func TestHeldRequestsAreExemptFromClientLimit(t *testing.T) {
	var queue Queue[int]
	queue.Initialize(1 << 20)
	held := &Request[int]{Cost: maxClientCost, IsHeld: true}
	verdicts := [...]Verdict{queue.AddRequest(1, held), queue.AddRequest(1, &Request[int]{Cost: maxClientCost}), queue.AddRequest(1, &Request[int]{Cost: 1})}
	if expected := [...]Verdict{Waiting, Waiting, Refused}; verdicts != expected {
		t.Fatalf("the verdicts are %v, expected %v", verdicts, expected)
	}
	if queue.AddRequest(1, &Request[int]{Cost: 1 << 19, IsHeld: true}) != Refused {
		t.Error("a held request exceeds its client's share of maxWaitingCost, expected a refusal")
	}
}

func TestHeldRequestsOfFewKilobytesAreExemptFromClientLimit(t *testing.T) {
	var queue Queue[int]
	queue.Initialize(1 << 20)
	for index := range 3000 {
		if verdict := queue.AddRequest(1, &Request[int]{Cost: ComputeCost(8000), IsHeld: true}); verdict != Waiting {
			t.Fatalf("the verdict of request %d is %v, expected %v", index, verdict, Waiting)
		}
	}
}
