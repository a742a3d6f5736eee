package engine

import (
	"bytes"
	"context"
	"io"
	"net"
	"time"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	withheldChunkSize = 32 << 10
	// maxWithheldChunkCount bounds the memory of one connection to twice 8 MiB: the queue, and the batch that is being released.
	maxWithheldChunkCount = 256
)

// CopyAfterBarrier copies source to destination until either ends. It writes each byte only after a call of awaitRelease that began
// once the byte had been read, and has succeeded. It parses nothing. The caller must close source afterwards.
func CopyAfterBarrier(ctx context.Context, destination io.Writer, source io.Reader, awaitRelease func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan []byte, maxWithheldChunkCount)
	go func() {
		defer close(chunks)
		buffer := make([]byte, withheldChunkSize)
		for ctx.Err() == nil {
			size, err := source.Read(buffer)
			if size > 0 {
				select {
				case chunks <- bytes.Clone(buffer[:size]):
				case <-ctx.Done():
				}
			}
			if err != nil {
				return
			}
		}
	}()
	for first := range chunks {
		batch := net.Buffers{first}
		for range len(chunks) {
			batch = append(batch, <-chunks)
		}
		if err := awaitRelease(ctx); err != nil {
			return err
		}
		if _, err := batch.WriteTo(destination); err != nil {
			return err
		}
	}
	return nil
}

// RepeatBarrier repeats a failed awaitBarrier for ownership.StallLimit, so that a connection outlives a promotion or an aborted handoff.
func RepeatBarrier(ctx context.Context, awaitBarrier func(context.Context) error) error {
	const retryDelay = 10 * time.Millisecond
	for deadline := time.Now().Add(ownership.StallLimit); ; {
		if err := awaitBarrier(ctx); err == nil || time.Now().After(deadline) || clock.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}
