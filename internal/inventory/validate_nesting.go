package inventory

import (
	"fmt"
	"path/filepath"
)

// checkNestedDirectories rejects a replica inside the data directory of a PostgreSQL, whose copies and rewinds would move it.
func (v *validator) checkNestedDirectories() {
	type location struct{ agent, path string }
	owners := map[location]string{}
	for _, resource := range v.inv.Resources {
		for _, server := range resource.ListServers() {
			if resource.Kind.GetDescriptor().ReplacesDataDirectory {
				owners[location{server.Agent, filepath.Clean(server.DataDirectory)}] = resource.Name
			}
		}
	}
	for index, resource := range v.inv.Resources {
		for _, server := range resource.ListServers() {
			for _, path := range []string{server.DataDirectory, server.WALDirectory, server.TablespaceDirectory} {
				for parent := filepath.Dir(filepath.Clean(path)); parent != filepath.Dir(parent); parent = filepath.Dir(parent) {
					if owner, found := owners[location{server.Agent, parent}]; found && owner != resource.Name {
						v.addProblem(fmt.Sprintf("resources[%d]", index), "has %s on agent %s, expected a directory outside the data_directory of %s", path, server.Agent, owner)
					}
				}
			}
		}
	}
}
