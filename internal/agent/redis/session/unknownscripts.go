package session

import (
	"context"
	"errors"
	"maps"
	"slices"

	goredis "github.com/redis/go-redis/v9"
)

// noteUnknownDigest records a digest that a client has used, for FetchUnknownScripts.
func (c *ScriptCache) noteUnknownDigest(digest string) {
	c.unknownMutex.Lock()
	defer c.unknownMutex.Unlock()
	if c.unknownDigests == nil {
		c.unknownDigests = map[string]bool{}
	}
	if len(c.unknownDigests) < maxScriptCount {
		c.unknownDigests[digest] = true
	}
}

func (c *ScriptCache) takeUnknownDigests() []string {
	c.unknownMutex.Lock()
	defer c.unknownMutex.Unlock()
	defer clear(c.unknownDigests)
	return slices.Collect(maps.Keys(c.unknownDigests))
}

// FetchUnknownScripts adds the scripts that were loaded directly and called through the gate, if the server returns their text.
// Valkey 8 and later do.
func (d *Driver) FetchUnknownScripts(ctx context.Context) error {
	digests := slices.DeleteFunc(d.Scripts.takeUnknownDigests(), func(digest string) bool { return d.Scripts.TranslateDigest(digest) != "" })
	pipeline := d.AdminClient.Pipeline()
	var replies []*goredis.Cmd
	for _, digest := range digests {
		replies = append(replies, pipeline.Do(ctx, "script", "show", digest))
	}
	_, _ = pipeline.Exec(ctx) // Each reply has its error.
	var failure error
	for index, reply := range replies {
		script, err := reply.Text()
		if err == nil && len(script) <= maxScriptSize {
			// The next EVALSHA names the text with the prefix.
			if err = d.AdminClient.ScriptLoad(ctx, d.Scripts.getPrefix().RewriteScript(script)).Err(); err == nil {
				d.Scripts.AddScript(script)
			}
		}
		if _, isRefusal := errors.AsType[goredis.Error](err); err != nil && !isRefusal {
			d.Scripts.noteUnknownDigest(digests[index])
			failure = err
		}
	}
	return failure
}
