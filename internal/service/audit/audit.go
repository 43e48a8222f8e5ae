package audit

import (
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/service/access"
	"quorate/internal/service/node"
	"quorate/internal/service/usage"
	"quorate/internal/state/fsm"
	"quorate/internal/state/quota"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	refusalLogInterval = 5 * time.Second
	// Refusals share a rate limit if the first refusalClassBytes of their texts have the same hash.
	// So a flood of one kind does not hide another, although texts contain sizes.
	refusalClassCount = 32
	refusalClassBytes = 24
	maxLoggedBytes    = 256
)

// limitErrors are the refusals at a limit whose code is not ResourceExhausted.
var limitErrors = []error{rpctypes.ErrGRPCRequestTooLarge, rpctypes.ErrGRPCTooManyOps, rpctypes.ErrGRPCLeaseTTLTooLarge, fsm.ErrWriteTooCostly, fsm.ErrLeaseFull}

// Log writes the lines of one replica. Any goroutine may use it.
type Log struct {
	node            *node.Node
	access          *access.Control
	refusalLimiters [refusalClassCount]logLimiter
}

// NewLog returns a Log that also observes the commands that n applies for other replicas.
func NewLog(n *node.Node, control *access.Control) *Log {
	l := &Log{node: n, access: control}
	n.Machine.ObserveLargeDeletes(l.logAppliedDelete)
	n.Machine.ObserveBreaks(l.logAppliedBreak)
	return l
}

// logLimiter admits one line per refusalLogInterval, and takes no lock.
type logLimiter struct {
	nextTime     atomic.Int64
	refusalCount atomic.Uint64
}

// countRefusals returns the number of refusals that the next line stands for, or 0 if it is not yet due.
func (l *logLimiter) countRefusals(count int) uint64 {
	l.refusalCount.Add(uint64(count))
	if now, nextTime := clock.ReadMonotonic(), l.nextTime.Load(); int64(now) >= nextTime && l.nextTime.CompareAndSwap(nextTime, int64(now+refusalLogInterval)) {
		return l.refusalCount.Swap(0)
	}
	return 0
}

// TruncateText returns a copy of at most maxLoggedBytes of text.
func TruncateText[Text string | []byte](text Text) string {
	return string(append([]byte(nil), text[:min(len(text), maxLoggedBytes)]...))
}

// DescribeCaller uses the local auth state. The user is empty if auth is disabled or the credentials do not verify.
func (l *Log) DescribeCaller(info rpc.CallInfo) usage.Caller {
	identity, _ := l.access.ConfirmCaller(info)
	return usage.Caller{User: TruncateText(identity.Name), Host: TruncateText(wire.GetOriginHost(info))}
}

// newCallerLogger also names connectionHost, because a client can claim any origin.
func (l *Log) newCallerLogger(info rpc.CallInfo, connectionHost, action string) *slog.Logger {
	caller := l.DescribeCaller(info)
	return l.node.Options.Logger.With("action", action, "user", caller.User, "host", caller.Host, "via", connectionHost)
}

// auditHandler writes lines of any level, because a log that has only the failed actions looks complete.
type auditHandler struct{ slog.Handler }

func (auditHandler) Enabled(context.Context, slog.Level) bool { return true }

func (l *Log) newAuditLogger(info rpc.CallInfo, connectionHost, action string) *slog.Logger {
	return slog.New(auditHandler{l.newCallerLogger(info, connectionHost, action).Handler()})
}

// BeginAction identifies the caller before the action can change its credentials, and returns the function that logs the outcome.
// Any client can cause failures, so only those of the root role are exempt from the rate limit.
func (l *Log) BeginAction(ctx context.Context, action string, details ...slog.Attr) (logOutcome func(err error)) {
	info := rpc.GetCallInfo(ctx)
	logResult := l.beginCallAudit(info, info.GetRemoteHost(), action, details...)
	return func(err error) { logResult(err) }
}

// beginCallAudit is BeginAction for a caller that connectionHost may relay. Only a success is logged with results.
func (l *Log) beginCallAudit(
	info rpc.CallInfo, connectionHost, action string, details ...slog.Attr,
) func(err error, results ...slog.Attr) {
	logger := l.newAuditLogger(info, connectionHost, action)
	isRoot := l.node.Replica.IsVerified() && l.access.CheckRootAccess(info) == nil
	return func(err error, results ...slog.Attr) {
		ctx := context.Background()
		switch {
		case err == nil:
			logger.LogAttrs(ctx, slog.LevelInfo, "audit", append(details, results...)...)
		case isRoot || l.countRefusals(status.Convert(err), 1) > 0:
			logger.LogAttrs(ctx, slog.LevelWarn, "audit", append(details, slog.String("error", status.Convert(err).Message()))...)
		}
	}
}

// LogLargeDelete gives the operator the revision for `quorate undo`. It clears result.LargeDelete, because a parked result is completed twice.
func (l *Log) LogLargeDelete(info rpc.CallInfo, connectionHost string, result *fsm.Result) {
	summary := result.LargeDelete
	result.LargeDelete = nil
	logDeleteSummary(l.newAuditLogger(info, connectionHost, "kv.delete"), result.Revision, summary)
}

// logAppliedDelete logs a delete that another replica serves, or whose call has failed. The serving replica may never learn that it committed.
func (l *Log) logAppliedDelete(userName string, revision int64, summary *fsm.DeleteSummary) {
	logDeleteSummary(l.newApplyLogger("kv.delete", userName), revision, summary)
}

// newApplyLogger returns the audit logger for a command that this replica applies but does not answer.
func (l *Log) newApplyLogger(action, userName string) *slog.Logger {
	logger := l.node.Options.Logger.With("action", action, "user", TruncateText(userName))
	if l.node.Machine.IsReplaying {
		logger = logger.With("replayed", true)
	}
	return slog.New(auditHandler{logger.Handler()})
}

func logDeleteSummary(logger *slog.Logger, revision int64, summary *fsm.DeleteSummary) {
	logger.Info("audit", "key", TruncateText(summary.Key), "rangeEnd", TruncateText(summary.End), "deleted", summary.KeyCount, "revision", revision)
}

func (l *Log) countRefusals(refusal *status.Status, count int) uint64 {
	var class [refusalClassBytes]byte
	copy(class[:], refusal.Message())
	return l.refusalLimiters[crc32.ChecksumIEEE(class[:])%refusalClassCount].countRefusals(count)
}

// LogRefusal logs a failed call of method, at a limited rate, if err is a refusal at a limit.
func (l *Log) LogRefusal(info rpc.CallInfo, connectionHost, method string, err error) {
	refusal := status.Convert(err)
	if refusal.Code() != codes.ResourceExhausted && !quota.IsExceeded(refusal) && !slices.ContainsFunc(limitErrors, func(limit error) bool {
		return status.Code(limit) == refusal.Code() && errors.Is(err, limit)
	}) {
		return
	}
	l.LogRefusals(info, connectionHost, method, refusal, 1)
}

// LogRefusals logs count calls of method that were refused alike, at a limited rate.
func (l *Log) LogRefusals(info rpc.CallInfo, connectionHost, method string, refusal *status.Status, count int) {
	if refusalCount := l.countRefusals(refusal, count); refusalCount > 0 {
		l.newCallerLogger(info, connectionHost, path.Base(method)).Warn("refused at a limit", "error", refusal.Message(), "count", refusalCount)
	}
}
