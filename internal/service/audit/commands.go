package audit

import (
	"cmp"
	"context"
	"log/slog"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/service/node"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

const breakAction = "lock.break"

// Command logs the outcome of a command. It is nil for the commands that are not audited.
type Command func(result *fsm.Result)

// LogResult must be called once.
func (a Command) LogResult(result *fsm.Result) {
	if a != nil {
		a(result)
	}
}

// BeginCommand precedes the proposal of write.
func (l *Log) BeginCommand(info rpc.CallInfo, connection rpc.CallInfo, write fsm.Write) Command {
	if write.Kind != command.KindBreak {
		return nil
	}
	var request coordinationpb.BreakRequest
	_ = proto.Unmarshal(write.Request, &request) // checkCommand has validated it.
	logOutcome := l.beginCallAudit(info, connection.GetRemoteHost(), breakAction, describeBreak(&request)...)
	return func(result *fsm.Result) {
		var response coordinationpb.BreakResponse
		err := cmp.Or(node.ConvertError(result.Err), proto.Unmarshal(result.Response, &response))
		logOutcome(err, describeBreakResult(response.Holder != nil, result.Revision)...)
	}
}

// logAppliedBreak is logAppliedDelete for a Break.
func (l *Log) logAppliedBreak(userName string, revision int64, request *coordinationpb.BreakRequest) {
	details := append(describeBreak(request), describeBreakResult(true, revision)...)
	l.newApplyLogger(breakAction, userName).LogAttrs(context.Background(), slog.LevelInfo, "audit", details...)
}

func describeBreak(request *coordinationpb.BreakRequest) []slog.Attr {
	return []slog.Attr{
		slog.String("lock", TruncateText(request.Name)), slog.Int64("token", request.Token),
		slog.Bool("immediately", request.Immediately), slog.Bool("force", request.Force),
	}
}

func describeBreakResult(wasHeld bool, revision int64) []slog.Attr {
	return []slog.Attr{slog.Bool("wasHeld", wasHeld), slog.Int64("revision", revision)}
}
