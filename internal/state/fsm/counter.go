package fsm

import (
	"math"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// maxCounterBytes is the length of the lowest 64-bit integer in decimal.
const maxCounterBytes = 20

func decodeAdd(request *wire.AddRequest, message []byte) error {
	if err := request.Decode(message); err != nil {
		return err
	}
	if len(request.Key) == 0 {
		return command.NewMissingFieldError("key")
	}
	return nil
}

func newCounterError(format string, arguments ...any) error {
	failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_INVALID_COUNTER}
	return failure.NewError("quorate: "+format, arguments...)
}

// parseDecimal uses Atoi, which is several times as fast as ParseInt. It does not compile where int has 32 bits.
func parseDecimal(text []byte) (int64, error) {
	const _ int = math.MaxInt64
	number, err := strconv.Atoi(string(text))
	return int64(number), err
}

// parseCounter returns the number in record, or 0 if that is absent.
func parseCounter(record *kv.KeyValue) (int64, error) {
	if record.Version == 0 {
		return 0, nil
	}
	if len(record.Value) <= maxCounterBytes {
		if number, err := parseDecimal(record.Value); err == nil {
			return number, nil
		}
	}
	return 0, newCounterError("the key %.256q has the value %.32q, expected a decimal 64-bit integer",
		record.Key, record.Value)
}

// buildCounterPut returns the put that adds delta to the counter key, and the sum.
// The put is valid until the next call.
func (m *Machine) buildCounterPut(key []byte, delta int64) (put *wire.PutRequest, sum int64, err error) {
	record := m.store.GetUncommitted(key)
	number, err := parseCounter(&record)
	if err != nil {
		return nil, 0, err
	}
	sum = number + delta
	if (sum < number) != (delta < 0) {
		return nil, 0, newCounterError("the sum of the counter's value %d and delta %d exceeds 64 bits", number, delta)
	}
	put = &m.primitives.counterPut
	*put = wire.PutRequest{Key: key, Value: strconv.AppendInt(put.Value[:0], sum, 10), Lease: record.Lease}
	return put, sum, nil
}

func (m *Machine) applyAdd(message []byte) error {
	e := &m.executor
	var request wire.AddRequest
	if err := decodeAdd(&request, message); err != nil {
		return err
	}
	if !e.access.CanRead(request.Key, nil) || !e.access.CanWrite(request.Key, nil) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	put, sum, err := m.buildCounterPut(request.Key, request.Delta)
	if err != nil {
		return err
	}
	transaction, err := m.beginCheckedPut(put)
	if err != nil {
		return err
	}
	e.executePut(put)
	e.appendHeader(transaction.Commit())
	if e.isResponding {
		e.response = wire.AppendInt(e.response, wire.AddValueField, sum)
	}
	return nil
}
