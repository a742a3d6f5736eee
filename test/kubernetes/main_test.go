// Package kubernetes tests service discovery against a real kube-apiserver. No container runs: the tests write the
// EndpointSlices, and serve the pods' addresses themselves.
package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"siteshift.example/siteshift/test/labtest"
)

// namespaceVariable is set inside the tests' own network namespace, which has no interface but lo. The API server
// rejects loopback endpoints, so every address of podNetwork is local there.
const namespaceVariable, podNetwork = "SITESHIFT_TEST_NETWORK_NAMESPACE", "198.18.0.0/15"

func TestMain(m *testing.M) {
	const setup = "ip link set lo up && ip route add local " + podNetwork + " dev lo"
	if probe := exec.Command("unshare", "--net", "sh", "-c", setup); os.Getenv(namespaceVariable) == "" && probe.Run() == nil {
		arguments := append([]string{"unshare", "--net", "sh", "-c", setup + ` && exec "$0" "$@"`}, os.Args...)
		panic(syscall.Exec(probe.Path, arguments, append(os.Environ(), namespaceVariable+"=1")))
	}
	labtest.RunTests(m)
}

func formatPodIP(index int) string { return fmt.Sprintf("198.18.%d.%d", index/250, index%250+1) }
