package inventory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTypeErrorsNameTheExpectedYAMLAndNoGoType(t *testing.T) {
	path := filepath.Join(t.TempDir(), "inventory.yaml")
	for content, expected := range map[string]string{
		"agents: [{api: 'host:1'}]":                  "found `host:1`, expected a mapping with the keys address, remote_addresses",
		"agents: [{gateway: x}]":                     `unknown key "gateway", expected one of name, site, state_directory, `,
		"services: [{instances: {north: 'host:1'}}]": "found `host:1`, expected a list",
		"services: [{instances: ['host:1']}]":        "found a list, expected a mapping",
		"resources: {orders: {}}":                    "found a mapping, expected a list",
		"resources: [{cache: maybe}]":                "found `maybe`, expected true or false",
		"analysis: {soak: 60}":                       "found `60`, expected a duration such as 30s",
		"format_version: one":                        "found `one`, expected an integer",
		"source_site: [north]":                       "found a list, expected a string",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Load(path)
		require.ErrorContains(t, err, path+": line 1: "+expected)
	}
}
