package redis

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/agent/redis/session"
)

// The agent keeps its own values in function libraries. They are replicated and persisted with the
// data, but are not keys: no client reads, counts, evicts or flushes them.
const (
	scriptLibrary     = "siteshift_scripts"
	markerLibrary     = session.MarkerLibrary
	subscriberLibrary = "siteshift_subscribers"
	clockLibrary      = "siteshift_clock"
	sessionLibrary    = "siteshift_sessions"
)

var ownLibraries = []string{scriptLibrary, markerLibrary, subscriberLibrary, sessionLibrary, clockLibrary}

// encodeLibrary returns the code of a library whose function returns values.
func encodeLibrary(library string, values []string) string {
	var code strings.Builder
	fmt.Fprintf(&code, "#!lua name=%[1]s\nredis.register_function{function_name='%[1]s', flags={'no-writes','allow-stale'}, callback=function() return {", library)
	for _, value := range values {
		fmt.Fprintf(&code, "'%s',", base64.StdEncoding.EncodeToString([]byte(value)))
	}
	code.WriteString("} end}")
	return code.String()
}

// storeValues replaces library with one whose function returns values.
func (e *Engine) storeValues(ctx context.Context, library string, values []string) error {
	return e.runWithoutWriteLimits(ctx, func(pipeline goredis.Pipeliner) { pipeline.FunctionLoadReplace(ctx, encodeLibrary(library, values)) })
}

// storeOptionalValues is storeValues, but creates no library without values.
func (e *Engine) storeOptionalValues(ctx context.Context, library string, values []string) error {
	published, err := e.loadValues(ctx, library)
	if err != nil || len(values)+len(published) == 0 {
		return err
	}
	return e.storeValues(ctx, library, values)
}

// loadValues returns what storeValues has stored, or nothing. It does not call the function: a client may have
// replaced it, and it would run with the agent's permissions.
func (e *Engine) loadValues(ctx context.Context, library string) (values []string, err error) {
	libraries, err := e.client.FunctionList(ctx, goredis.FunctionListQuery{LibraryNamePattern: library, WithCode: true}).Result()
	index := slices.IndexFunc(libraries, func(found goredis.Library) bool { return found.Name == library })
	if index < 0 {
		return nil, err
	}
	return decodeLibrary(libraries[index].Code), nil
}

// decodeLibrary reverses encodeLibrary.
func decodeLibrary(code string) (values []string) {
	_, list, _ := strings.Cut(code, "return {")
	for element := range strings.SplitSeq(list, "',") {
		encoded, isString := strings.CutPrefix(element, "'")
		if decoded, err := base64.StdEncoding.DecodeString(encoded); isString && err == nil {
			values = append(values, string(decoded))
		}
	}
	return values
}

// publishScripts passes the scripts that the server still has to its replicas, unless they have them.
func (e *Engine) publishScripts(ctx context.Context) error {
	e.scriptMutex.Lock()
	defer e.scriptMutex.Unlock()
	var scripts, hashes []string
	known := e.Driver.Scripts.ListScripts()
	for _, script := range known {
		hashes = append(hashes, e.Driver.Scripts.TranslateDigest(session.HashScript(script)))
	}
	if len(known) == 0 || e.Driver.Renames.Load().GetCurrentName("SCRIPT") == "" {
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
	if published, err := e.loadValues(ctx, scriptLibrary); err != nil || slices.Equal(scripts, published) {
		return err
	}
	if err := e.storeValues(ctx, scriptLibrary, scripts); err != nil {
		return fmt.Errorf("replicate the loaded scripts: %w", err)
	}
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
		e.Driver.Scripts.AddScript(script)
		loads.ScriptLoad(ctx, script)
	}
	if _, loadErr := loads.Exec(ctx); err != nil || loadErr != nil {
		slog.Warn("cannot restore the loaded scripts", "resource", e.Resource.Name, "error", errors.Join(err, loadErr))
	}
}
