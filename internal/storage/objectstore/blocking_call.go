package objectstore

import (
	"context"
	"io"
	"time"

	"quorate/internal/platform/clock"
)

const (
	// fileTimeout bounds one system call, which blocks for as long as the server of a network file system is unreachable.
	fileTimeout = 30 * time.Second
	// cleanupTimeout lets a canceled call that is not blocked remove its incomplete file.
	cleanupTimeout = 250 * time.Millisecond
	// maxFileCallCount bounds the threads that such calls hold.
	maxFileCallCount = 256
)

var fileCallSlots = make(chan struct{}, maxFileCallCount)

// runFileCall runs call in another goroutine, which it abandons when ctx ends or call has made no progress for fileTimeout.
func runFileCall[Result any](ctx context.Context, call func(context.Context, *clock.ProgressTimer) (Result, error)) (result Result, err error) {
	timer, ctx := clock.StartProgressTimer(ctx, fileTimeout)
	defer func() { err = timer.FinishOperation(err) }()
	var callResult Result
	done := make(chan error, 1)
	err = startFileCall(ctx, func() {
		var err error
		callResult, err = call(ctx, timer)
		done <- err
	})
	if err != nil {
		return result, err
	}
	select {
	case err := <-done:
		return callResult, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return callResult, err
	case <-time.After(cleanupTimeout):
		return result, ctx.Err()
	}
}

func startFileCall(ctx context.Context, call func()) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case fileCallSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	go func() {
		defer func() { <-fileCallSlots }()
		call()
	}()
	return nil
}

// openAbandonable returns the content of the file that openFile opens. Another goroutine makes all system calls.
func openAbandonable(ctx context.Context, openFile func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	timer, ctx := clock.StartProgressTimer(ctx, fileTimeout)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	opened := make(chan error, 1)
	err := startFileCall(ctx, func() {
		file, err := openFile()
		opened <- err
		if err == nil {
			defer file.Close()
			_, err = io.Copy(writer, file)
			writer.CloseWithError(err)
		}
	})
	if err == nil {
		select {
		case err = <-opened:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return nil, timer.FinishOperation(err)
	}
	timer.StopTimer()
	return &downloadBody{reader, timer, fileTimeout}, nil
}

// untimedReader exempts the reads of a write's content from that write's timeout.
type untimedReader struct {
	source io.Reader
	timer  *clock.ProgressTimer
}

func (r untimedReader) Read(buffer []byte) (int, error) {
	r.timer.StopTimer()
	defer r.timer.RestartTimer(fileTimeout)
	return r.source.Read(buffer)
}
