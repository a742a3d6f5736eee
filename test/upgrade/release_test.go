package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const (
	firstRelease  = "d60c6e8"
	secondRelease = "cc449ca"
	latestRelease = "8fd8432b"
)

// buildRelease builds commit from the repository's history. With -trimpath, the build cache serves later builds.
func buildRelease(t *testing.T, commit string) (executablePath string) {
	sources, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", commit).Output()
	if err != nil {
		t.Skipf("`git archive %s` has failed (%v); fetch the repository's history", commit, err)
	}
	build := exec.CommandContext(t.Context(), "sh", "-c", "tar -x && CGO_ENABLED=0 go build -trimpath -buildvcs=false ./cmd/siteshift")
	build.Dir, build.Stdin = t.TempDir(), bytes.NewReader(sources)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(build.Dir, "siteshift")
}

// installExecutable replaces the file at path as a package manager does. Running nodes keep the previous one.
func installExecutable(t *testing.T, sourcePath, path string) {
	content, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.NoError(t, renameio.WriteFile(path, content, 0o755))
}

// startReleasedLab lets the release at commit start a lab, so that it writes every file, the inventory too.
func startReleasedLab(t *testing.T, commit string, size lab.Size, flags ...string) cluster {
	// The lab's account cannot enter t.TempDir.
	binDirectory, err := os.MkdirTemp("", "siteshift-upgrade-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(binDirectory)) })
	require.NoError(t, os.Chmod(binDirectory, 0o755))
	executablePath := filepath.Join(binDirectory, "siteshift")
	installExecutable(t, buildRelease(t, commit), executablePath)
	labtest.AcquireLabSlots(t, size)
	labDirectory := labtest.CreateDirectory(t)
	arguments := append([]string{"lab", "up", "--directory", labDirectory, "--size", string(size)}, flags...)
	output, err := exec.CommandContext(t.Context(), executablePath, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return cluster{labtest.OpenLab(t, labDirectory), executablePath, new([]period)}
}
