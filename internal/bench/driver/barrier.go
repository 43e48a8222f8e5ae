package driver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// barrierTimeout ends the other processes of a run in which one has failed.
const barrierTimeout = 3 * time.Minute

// waitAtBarrier returns the value of every process, once all have called it with name.
func (r *Run) waitAtBarrier(ctx context.Context, name string, value []byte, interval time.Duration) ([]codec.KeyValue, error) {
	prefix := KeyPrefix + "barrier/" + name + "/"
	if _, err := r.Control.CallMethod(ctx, Put, codec.AppendPut(nil, codec.AppendKey(nil, prefix, r.Options.ProcessIndex), value, 0)); err != nil {
		return nil, fmt.Errorf("enter barrier %q: %w", name, err)
	}
	for deadline := clock.ReadMonotonic() + barrierTimeout; ; clock.SleepUnlessDone(ctx, interval) {
		response, err := r.Control.ReadRange(ctx, codec.NewPrefixRange(prefix))
		switch {
		case err != nil:
			return nil, err
		case len(response.KeyValues) >= r.Options.ProcessCount:
			return response.KeyValues, nil
		case clock.ReadMonotonic() > deadline:
			return nil, fmt.Errorf("%d of %d processes reached barrier %q within %v", len(response.KeyValues), r.Options.ProcessCount, name, barrierTimeout)
		}
	}
}

// waitForStart waits for the start barrier and the start time, where they are set.
func (r *Run) waitForStart(ctx context.Context) error {
	if name := r.Options.StartBarrier; name != "" {
		if _, err := r.waitAtBarrier(ctx, name, nil, 4*pollInterval); err != nil {
			return err
		}
	}
	if startTime := r.Options.StartTime; !startTime.IsZero() {
		if lateness := time.Since(startTime); lateness > 0 {
			return fmt.Errorf("setup ended %v after the start time", lateness.Round(time.Millisecond))
		}
		clock.SleepUnlessDone(ctx, time.Until(startTime))
	}
	return nil
}

// exchangeResults waits until all processes have ended, and returns their merged results.
func (r *Run) exchangeResults(ctx context.Context) (*report.Result, error) {
	encoded, err := json.Marshal(&r.Result)
	if err != nil {
		return nil, err
	}
	keyValues, err := r.waitAtBarrier(ctx, r.Options.StartBarrier+"-end", s2.EncodeBest(nil, encoded), maxRetryDelay)
	if err != nil {
		return nil, err
	}
	results := make([]*report.Result, len(keyValues))
	for index, keyValue := range keyValues {
		encoded, err := s2.Decode(nil, keyValue.Value)
		if err := errors.Join(err, json.Unmarshal(encoded, &results[index])); err != nil {
			return nil, fmt.Errorf("decode %q: %w", keyValue.Key, err)
		}
	}
	return report.MergeResults(results)
}
