package kubernetes

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/rest"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/checkout"
	"siteshift.example/siteshift/test/labtest"
)

const slicesPath = "/apis/discovery.k8s.io/v1/namespaces/siteshift/endpointslices"

// apiServer is a kube-apiserver with RBAC, to which the shipped manifests have been applied.
type apiServer struct {
	t                  testing.TB
	address, directory string
	authority          *testserver.Authority
	arguments          []string
	client             *http.Client
	kill               func()
}

var allocatedPortCount atomic.Int32

// allocateAddress returns a port of the test's own network namespace, which is below the ephemeral ones.
func allocateAddress() string { return fmt.Sprint("198.19.0.1:", 19000+allocatedPortCount.Add(1)) }

func startAPIServer(t testing.TB) *apiServer {
	labtest.RequireTool(t, "kube-apiserver")
	if os.Getenv(namespaceVariable) == "" {
		require.Empty(t, os.Getenv("CI"), "cannot create a network namespace")
		t.Skip("creating a network namespace needs root, unshare and ip")
	}
	s := &apiServer{t: t, address: allocateAddress(), directory: labtest.CreateSharedDirectory(t), authority: testserver.NewAuthority(t)}
	clientURL, peerURL := "http://"+allocateAddress(), "http://"+allocateAddress()
	s.startProcess("etcd", "--data-dir="+filepath.Join(s.directory, "etcd"), "--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL,
		"--listen-peer-urls="+peerURL, "--unsafe-no-fsync")
	host, port, _ := net.SplitHostPort(s.address)
	issued := s.authority.IssueCertificate("kube-apiserver", host)
	s.arguments = []string{
		"--etcd-servers=" + clientURL, "--bind-address=" + host, "--advertise-address=" + host, "--secure-port=" + port,
		"--tls-cert-file=" + issued.CertificateFile, "--tls-private-key-file=" + issued.KeyFile, "--authorization-mode=RBAC",
		"--token-auth-file=" + s.writeFile("tokens.csv", "admin,admin,1,system:masters\nunprivileged,unprivileged,2\n"),
		"--service-account-issuer=https://" + s.address, "--service-account-key-file=" + issued.CertificateFile,
		"--service-account-signing-key-file=" + issued.KeyFile, "--service-cluster-ip-range=198.19.1.0/24",
	}
	var err error
	s.client, err = rest.HTTPClientFor(&rest.Config{BearerToken: "admin", TLSClientConfig: rest.TLSClientConfig{CAFile: s.authority.CertificateFile}})
	require.NoError(t, err)
	s.start()
	s.applyManifest("discovery.yaml")
	s.applyManifest("proxy.yaml")
	return s
}

func (s *apiServer) start() {
	s.kill = s.startProcess("kube-apiserver", s.arguments...)
	labtest.WaitUntil(s.t, func() error {
		_, err := s.sendRequest(http.MethodGet, "/readyz", "")
		return err
	})
}

func (s *apiServer) startProcess(name string, arguments ...string) (kill func()) {
	var output bytes.Buffer
	command := exec.Command(filepath.Join(checkout.FindRoot(s.t), ".tools/kube-apiserver/bin", name), arguments...)
	command.Stderr, command.SysProcAttr = &output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(s.t, command.Start())
	kill = func() { _, _ = command.Process.Kill(), command.Wait() }
	s.t.Cleanup(func() {
		if kill(); s.t.Failed() {
			s.t.Logf("%s: %s", name, output.Bytes()[max(0, output.Len()-1000):])
		}
	})
	return kill
}

func (s *apiServer) writeFile(name, content string) (path string) {
	path = filepath.Join(s.directory, name)
	require.NoError(s.t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

// sendRequest treats a warning, such as that of a violated pod security standard, as an error.
func (s *apiServer) sendRequest(method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, "https://"+s.address+path+"?fieldValidation=Strict", strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/yaml")
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if warning := response.Header.Get("Warning"); response.StatusCode >= http.StatusMultipleChoices || warning != "" {
		return nil, fmt.Errorf("%s %s: status %d: %s %s", method, path, response.StatusCode, warning, content)
	}
	return content, err
}

func (s *apiServer) mustSendRequest(method, path, body string) []byte {
	content, err := s.sendRequest(method, path, body)
	require.NoError(s.t, err)
	return content
}

func (s *apiServer) applyManifest(name string) {
	content, err := os.ReadFile(filepath.Join(checkout.FindRoot(s.t), "packaging/kubernetes", name))
	require.NoError(s.t, err)
	for document := range strings.SplitSeq(string(content), "\n---\n") {
		var object metav1.PartialObjectMetadata
		require.NoError(s.t, yaml.Unmarshal([]byte(document), &object))
		path := strings.Replace("/apis/"+object.APIVersion, "/apis/v1", "/api/v1", 1)
		if object.Namespace != "" {
			path += "/namespaces/" + object.Namespace
		}
		s.mustSendRequest(http.MethodPost, path+"/"+strings.ToLower(object.Kind)+"s", document)
	}
}

// issueControlToken returns a token of the account in discovery.yaml.
func (s *apiServer) issueControlToken() string {
	var issued struct{ Status struct{ Token string } }
	const path = "/api/v1/namespaces/siteshift/serviceaccounts/siteshift-control/token"
	require.NoError(s.t, yaml.Unmarshal(s.mustSendRequest(http.MethodPost, path, "spec: {}"), &issued))
	return issued.Status.Token
}

func (s *apiServer) writeKubeconfig(token string) (path string) {
	return s.writeFile("kubeconfig", fmt.Sprintf(`
clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}]
users: [{name: test, user: {token: %q}}]
contexts: [{name: test, context: {cluster: test, user: test}}]
current-context: test
`, s.address, s.authority.CertificateFile, token))
}

func formatSlice(service string, endpoints []string) string {
	return fmt.Sprintf("metadata: {name: %s, labels: {kubernetes.io/service-name: %[1]s}}\naddressType: IPv4\nports: [{name: http, port: 8080}]\nendpoints: [%s]",
		service, strings.Join(endpoints, ", "))
}

func formatEndpoint(podIndex int, conditions string) string {
	return fmt.Sprintf("{addresses: [%s], conditions: {%s}, nodeName: node-%d, targetRef: {kind: Pod, name: pod-%[3]d}}", formatPodIP(podIndex), conditions, podIndex)
}
