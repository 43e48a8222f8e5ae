package single

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

type echoOperation struct {
	pools []*driver.Pool[echoRequest]
}

type echoRequest struct {
	call          driver.Call
	operation     *echoOperation
	client        *client
	scheduledTime time.Duration
}

func (o *echoOperation) prepareRun(_ context.Context, w *workload) error {
	o.pools = newPools[echoRequest](w)
	return nil
}

func (o *echoOperation) sendRequest(c *client, scheduledTime time.Duration, _ *rand.Rand) {
	r := o.pools[c.shard.Index].Get()
	r.operation, r.client, r.scheduledTime = o, c, scheduledTime
	r.call.Request = driver.AppendValue(r.call.Request[:0], nil, c.workload.ValueBytes, scheduledTime)
	c.link.Send(&r.call, driver.Echo, r)
}

func (r *echoRequest) CompleteCall(message []byte, err error) {
	c := r.client
	if err == nil {
		c.shard.RecordRequest(report.Read, r.scheduledTime)
		if !bytes.Equal(message, r.call.Request) {
			c.shard.ReportViolation(report.WrongValue, "echo returned %x, expected %x", message, r.call.Request)
		}
	}
	r.operation.pools[c.shard.Index].Put(r)
	c.CompleteCall(nil, err)
}

func (*echoOperation) finishRun(context.Context, *workload) error { return nil }
