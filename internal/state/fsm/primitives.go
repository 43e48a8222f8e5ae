package fsm

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// This file dispatches the commands of work queues, barriers and counters.

// maxIdentifierBytes limits the name of a queue or barrier, the ID of an item and a participant.
const maxIdentifierBytes = 1024

// primitiveBuffers is the scratch space of these commands.
type primitiveBuffers struct {
	counterPut  wire.PutRequest
	barrierKeys barrierKeys
	// arrivalKeys backs the keys of prefetchArrivals.
	arrivalKeys []byte

	submit wire.SubmitRequest
	// submittedItem is nil, or a ready item of the first touched name that the table lacks. The grants that follow its
	// Submit take it, which saves its insertion and removal.
	submittedItem *workqueue.Entry
	// itemKeys backs the keys of itemPuts.
	itemKeys      []byte
	itemPuts      []wire.PutRequest
	deadLetterKey []byte
	lastPolicy    *workqueue.Policy
	complete      wire.CompleteRequest
	workerPut     wire.PutRequest
	job           []byte
	prefetch      queuePrefetch
}

func isPrimitiveKind(kind command.Kind) bool {
	return kind >= command.KindSubmit && kind <= command.KindAdd
}

// preparePrimitive is PrepareCoordination for a kind of isPrimitiveKind.
func (m *Machine) preparePrimitive(kind command.Kind, message []byte) (write Write, err error) {
	write = Write{Kind: kind, Request: message, Cost: operationCost}
	switch kind { //nolint:exhaustive // The caller has checked isPrimitiveKind.
	case command.KindSubmit:
		var request wire.SubmitRequest
		if err = decodeSubmit(&request, message); err == nil {
			err = checkNotItemPrefix(request.DeadLetterPrefix)
		}
		write.Cost = getSubmitCost(&request, len(message))
	case command.KindClaim:
		write.Cost = coordinationCost
		err = decodeClaim(new(wire.AcquireRequest), message)
	case command.KindComplete:
		write.Cost, err = m.estimateCompletion(message)
	case command.KindArrive:
		write.Cost += operationCost
		err = decodeArrive(new(wire.ArriveRequest), message)
	case command.KindAdd:
		err = decodeAdd(new(wire.AddRequest), message)
	}
	return write, err
}

// applyPrimitive applies a command of a kind of isPrimitiveKind. It runs in applyLimitedWrite.
func (m *Machine) applyPrimitive(c *command.Decoded) error {
	if m.GetVersion() < VersionCoordination {
		return ErrUpgradeNotFinalized
	}
	switch c.Kind { //nolint:exhaustive // The caller has checked isPrimitiveKind.
	case command.KindSubmit:
		return m.applySubmit(c)
	case command.KindClaim:
		return m.applyClaim(c)
	case command.KindComplete:
		return m.applyComplete(c)
	case command.KindArrive:
		return m.applyArrive(c.Request)
	default:
		return m.applyAdd(c.Request)
	}
}

// checkIdentifier validates the value of the required field.
func checkIdentifier(field string, value []byte) error {
	if len(value) == 0 {
		return command.NewMissingFieldError(field)
	}
	return checkFieldLength(field, value, maxIdentifierBytes)
}

func checkFieldLength(field string, value []byte, maxBytes int) error {
	if len(value) <= maxBytes {
		return nil
	}
	return status.Errorf(codes.InvalidArgument, "quorate: %s has %d bytes, expected at most %d",
		field, len(value), maxBytes)
}

func newMismatchError(format string, arguments ...any) error {
	failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_DEFINITION_MISMATCH}
	return failure.NewError("quorate: "+format, arguments...)
}

// executeSilently runs operations whose responses are not part of the command's response.
func (e *executor) executeSilently(execute func()) {
	wasResponding := e.isResponding
	e.isResponding = false
	execute()
	e.isResponding = wasResponding
}
