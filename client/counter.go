package client

import (
	"context"

	"quorate/api/coordinationpb"
)

// Add atomically adds delta to the decimal value of key, which counts as 0 if it is absent, and returns the sum.
// Like Put, it is not fenced and is never executed twice. After ErrOutcomeUnknown, it may have been applied.
func (c *Client) Add(ctx context.Context, key string, delta int64) (int64, error) {
	response, err := c.coordination.Add(ctx, &coordinationpb.AddRequest{Key: []byte(key), Delta: delta})
	return response.GetValue(), convertFailure(err)
}
