package redis

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/agent/engine"
)

// SuspendPrimary implements engine.Adopter. The server's memory, from which the next agent would read its scripts, may be unreadable.
func (e *Engine) SuspendPrimary(ctx context.Context) error {
	return errors.Join(e.publishScripts(ctx), e.publishSessionCount(ctx))
}

// ResumePrimary implements engine.Adopter.
func (e *Engine) ResumePrimary(ctx context.Context, id engine.ProcessID) error {
	if err := e.Process.Attach(id); err != nil {
		return err
	}
	if err := e.AttachPrimary(ctx); err != nil {
		return err
	}
	// A seal pauses every write command, even one that changes nothing. An error reply is an answer too.
	err := e.client.Del(ctx, rand.Text()).Err()
	if _, isAnswer := errors.AsType[goredis.Error](err); err != nil && !isAnswer {
		return fmt.Errorf("the server may be sealed: %w", err)
	}
	e.restoreScripts(ctx)
	return nil
}
