package kubernetes

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
)

func TestTheAccessCheckDoesNotWaitForACurrentCacheOfTheAPIServer(t *testing.T) {
	watchedVersions := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		if query := request.URL.Query(); query.Has("watch") {
			watchedVersions <- query.Get("resourceVersion")
			return
		}
		fmt.Fprint(writer, `{"apiVersion": "discovery.k8s.io/v1", "kind": "EndpointSliceList"}`)
	}))
	defer server.Close()
	const format = "{clusters: [{name: a, cluster: {server: %q}}], contexts: [{name: a, context: {cluster: a}}], current-context: a}"
	path := filepath.Join(t.TempDir(), "kubeconfig")
	require.NoError(t, os.WriteFile(path, fmt.Appendf([]byte("---\n"), format, server.URL), 0o600))
	require.NoError(t, CheckAccess(t.Context(), inventory.KubernetesCluster{Name: "main", Kubeconfig: path}))
	require.Equal(t, "0", <-watchedVersions)
}
