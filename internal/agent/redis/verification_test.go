package redis

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/resp"
)

func listFiles(t *testing.T, e *Engine, pattern string) []string {
	paths, err := e.listAppendOnlyFiles(pattern)
	require.NoError(t, err)
	return paths
}

// fileFaults maps a data directory to the hook for its files.
var fileFaults sync.Map

func init() {
	fileFaultHook.Store(new(func(path string) (err error) {
		fileFaults.Range(func(directory, hook any) bool {
			if strings.HasPrefix(path, directory.(string)) {
				err = hook.(func() error)()
			}
			return err == nil
		})
		return err
	}))
}

// runWithFailure runs action while file operation number failedIndex of e fails. With isCrash, all later ones fail too. It reports whether action got that far.
func runWithFailure(e *Engine, failedIndex int64, isCrash bool, action func()) (hasFailed bool) {
	var operationCount atomic.Int64
	fileFaults.Store(e.Replica.DataDirectory, func() error {
		if index := operationCount.Add(1) - 1; index == failedIndex || isCrash && index > failedIndex {
			return syscall.EMFILE
		}
		return nil
	})
	defer fileFaults.Delete(e.Replica.DataDirectory)
	action()
	return operationCount.Load() > failedIndex
}

func (p *dataPair) readPersistenceField(name string) string {
	return p.primary.client.InfoMap(p.Context(), "persistence").Item("Persistence", name)
}

func (p *dataPair) rewriteFiles() {
	require.NoError(p, p.primary.client.BgRewriteAOF(p.Context()).Err())
	require.Eventually(p, func() bool {
		return p.readPersistenceField("aof_rewrite_in_progress")+p.readPersistenceField("aof_rewrite_scheduled") == "00" && len(listFiles(p.T, p.primary, incrementalPattern)) == 1
	}, testTimeout, startPollDelay)
}

// failRewrite leaves the primary one more incremental file.
func (p *dataPair) failRewrite() {
	require.NoError(p, p.primary.client.ConfigSet(p.Context(), "rdb-key-save-delay", "600000000").Err())
	require.NoError(p, p.primary.client.BgRewriteAOF(p.Context()).Err())
	require.Eventually(p, func() bool {
		children, _ := engine.ListChildren(p.primary.Process.GetPID())
		for _, pid := range children {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		return p.readPersistenceField("aof_last_bgrewrite_status") == "err"
	}, testTimeout, startPollDelay)
}

// savedFiles is the data directory of a crashed primary, with a base file and two incremental files that each hold one key.
type savedFiles struct {
	*dataPair
	rank domain.Position
	// copied is an engine for a copy of that directory.
	copied *Engine
}

func createSavedFiles(t *testing.T, preamble string) *savedFiles {
	p := startDataPair(t, "")
	saveKey := func(name string) {
		require.NoError(t, p.primary.client.Set(t.Context(), name, "saved", 0).Err())
		p.writeMarker()
	}
	require.NoError(t, p.primary.client.ConfigSet(t.Context(), "aof-use-rdb-preamble", preamble).Err())
	saveKey("in-base")
	p.rewriteFiles()
	saveKey("in-earlier")
	require.NoError(t, p.primary.client.ConfigSet(t.Context(), "aof-use-rdb-preamble", "yes").Err())
	p.failRewrite()
	saveKey("in-last")
	p.stopFollowing()
	crashServer(t, p.primary)
	f := &savedFiles{dataPair: p, copied: createObservedEngine(t, false, inventory.Replica{Address: p.host + ":20004", DataDirectory: t.TempDir()}, func() {})}
	f.restoreCopy()
	f.copied.useConfiguration(p.primary.carried.get())
	f.rank = restartServer(t, f.copied)
	f.requireIntact("no fault")
	return f
}

func (f *savedFiles) restoreCopy() {
	f.copied.Reset()
	f.copied.isLoadUnconfirmed.Store(false)
	directory := filepath.Dir(f.copied.getAppendOnlyPrefix())
	require.NoError(f, os.RemoveAll(directory))
	require.NoError(f, os.CopyFS(directory, os.DirFS(filepath.Dir(f.primary.getAppendOnlyPrefix()))))
}

// measureCopy repeats a start that the server itself ends, as the supervisor does.
func (f *savedFiles) measureCopy() domain.Position {
	f.copied.Reset()
	rank, err := f.copied.Freeze(f.Context())
	if err != nil {
		return restartServer(f.T, f.copied)
	}
	return rank
}

func (f *savedFiles) requireIntact(description string) {
	require.Equal(f, f.rank, f.measureCopy(), description)
	require.Equal(f, []any{"saved", "saved", "saved"}, f.copied.client.MGet(f.Context(), "in-base", "in-earlier", "in-last").Val(), description)
}

func TestEachFileThatIsEmptyTruncatedOrMissingCountsAsDamage(t *testing.T) {
	t.Parallel()
	for _, preamble := range []string{"yes", "no"} {
		t.Run("aof-use-rdb-preamble "+preamble, func(t *testing.T) {
			t.Parallel()
			f := createSavedFiles(t, preamble)
			f.restoreCopy()
			paths := listFiles(t, f.copied, ".*")
			require.Len(t, paths, 7)
			for _, path := range paths {
				f.restoreCopy()
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				text := string(content)
				// The last two sizes end the file between two lines, and between two commands.
				for _, size := range []int{-1, 0, len(text) / 2, len(text) - 1, strings.LastIndex(text[:len(text)-1], "\n") + 1, strings.LastIndex(text, "\n*") + 1} {
					f.restoreCopy()
					if size < 0 {
						require.NoError(t, os.Remove(path))
					} else {
						require.NoError(t, os.Truncate(path, int64(size)))
					}
					description, rank := fmt.Sprintf("%s with size %d", filepath.Base(path), size), f.measureCopy()
					switch _, defect := f.copied.GetDataState(); {
					case defect != nil || !strings.HasSuffix(path, checksumSuffix):
						require.ErrorIs(t, defect, errDamagedFiles, description)
						require.Zero(t, rank, description)
					case size < 0 && path == paths[len(paths)-1]:
						// Nothing tells this from a crash before the first acknowledgement in that file, so the rank must show the loss.
						require.Negative(t, rank.Compare(f.rank), description)
					default:
						f.requireIntact(description)
					}
				}
			}
		})
	}
}

func TestFilesOfThePreviousReleaseLoadUnlessTheirBaseIsEmpty(t *testing.T) {
	t.Parallel()
	f := createSavedFiles(t, "yes")
	for _, isEmpty := range []bool{false, true} {
		f.restoreCopy()
		path := listFiles(t, f.copied, ".*.base.rdb")[0]
		require.NoError(t, os.Remove(path+checksumSuffix))
		if !isEmpty {
			f.requireIntact("no checksum of the base file")
			continue
		}
		require.NoError(t, os.Truncate(path, 0))
		require.Zero(t, f.measureCopy())
	}
}

func TestNoFailureOrCrashDuringAStartLosesASavedWrite(t *testing.T) {
	t.Parallel()
	for _, isCrash := range []bool{false, true} {
		t.Run(fmt.Sprintf("crash %t", isCrash), func(t *testing.T) {
			t.Parallel()
			f := createSavedFiles(t, "yes")
			for index, hasFailed := int64(0), true; hasFailed; index++ {
				f.restoreCopy()
				// The checksum ends inside a command that the load removes, and the agent discards the rest.
				path, command := listFiles(t, f.copied, incrementalPattern)[1], resp.EncodeCommand("SET", "in-last", "unsaved")
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, append(content, command...), 0o600))
				checksum := prefixChecksum{isBinding: true}
				_, err = checksum.extendFromFile(path, int64(len(content)+len(command)/2))
				require.NoError(t, err)
				require.NoError(t, writeChecksum(path, checksum))
				hasFailed = runWithFailure(f.copied, index, isCrash, func() {
					if rank, err := f.copied.Freeze(t.Context()); err == nil {
						require.Equal(t, f.rank, rank, "operation %d", index)
					}
					f.copied.Reset()
				})
				f.requireIntact(fmt.Sprintf("operation %d", index))
			}
		})
	}
}

func TestAnInterruptedQuarantineLeavesNoPartOfTheLogToLoad(t *testing.T) {
	t.Parallel()
	f := createSavedFiles(t, "yes")
	for index, hasFailed := int64(0), true; hasFailed; index++ {
		f.restoreCopy()
		hasFailed = runWithFailure(f.copied, index, true, func() { _ = f.copied.quarantineFiles() })
		if f.measureCopy() != (domain.Position{}) {
			f.requireIntact(fmt.Sprintf("operation %d", index))
		}
	}
}

func TestNoWriteIsConfirmedAfterAFailedFileOperation(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	for index, hasFailed := int64(0), true; hasFailed; index++ {
		p.rewriteFiles()
		require.NoError(t, p.primary.client.Set(t.Context(), "key", index, 0).Err())
		var err error
		hasFailed = runWithFailure(p.primary, index, false, func() { _, err = p.primary.markVisibleWrites(t.Context()) })
		require.Equal(t, hasFailed, err != nil, "operation %d: %v", index, err)
		p.writeMarker()
	}
	require.NoError(t, p.primary.checkRuntimeDamage())
	expected := p.primary.client.Get(t.Context(), "key").Val()
	p.stopFollowing()
	crashServer(t, p.primary)
	require.NotZero(t, restartServer(t, p.primary))
	require.Equal(t, expected, p.primary.client.Get(t.Context(), "key").Val())
}

func TestStandbyReportsNoPositionThatItCannotCover(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	for index, hasFailed := int64(0), true; hasFailed; index++ {
		p.standby.covered.Store(nil)
		var err error
		hasFailed = runWithFailure(p.standby, index, false, func() { _, err = p.standby.ReadProgress(t.Context()) })
		require.Equal(t, hasFailed, err != nil, "operation %d: %v", index, err)
	}
}

func TestServerWhoseFilesAreLostWhileItRunsConfirmsNothingAndRestarts(t *testing.T) {
	t.Parallel()
	for name, damageFiles := range map[string]func(t *testing.T, e *Engine) error{
		"directory removed": func(_ *testing.T, e *Engine) error { return os.RemoveAll(filepath.Dir(e.getAppendOnlyPrefix())) },
		"base emptied":      func(t *testing.T, e *Engine) error { return os.Truncate(listFiles(t, e, ".*.base.rdb")[0], 0) },
		"log removed":       func(t *testing.T, e *Engine) error { return os.Remove(listFiles(t, e, incrementalPattern)[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startDataPair(t, "")
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			for _, e := range []*Engine{p.primary, p.standby} {
				require.NoError(t, damageFiles(t, e))
			}
			require.NoError(t, p.primary.client.Set(ctx, "key", "second", 0).Err())
			_, err := p.primary.WriteMarker(ctx)
			require.ErrorIs(t, err, errDamagedFiles)
			require.ErrorIs(t, p.primary.WatchCommits(ctx, ownership.LeaseDuration), engine.ErrDiskChanged)
			require.Eventually(t, func() bool { return p.standby.checkRuntimeDamage() != nil }, testTimeout, startPollDelay)
			p.stopFollowing()
			require.ErrorIs(t, p.standby.Follow(ctx, localUpstream{primary: p.primary}), engine.ErrDiskChanged)
		})
	}
}

func TestAChecksumThatEndsInsideACommandIsNoDamageUnderAnySetting(t *testing.T) {
	t.Parallel()
	f := createSavedFiles(t, "yes")
	f.restoreCopy()
	f.copied.Resource.Settings = map[string]string{"aof-load-truncated": "no"}
	path, command := listFiles(t, f.copied, incrementalPattern)[1], resp.EncodeCommand("SET", "in-last", "unsaved")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(content, command...), 0o600))
	checksum := prefixChecksum{isBinding: true}
	_, err = checksum.extendFromFile(path, int64(len(content)+len(command)/2))
	require.NoError(t, errors.Join(err, writeChecksum(path, checksum)))
	f.requireIntact("aof-load-truncated no")
}
