package redis

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

const unreplicatedScript = "redis.set_repl(0) return redis.call('INCR', 'count')"

func (p *dataPair) loadScriptsDirectly(scripts ...string) (digests []string) {
	loads := p.primary.client.Pipeline()
	for _, script := range scripts {
		loads.ScriptLoad(p.Context(), script)
		digests = append(digests, session.HashScript(script))
	}
	_, err := loads.Exec(p.Context())
	require.NoError(p, err)
	return digests
}

// isCallReplicated calls unreplicatedScript through the gate.
func (p *dataPair) isCallReplicated() bool {
	expected := p.runInSession(1000, []string{"EVALSHA", session.HashScript(unreplicatedScript), "0"}).GetText()
	p.writeMarker()
	return p.standby.client.Get(p.Context(), "count").Val() == expected
}

func TestAHandoffKeepsTheScriptsThatWereLoadedDirectly(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	scripts := []string{"", "return #redis.call('SCAN', 0)", "return '\x00'"}
	// The sizes cover each header of a string, and the number leaves the table in a rehash.
	for index := range 66 {
		scripts = append(scripts, fmt.Sprintf("return %d%s", index, strings.Repeat(" ", 1<<(index%17)/(1+index/17*8))))
	}
	digests := p.loadScriptsDirectly(scripts...)
	// One that exceeds the limit of unused scripts displaces no other.
	p.loadScriptsDirectly(strings.Repeat(" ", 512<<10))
	for range 2 {
		p.switchPrimary(p.primary.primaryEpoch + 1)
		isLoaded, err := p.primary.client.ScriptExists(t.Context(), digests...).Result()
		require.NoError(t, err)
		require.NotContains(t, isLoaded, false)
		require.Equal(t, "2", p.runInSession(1000, []string{"EVALSHA", digests[1], "0"}).GetText())
		require.ElementsMatch(t, scripts, p.primary.Driver.Scripts.ListScripts(), "no prefixed text is imported")
	}
}

func TestAHandoffKeepsACalledScriptBesideMoreDirectScriptsThanItCarries(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	var scripts []string
	for index := range 5000 {
		scripts = append(scripts, fmt.Sprint("return ", index))
	}
	p.loadScriptsDirectly(scripts...)
	require.NoError(t, p.primary.Preflight(t.Context()))
	// The second one gets a prefix, and so another digest at the server.
	var calls [][]string
	for _, digest := range p.loadScriptsDirectly("return 'called'", "return #redis.call('SCAN', 0)") {
		calls = append(calls, []string{"EVALSHA", digest, "0"})
	}
	p.runInSession(1000, append(calls, []string{"SCRIPT", "EXISTS", session.HashScript("never loaded")})...)
	p.switchPrimary(ownership.FirstEpoch + 1)
	require.Equal(t, "2", p.runInSession(1000, calls...).GetText())
	require.Len(t, p.primary.Driver.Scripts.ListScripts(), 128+len(calls), "few unused scripts are carried")
}

func TestAScriptFromBeforeTheAdoptionCannotKeepAWriteFromTheReplicas(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.loadScriptsDirectly(unreplicatedScript)
	p.promoteServer(ownership.FirstEpoch)
	require.True(t, p.isCallReplicated())

	require.NoError(t, p.primary.client.ScriptFlush(t.Context()).Err())
	p.loadScriptsDirectly(unreplicatedScript)
	p.primary.importScripts(t.Context())
	require.True(t, p.isCallReplicated())
}

func TestAScriptThatIsCalledJustAfterItsDirectLoadCannotKeepAWriteFromTheReplicas(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.loadScriptsDirectly(unreplicatedScript)
	knownbug.Expect(t, "L102", !p.isCallReplicated(), "the standby lacks a confirmed write")
}

func TestACalledScriptIsImportedWithoutAccessToTheServersMemory(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	digest := p.loadScriptsDirectly("return 1")[0]
	p.runInSession(1000, []string{"EVALSHA", digest, "0"})
	// This process has no dictionary of scripts.
	require.NoError(t, p.primary.Driver.ImportScripts(t.Context(), os.Getpid()))
	if p.primary.client.InfoMap(t.Context(), "server").Item("Server", "valkey_version") == "" {
		knownbug.Expect(t, "D93", p.primary.Driver.Scripts.TranslateDigest(digest) == "", "Redis has not returned the text of the script")
	} else {
		require.Equal(t, digest, p.primary.Driver.Scripts.TranslateDigest(digest))
	}
}
