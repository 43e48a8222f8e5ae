package replica

import (
	"context"

	"quorate/internal/state/fsm"
)

// ProposeGroup submits the commands of group. It first passes those that are refused or already canceled to
// waiter.RefuseCommand. If it returns true, the replica owns group until it calls waiter.CompleteGroup.
//
// The commands of one client and PriorityNormal that take effect do so in the order of submission.
func (r *Replica) ProposeGroup(group *ProposalGroup, waiter GroupWaiter) (isPending bool) {
	return r.submitGroup(group, waiter)
}

func (p *pipeline) submitGroup(group *ProposalGroup, waiter GroupWaiter) (isPending bool) {
	group.waiter = waiter
	if isPending = p.admission.admitGroup(group); isPending {
		p.signalStage(StageConsensus)
	}
	return isPending
}

// ProposalWaiter waits for the outcome of a single command.
type ProposalWaiter interface {
	// CompleteProposal is called once, by a stage, and must not block.
	CompleteProposal(result *fsm.Result)
}

// Propose copies data and submits it as one command that no client is charged for.
// On error nothing was proposed and waiter is not called. A nil waiter discards the outcome.
func (r *Replica) Propose(data []byte, priority Priority, waiter ProposalWaiter) error {
	return r.submitSingle(newSingleCommand(appendCommand(nil, false, data), priority, waiter))
}

// singleCommand is a group of one command.
type singleCommand struct {
	group   ProposalGroup
	waiter  ProposalWaiter
	refusal error
	// canceled is nil if the command cannot be canceled.
	canceled <-chan struct{}
}

func newSingleCommand(payload []byte, priority Priority, waiter ProposalWaiter) *singleCommand {
	single := &singleCommand{waiter: waiter}
	single.group.commands = []groupCommand{single.group.extendPayload(internalClient, priority, payload)}
	return single
}

func (p *pipeline) submitSingle(single *singleCommand) error {
	p.submitGroup(&single.group, single)
	return single.refusal
}

func (s *singleCommand) IsCanceled(int) bool {
	select {
	case <-s.canceled:
		return true
	default:
		return false
	}
}

func (s *singleCommand) BuildSubstitute(int) []byte { return nil }

func (s *singleCommand) RefuseCommand(_ int, err error) { s.refusal = err }

func (s *singleCommand) CompleteGroup() {
	if result := s.group.GetResult(0); s.waiter != nil {
		s.waiter.CompleteProposal(result)
	} else {
		result.Deferred.Close()
	}
}

type resultChannel chan *fsm.Result

func (c resultChannel) CompleteProposal(result *fsm.Result) { c <- result }

// ProposeAndWait is the blocking form of Propose. The error includes the result's.
func (r *Replica) ProposeAndWait(ctx context.Context, data []byte) (fsm.Result, error) {
	return r.waitForProposal(ctx, newSingleCommand(appendCommand(nil, false, data), PriorityNormal, nil))
}

func (r *Replica) waitForProposal(ctx context.Context, single *singleCommand) (fsm.Result, error) {
	done := make(resultChannel, 1)
	single.waiter, single.canceled = done, ctx.Done()
	if err := r.submitSingle(single); err != nil {
		return fsm.Result{}, err
	}
	select {
	case result := <-done:
		return *result, result.Err
	case <-ctx.Done():
		return fsm.Result{}, ctx.Err()
	}
}
