// Package admin implements the operators' methods: etcd's Cluster and Maintenance services, quotas, usage reports
// and the cluster version.
package admin

import (
	"quorate/internal/service/access"
	"quorate/internal/service/audit"
	"quorate/internal/service/largeread"
	"quorate/internal/service/node"
	"quorate/internal/service/usage"
)

// Service holds what the operators' methods share.
type Service struct {
	node       *node.Node
	access     *access.Control
	audit      *audit.Log
	largeReads *largeread.Scheduler
	sampler    *usage.Sampler
	rollback   rollbackAlarm
}

// NewService returns a Service whose Register methods add it to a router.
func NewService(
	n *node.Node, control *access.Control, auditLog *audit.Log, largeReads *largeread.Scheduler, sampler *usage.Sampler,
) *Service {
	return &Service{node: n, access: control, audit: auditLog, largeReads: largeReads, sampler: sampler}
}
