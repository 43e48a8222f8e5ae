package replica

import (
	"bytes"
	"context"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

// Priority decides which proposals are refused first under overload.
type Priority uint8

const (
	// PriorityNormal is for ordinary writes.
	PriorityNormal Priority = iota
	// PriorityHigh is for lease renewals and maintenance, which have capacity of their own.
	PriorityHigh
)

// ProposalWaiter waits for the outcome of a command.
type ProposalWaiter interface {
	// CompleteProposal is called once, by the apply stage, and must not block or keep result.
	CompleteProposal(result *fsm.Result)
}

// Propose copies data and submits it as a command. On error nothing was proposed
// and waiter is not called. A nil waiter discards the outcome.
func (r *Replica) Propose(data []byte, priority Priority, waiter ProposalWaiter) error {
	return r.enqueueProposal(raft.EntryCommands, command{data: data}, priority, waiter)
}

func (p *pipeline) enqueueProposal(entryType raft.EntryType, c command, priority Priority, waiter ProposalWaiter) error {
	isNewBatch, err := p.proposals.enqueueCommand(entryType, c, priority, waiter)
	if isNewBatch {
		p.signalStage(StageConsensus)
	}
	return err
}

type resultChannel chan fsm.Result

func (c resultChannel) CompleteProposal(result *fsm.Result) {
	c <- fsm.Result{Response: bytes.Clone(result.Response), Err: result.Err, Revision: result.Revision}
}

// ProposeAndWait is the blocking form of Propose. The error includes the result's.
func (r *Replica) ProposeAndWait(ctx context.Context, data []byte) (fsm.Result, error) {
	return r.waitForProposal(ctx, raft.EntryCommands, data)
}

func (r *Replica) waitForProposal(ctx context.Context, entryType raft.EntryType, data []byte) (fsm.Result, error) {
	done := make(resultChannel, 1)
	if err := r.enqueueProposal(entryType, command{data: data}, PriorityNormal, done); err != nil {
		return fsm.Result{}, err
	}
	select {
	case result := <-done:
		return result, result.Err
	case <-ctx.Done():
		return fsm.Result{}, ctx.Err()
	}
}

func completeAll(waiters []ProposalWaiter, result *fsm.Result) {
	for _, waiter := range waiters {
		if waiter != nil {
			waiter.CompleteProposal(result)
		}
	}
}
