package auth

import (
	"context"
	"time"

	"quorate/internal/platform/clock"
)

const (
	// minPacedChangeBytes is the size of about 3,000 holders of a role. Apply rebuilds each of them, and serves no other write meanwhile.
	minPacedChangeBytes = 1 << 20
	// A paced change is followed by a pause of pauseFactor times its duration, which includes its wait for those of other replicas.
	pauseFactor = 3
	maxPause    = 3 * time.Second
)

// changePacer admits one large auth change at a time, and leaves apply to other clients between them.
type changePacer chan struct{}

func newChangePacer() changePacer { return make(changePacer, 1) }

// beginChange waits for the previous change and its pause. finishChange does not block.
func (p changePacer) beginChange(ctx context.Context) (finishChange func(), err error) {
	select {
	case p <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	startTime := clock.ReadMonotonic()
	return func() {
		time.AfterFunc(min(pauseFactor*(clock.ReadMonotonic()-startTime), maxPause), func() { <-p })
	}, nil
}
