package raft

import "testing"

func TestPreVoteNeedsLaterTermAndCommitBound(t *testing.T) {
	for name, test := range map[string]struct {
		request   Message
		isGranted bool
	}{
		"later term, at the bound":    {Message{Term: 3, Index: 5, LogTerm: 2}, true},
		"own term, at the bound":      {Message{Term: 2, Index: 5, LogTerm: 2}, false},
		"later term, below the bound": {Message{Term: 3, Index: 4, LogTerm: 2}, false},
	} {
		follower := newTestCluster(t, 3, false).listFollowers()[0]
		state := RecoveredState{HardState: HardState{Term: 2}, Membership: follower.log.getMembership(), CommitBound: CommitBound{Index: 5, Term: 2}}
		voter := NewNode(follower.config, state, Time{})
		voter.SetTime(Time{Boot: maxPromise, Raw: maxPromise})
		test.request.Type, test.request.From = MessagePreVote, follower.leaderID
		voter.HandleMessage(&test.request)
		if responses := voter.TakeMessages(); len(responses) != 1 || responses[0].IsRejected == test.isGranted {
			t.Errorf("%s: responses are %+v, expected one with isGranted %t", name, responses, test.isGranted)
		}
	}
}
