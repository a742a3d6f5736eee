package instance

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/inventory"
)

// ListSharedTablespaces returns the links, relative to the data directory, whose target another server of the resource on this host
// links to as well. The replay of CREATE TABLESPACE causes that. A location in this replica's tablespace_directory is its own.
func (i *Instance) ListSharedTablespaces() (names []string, err error) {
	links, err := listEntries(filepath.Join(i.DataDirectory, tablespaceLinksName))
	for _, link := range links {
		name := filepath.Join(tablespaceLinksName, link.Name())
		path := filepath.Join(i.DataDirectory, name)
		isOwn := i.Replica.TablespaceDirectory != "" && isSameFile(path, filepath.Join(i.Replica.TablespaceDirectory, link.Name()))
		if link.Type() == fs.ModeSymlink && !isOwn && slices.ContainsFunc(i.GetCurrentResource().ListServers(), func(other inventory.Replica) bool {
			// Another host's data directory can have this one's path.
			return other.DataDirectory != "" && !isSameFile(i.DataDirectory, other.DataDirectory) && isSameFile(path, filepath.Join(other.DataDirectory, name))
		}) {
			names = append(names, name)
		}
	}
	return names, err
}

func isSameFile(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}
