package redis

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// tagScriptCursors makes the scripts and functions of a primary tag their cursors with epoch.
func (e *Engine) tagScriptCursors(ctx context.Context, epoch domain.Epoch) {
	prefix := session.CursorPrefix{Epoch: epoch, Renames: e.Driver.Renames.Load()}
	loads := e.client.Pipeline()
	for _, script := range e.Driver.Scripts.SetPrefix(prefix) {
		loads.ScriptLoad(ctx, script)
	}
	_, err := loads.Exec(ctx)
	if err = errors.Join(err, e.rewriteLibraries(ctx, prefix)); err != nil {
		slog.Warn("cannot tag the cursors of scripts and functions", "resource", e.Resource.Name, "error", err)
	}
}

func (e *Engine) rewriteLibraries(ctx context.Context, prefix session.CursorPrefix) error {
	libraries, err := e.client.FunctionList(ctx, goredis.FunctionListQuery{WithCode: true}).Result()
	for _, library := range libraries {
		if slices.Contains(ownLibraries, library.Name) {
			continue
		}
		if code := prefix.RewriteLibrary(library.Code); code != library.Code {
			err = errors.Join(err, e.runWithoutWriteLimits(ctx, func(pipeline goredis.Pipeliner) { pipeline.FunctionLoadReplace(ctx, code) }))
		}
	}
	return err
}

// importScripts gives the scripts of direct clients their prefix.
func (e *Engine) importScripts(ctx context.Context) {
	if err := e.Driver.ImportScripts(ctx, e.Process.GetPID()); err != nil && ctx.Err() == nil {
		slog.Warn("cannot import the scripts that were loaded directly", "resource", e.Resource.Name, "error", err)
	}
}

// watchScripts runs on a primary, until ctx ends.
func (e *Engine) watchScripts(ctx context.Context) {
	for clock.Sleep(ctx, clock.UntilTick(configurationPollInterval)) == nil {
		e.importScripts(ctx)
	}
}
