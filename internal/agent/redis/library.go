package redis

import (
	"context"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	goredis "github.com/redis/go-redis/v9"
)

// The agent keeps its own values in function libraries. They are replicated and persisted with the
// data, but are not keys: no client reads, counts, evicts or flushes them.
const (
	scriptLibrary = "siteshift_scripts"
	markerLibrary = "siteshift_marker"
)

// storeValues replaces library with one whose function returns values. It runs following, if given,
// atomically after that.
func (e *Engine) storeValues(ctx context.Context, library string, values []string, following ...any) error {
	var code strings.Builder
	fmt.Fprintf(&code, "#!lua name=%[1]s\nredis.register_function{function_name='%[1]s', flags={'no-writes','allow-stale'}, callback=function() return {", library)
	for _, value := range values {
		fmt.Fprintf(&code, "'%s',", base64.StdEncoding.EncodeToString([]byte(value)))
	}
	code.WriteString("} end}")
	store := func() error {
		transaction := e.client.TxPipeline()
		load := transaction.FunctionLoadReplace(ctx, code.String())
		if len(following) > 0 {
			transaction.Do(ctx, following...)
		}
		_, err := transaction.Exec(ctx)
		if load.Err() != nil {
			return load.Err()
		}
		return err
	}
	if err := store(); err == nil || !strings.Contains(err.Error(), "OOM") {
		return err
	}
	// A full server must still open, or nobody could delete anything.
	limit, err := e.client.ConfigGet(ctx, "maxmemory").Result()
	if err != nil {
		return err
	}
	return errors.Join(e.client.ConfigSet(ctx, "maxmemory", "0").Err(), store(), e.client.ConfigSet(context.WithoutCancel(ctx), "maxmemory", limit["maxmemory"]).Err())
}

// loadValues returns what storeValues has stored, or nothing.
func (e *Engine) loadValues(ctx context.Context, library string) ([]string, error) {
	values, err := e.client.FCallRO(ctx, library, nil).StringSlice()
	if goredis.HasErrorPrefix(err, "Function not found") {
		return nil, nil
	}
	for index, value := range values {
		decoded, err := base64.StdEncoding.DecodeString(value)
		if err != nil {
			return nil, fmt.Errorf("function %s returns %q: %w", library, value, err)
		}
		values[index] = string(decoded)
	}
	return values, err
}

// publishScripts passes the scripts that the server still has to its replicas, unless they have them.
func (e *Engine) publishScripts(ctx context.Context) error {
	e.scriptMutex.Lock()
	defer e.scriptMutex.Unlock()
	var scripts, hashes []string
	known := e.Scripts.ListScripts()
	for _, script := range known {
		hashes = append(hashes, fmt.Sprintf("%x", sha1.Sum([]byte(script))))
	}
	if len(known) == 0 {
		return nil
	}
	isLoaded, err := e.client.ScriptExists(ctx, hashes...).Result()
	if err != nil {
		return err
	}
	for index, script := range known {
		if isLoaded[index] {
			scripts = append(scripts, script)
		}
	}
	if slices.Equal(scripts, e.publishedScripts) {
		return nil
	}
	if err := e.storeValues(ctx, scriptLibrary, scripts); err != nil {
		return fmt.Errorf("replicate the loaded scripts: %w", err)
	}
	e.publishedScripts = scripts
	return nil
}

// restoreScripts loads the scripts that an earlier primary has published. A failure leaves clients
// with NOSCRIPT, as a restart of Redis does.
func (e *Engine) restoreScripts(ctx context.Context) {
	e.scriptMutex.Lock()
	defer e.scriptMutex.Unlock()
	scripts, err := e.loadValues(ctx, scriptLibrary)
	loads := e.client.Pipeline()
	for _, script := range scripts {
		e.Scripts.AddScript(script)
		loads.ScriptLoad(ctx, script)
	}
	e.publishedScripts = scripts
	if _, loadErr := loads.Exec(ctx); err != nil || loadErr != nil {
		slog.Warn("cannot restore the loaded scripts", "resource", e.Resource.Name, "error", errors.Join(err, loadErr))
	}
}
