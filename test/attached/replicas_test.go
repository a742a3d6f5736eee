package attached

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// checkReadReplicaChanges adopts a database with a read replica at north, and replaces that with one at ridge.
func (f *fixture) checkReadReplicaChanges() {
	const name = "reports-db"
	editor, err := f.lab.NewEditor()
	require.NoError(f, err)
	require.NoError(f, editor.AddDatabase(f.Context(), name))
	resource := &editor.Inventory.Resources[len(editor.Inventory.Resources)-1]
	north, _ := resource.FindReplica(getReadReplicaAgent(lab.North))
	ridge, _ := resource.FindReplica(getReadReplicaAgent(lab.Ridge))
	resource.Replicas = slices.DeleteFunc(resource.Replicas, func(replica inventory.Replica) bool { return replica == north || replica == ridge })
	for _, expected := range []inventory.Replica{north, ridge} {
		resource.ReadReplicas = []inventory.Replica{expected}
		path := filepath.Join(f.TempDir(), "inventory.yaml")
		require.NoError(f, editor.WriteFile(path))
		f.lab.MustRunCommand(f, "inventory", "apply", path)
		if expected == north {
			f.lab.MustRunCommand(f, "adopt", name)
		}
		labtest.WaitUntil(f, func() error {
			var status api.Status
			f.lab.MustRunCommand(f, "status", "--json").DecodeJSON(f, &status)
			index := slices.IndexFunc(status.Resources, func(listed api.ResourceStatus) bool { return listed.Name == name })
			if actual := status.Resources[index].ReadReplicas; len(actual) != 1 || actual[0].Agent != expected.Agent || !actual[0].Healthy {
				return fmt.Errorf("the read replicas are %+v, expected a healthy one on %s", actual, expected.Agent)
			}
			return nil
		})
		var report struct{ Resources []api.Verification }
		// The other site's copies may be incomplete, which exit code 5 reports.
		f.lab.RunCommand(f, "verify", name, "--json").RequireExitCode(f, 0, 5).DecodeJSON(f, &report)
		require.Contains(f, report.Resources[0].Replicas, expected.Agent)
	}
}
