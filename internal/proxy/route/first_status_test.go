package route

import (
	"slices"
	"testing"
)

func TestTrialOfLoadedCandidateEndsAtItsFirstStatus(t *testing.T) {
	p := newWorld(t, 3, 1, "").proxies[0]
	p.Active.Status.Load = 10_000
	for load, expected := range map[int64]bool{0: true, 10_000: false} {
		candidate := p.connectEndpoint(p.selectEndpoint(func(e *endpointState) bool { return p.findUpstream(e) == nil }))
		status := *p.Active.Status
		status.Load = load
		if !p.HandleFirstStatus(candidate, &status) {
			t.Errorf("an upstream with load %d that is no candidate was removed", load)
		}
		p.candidate = candidate
		isNeeded := p.HandleFirstStatus(candidate, &status)
		isKept := p.candidate == candidate && slices.Contains(p.upstreams, candidate)
		if isNeeded != expected || isKept != expected {
			t.Errorf("with load %d, isNeeded is %v and isKept is %v, expected %v", load, isNeeded, isKept, expected)
		}
		p.removeUpstream(candidate, false)
	}
}
