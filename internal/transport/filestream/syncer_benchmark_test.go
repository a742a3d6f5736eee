package filestream

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/platform/durable"
)

// BenchmarkSmallFiles receives the files of 1,000 small relations. TMPDIR selects the file system.
func BenchmarkSmallFiles(b *testing.B) {
	content := make([]byte, 16<<10)
	for b.Loop() {
		directory := b.TempDir()
		syncer := NewSyncer(directory, func(int) error { return durable.WriteFile(filepath.Join(directory, "progress"), nil) })
		for index := range 1000 {
			require.NoError(b, syncer.WriteAt(fmt.Sprint(index), 0, content, 0))
			if index%100 == 99 {
				require.NoError(b, syncer.MarkProgress(index))
			}
		}
		require.NoError(b, syncer.Close())
	}
}
