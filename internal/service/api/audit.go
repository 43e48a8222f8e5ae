package api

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
	"quorate/internal/service/usage"
	"quorate/internal/state/auth"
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

func truncateText[Text string | []byte](text Text) string {
	return string(append([]byte(nil), text[:min(len(text), maxLoggedBytes)]...))
}

// describeCaller uses the local auth state. The user is empty if auth is disabled or the credentials do not verify.
func (b *Backend) describeCaller(info rpc.CallInfo) usage.Caller {
	identity, _ := b.confirmCaller(info)
	return usage.Caller{User: truncateText(identity.Name), Host: truncateText(wire.GetOriginHost(info))}
}

// newCallerLogger also names connectionHost, because a client can claim any origin.
func (b *Backend) newCallerLogger(info rpc.CallInfo, connectionHost, action string) *slog.Logger {
	caller := b.describeCaller(info)
	return b.options.Logger.With("action", action, "user", caller.User, "host", caller.Host, "via", connectionHost)
}

// auditHandler writes lines of any level, because a log that has only the failed actions looks complete.
type auditHandler struct{ slog.Handler }

func (auditHandler) Enabled(context.Context, slog.Level) bool { return true }

func (b *Backend) newAuditLogger(info rpc.CallInfo, connectionHost, action string) *slog.Logger {
	return slog.New(auditHandler{b.newCallerLogger(info, connectionHost, action).Handler()})
}

// beginAudit identifies the caller before the action can change its credentials, and returns the function that logs the outcome.
// Any client can cause failures, so only those of the root role are exempt from the rate limit.
func (b *Backend) beginAudit(ctx context.Context, action string, details ...slog.Attr) (logOutcome func(err error)) {
	info := rpc.GetCallInfo(ctx)
	logResult := b.beginCallAudit(info, info.GetRemoteHost(), action, details...)
	return func(err error) { logResult(err) }
}

// beginCallAudit is beginAudit for a caller that connectionHost may relay. Only a success is logged with results.
func (b *Backend) beginCallAudit(
	info rpc.CallInfo, connectionHost, action string, details ...slog.Attr,
) func(err error, results ...slog.Attr) {
	logger := b.newAuditLogger(info, connectionHost, action)
	isRoot := b.replica.IsVerified() && b.CheckRootAccess(info) == nil
	return func(err error, results ...slog.Attr) {
		ctx := context.Background()
		switch {
		case err == nil:
			logger.LogAttrs(ctx, slog.LevelInfo, "audit", append(details, results...)...)
		case isRoot || b.countRefusals(status.Convert(err), 1) > 0:
			logger.LogAttrs(ctx, slog.LevelWarn, "audit", append(details, slog.String("error", status.Convert(err).Message()))...)
		}
	}
}

// logLargeDelete gives the operator the revision for `quorate undo`. It clears result.LargeDelete, because a parked result is completed twice.
func (b *Backend) logLargeDelete(info rpc.CallInfo, connectionHost string, result *fsm.Result) {
	summary := result.LargeDelete
	result.LargeDelete = nil
	logDeleteSummary(b.newAuditLogger(info, connectionHost, "kv.delete"), result.Revision, summary)
}

// logAppliedDelete logs a delete that another replica serves, or whose call has failed. The serving replica may never learn that it committed.
func (b *Backend) logAppliedDelete(userName string, revision int64, summary *fsm.DeleteSummary) {
	logDeleteSummary(b.newApplyLogger("kv.delete", userName), revision, summary)
}

// newApplyLogger returns the audit logger for a command that this replica applies but does not answer.
func (b *Backend) newApplyLogger(action, userName string) *slog.Logger {
	logger := b.options.Logger.With("action", action, "user", truncateText(userName))
	if b.machine.IsReplaying {
		logger = logger.With("replayed", true)
	}
	return slog.New(auditHandler{logger.Handler()})
}

func logDeleteSummary(logger *slog.Logger, revision int64, summary *fsm.DeleteSummary) {
	logger.Info("audit", "key", truncateText(summary.Key), "rangeEnd", truncateText(summary.End), "deleted", summary.KeyCount, "revision", revision)
}

func (b *Backend) countRefusals(refusal *status.Status, count int) uint64 {
	var class [refusalClassBytes]byte
	copy(class[:], refusal.Message())
	return b.refusalLimiters[crc32.ChecksumIEEE(class[:])%refusalClassCount].countRefusals(count)
}

// LogRefusal logs a failed call of method, at a limited rate, if err is a refusal at a limit.
func (b *Backend) LogRefusal(info rpc.CallInfo, connectionHost, method string, err error) {
	refusal := status.Convert(err)
	if refusal.Code() != codes.ResourceExhausted && !quota.IsExceeded(refusal) && !slices.ContainsFunc(limitErrors, func(limit error) bool {
		return status.Code(limit) == refusal.Code() && errors.Is(err, limit)
	}) {
		return
	}
	b.logRefusals(info, connectionHost, method, refusal, 1)
}

func (b *Backend) logRefusals(info rpc.CallInfo, connectionHost, method string, refusal *status.Status, count int) {
	if refusalCount := b.countRefusals(refusal, count); refusalCount > 0 {
		b.newCallerLogger(info, connectionHost, path.Base(method)).Warn("refused at a limit", "error", refusal.Message(), "count", refusalCount)
	}
}

// describeChange omits the password hash and the signing key.
func describeChange(change auth.Change) (details []slog.Attr) {
	if change.User != "" {
		details = append(details, slog.String("targetUser", truncateText(change.User)))
	}
	if change.Fingerprint != "" {
		details = append(details, slog.String("fingerprint", change.Fingerprint))
	}
	if change.Role != "" {
		details = append(details, slog.String("role", truncateText(change.Role)))
	}
	if change.Operation == auth.GrantPermission {
		details = append(details, slog.String("permission", change.Permission.Type.String()))
	}
	if change.Operation == auth.GrantPermission || change.Operation == auth.RevokePermission {
		details = append(details, slog.String("key", truncateText(change.Permission.Key)), slog.String("rangeEnd", truncateText(change.Permission.End)))
	}
	return details
}
