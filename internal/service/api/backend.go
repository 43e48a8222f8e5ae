package api

import (
	"sync/atomic"

	"quorate/internal/service/access"
	"quorate/internal/service/admin"
	"quorate/internal/service/audit"
	"quorate/internal/service/executor"
	"quorate/internal/service/largeread"
	"quorate/internal/service/node"
	"quorate/internal/service/usage"
)

// Backend lists the components that a replica's services share.
type Backend struct {
	Node       *node.Node
	Access     *access.Control
	Audit      *audit.Log
	LargeReads *largeread.Scheduler
	Executor   *executor.Executor
	Admin      *admin.Service
	// Sampler receives batches and streams from Executor, and unary calls from package monitor.
	Sampler *usage.Sampler

	// hasDroppedLockCalls is set once DropFormerLockCalls has succeeded.
	hasDroppedLockCalls atomic.Bool
}

// NewBackend creates the components for n.
func NewBackend(n *node.Node) *Backend {
	b := &Backend{Node: n, Access: access.NewControl(n), LargeReads: largeread.NewScheduler(n)}
	b.Audit = audit.NewLog(n, b.Access)
	b.Sampler = &usage.Sampler{IdentifyCaller: b.Audit.DescribeCaller}
	b.Executor = executor.New(n, b.Access, b.Audit, b.LargeReads, b.Sampler)
	n.Replica.SubscribeApplied(b.Executor.NotifyApplied)
	b.Admin = admin.NewService(n, b.Access, b.Audit, b.LargeReads, b.Sampler)
	return b
}
