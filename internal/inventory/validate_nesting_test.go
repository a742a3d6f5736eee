package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestAReplicaInsideAnotherDataDirectoryIsRejected(t *testing.T) {
	inv, err := LoadDeployment(writeDeployment(t, t.TempDir(), readExample(t)))
	require.NoError(t, err)
	outer := inv.Resources[0]
	inv.Resources[1].Replicas[0].DataDirectory = outer.Replicas[0].DataDirectory + "/other/data"
	content, err := yaml.Marshal(inv)
	require.NoError(t, err)
	_, err = LoadDeployment(writeDeployment(t, t.TempDir(), string(content)))
	require.ErrorContains(t, err, "outside the data_directory of "+outer.Name)
}
