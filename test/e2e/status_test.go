package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestStatusNamesAControlNodeUntilItHasRejoined(t *testing.T) {
	cluster := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal})
	waitForUnavailable := func(expected ...string) {
		labtest.WaitUntil(t, func() error {
			var status api.Status
			cluster.MustRunCommand(t, "status", "--json").DecodeJSON(t, &status)
			if !slices.Equal(status.UnavailableControls, expected) {
				return fmt.Errorf("unavailable control nodes are %q, expected %q", status.UnavailableControls, expected)
			}
			return nil
		})
	}
	waitForUnavailable()
	require.NoError(t, cluster.WipeProcess(t.Context(), "ridge-control-2"))
	waitForUnavailable("ridge-control-2")
	require.NoError(t, cluster.StartProcess(t.Context(), "ridge-control-2"))
	waitForUnavailable()
}
