package patroni

import (
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const primaryLSN = 1 << 20

type fixedMember api.MemberState

func (m fixedMember) ReadState() api.MemberState { return api.MemberState(m) }

func (fixedMember) ReadPrimaryLSN() domain.LSN { return primaryLSN }

func TestEachEndpointSelectsItsMembers(t *testing.T) {
	handlers := map[string]healthHandler{
		"primary":  {member: fixedMember{IsPrimary: true, LSN: primaryLSN}},
		"quorum":   {member: fixedMember{IsStandby: true, IsInQuorum: true, LSN: primaryLSN + 1}, tags: map[string]string{"zone": "a"}},
		"lagging":  {member: fixedMember{IsStandby: true, LSN: primaryLSN - 2048}},
		"excluded": {member: fixedMember{IsStandby: true, LSN: primaryLSN}, tags: map[string]string{"noloadbalance": "Yes"}},
		"stopped":  {member: fixedMember{}},
	}
	for paths, expectedNames := range map[string]string{
		"/ /primary /master /leader /read-write /primary/ /primary?tag_zone=b":                  "primary",
		"/replica /async /asynchronous /replica?lag=2kB /replica?lag=2048 /replica?lag=invalid": "quorum lagging",
		"/sync /synchronous /quorum /replica?lag=2047 /replica?lag=0 /read-only?tag_zone=a":     "quorum",
		"/read-only /read-only?lag=1MB":                        "primary quorum lagging",
		"/read-only-sync /read-only-quorum /read-only?lag=1kB": "primary quorum",
		"/health /readiness":                                   "primary quorum lagging excluded",
		"/liveness /patroni":                                   "primary quorum lagging excluded stopped",
		"/standby-leader /unknown /replica?tag_zone=b":         "",
	} {
		for path := range strings.FieldsSeq(paths) {
			for name, handler := range handlers {
				expectedCode := http.StatusServiceUnavailable
				if slices.Contains(strings.Fields(expectedNames), name) {
					expectedCode = http.StatusOK
				}
				for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
					response := httptest.NewRecorder()
					handler.ServeHTTP(response, httptest.NewRequest(method, path, nil))
					require.Equal(t, expectedCode, response.Code, "%s %s on %s", method, path, name)
				}
			}
		}
	}
	require.HTTPBodyContains(t, handlers["quorum"].ServeHTTP, http.MethodGet, "/patroni", nil, `"role": "replica"`)
	require.HTTPStatusCode(t, handlers["primary"].ServeHTTP, http.MethodPost, "/switchover", nil, http.StatusNotImplemented)
}

func TestAListenerTakesOverAnAddressWithTLSAndReturnsIt(t *testing.T) {
	previous := httptest.NewTLSServer(http.NotFoundHandler())
	key, err := x509.MarshalPKCS8PrivateKey(previous.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "server.pem")
	config := Config{Address: previous.Listener.Addr().String(), TLS: &inventory.ClientTLS{CertificateFile: path, KeyFile: path}}
	var listener Listener
	member := fixedMember{IsPrimary: true}
	require.ErrorContains(t, listener.ApplyConfig(config, member), "patroni_api.tls: certificate_file")
	require.Len(t, FindProblems(config, t.TempDir(), &listener), 2)
	require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: previous.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	require.ErrorContains(t, listener.ApplyConfig(config, member), "address already in use")

	previous.Close()
	require.NoError(t, listener.ApplyConfig(config, member))
	require.Empty(t, FindProblems(config, t.TempDir(), &listener))
	checkHealth := func() error {
		response, err := previous.Client().Get(previous.URL)
		if err == nil {
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
		return err
	}
	require.NoError(t, checkHealth())
	config.TLS = &inventory.ClientTLS{CertificateFile: path, KeyFile: path, ClientCAFile: path}
	require.NoError(t, listener.ApplyConfig(config, member))
	require.Error(t, checkHealth(), "the client has no certificate")

	require.NoError(t, listener.ApplyConfig(Config{}, nil))
	successor, err := net.Listen("tcp", config.Address)
	require.NoError(t, err)
	require.NoError(t, successor.Close())
}

// startMockPatroni runs a process with Patroni's command line, whose data directory is directory.
func startMockPatroni(t *testing.T, directory, config string) (stopProcess func()) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, "member.yml"), []byte("postgresql: {data_dir: .}\n"+config), 0o600))
	command := exec.CommandContext(t.Context(), "bash", "-c", "read", "member.yml")
	command.Args[0], command.Dir = "/usr/bin/patroni", directory
	_, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool { return new(ProcessTable).findMember(directory) != nil }, time.Minute, ScanInterval)
	return func() { _ = command.Process.Kill(); _ = command.Wait() }
}

func TestOnlyAPausedMemberReleasesItsAddressAtItsExit(t *testing.T) {
	var table ProcessTable
	directory := t.TempDir()
	require.True(t, table.IsReleased(directory))
	require.NoError(t, os.WriteFile(filepath.Join(directory, StateFileName), []byte(`{"ttl": 30}`), 0o600))
	require.False(t, table.IsReleased(directory), "the other members may promote a standby")
	require.NoError(t, os.WriteFile(filepath.Join(directory, StateFileName), []byte(`{"pause": true}`), 0o600))
	require.True(t, table.IsReleased(directory))

	stopProcess := startMockPatroni(t, directory, "")
	require.Eventually(t, func() bool { return !table.IsReleased(directory) }, time.Minute, ScanInterval)
	require.True(t, table.IsReleased(t.TempDir()), "the process manages another directory")
	stopProcess()
	require.Eventually(t, func() bool { return table.IsReleased(directory) }, time.Minute, ScanInterval)
}

func TestOnlyAPausedMemberIsStoppedAndTheStepsCanBeRepeated(t *testing.T) {
	controller := Controller{DataDirectory: t.TempDir()}
	statePath := filepath.Join(controller.DataDirectory, StateFileName)
	defer startMockPatroni(t, controller.DataDirectory, "")()
	require.NoError(t, os.WriteFile(statePath, []byte(`{}`), 0o600))
	require.ErrorContains(t, controller.StopMember(t.Context()), "shows no pause")
	require.NotZero(t, controller.FindPID())

	// The second pass follows an interruption between the exit and the removal of the file.
	for range 2 {
		require.NoError(t, os.WriteFile(statePath, []byte(`{"pause": true}`), 0o600))
		require.NoError(t, controller.SetPaused(t.Context(), true))
		require.NoError(t, controller.StopMember(t.Context()))
		require.Zero(t, controller.FindPID())
		require.NoFileExists(t, statePath)
	}
	require.NoError(t, controller.StopMember(t.Context()))
	require.NoError(t, os.WriteFile(statePath, []byte(`{}`), 0o600))
	require.ErrorContains(t, controller.CheckTakeover(), "shows no pause", "a member has crashed")
}

func TestTheInspectionNamesEachMissingSetting(t *testing.T) {
	directory := t.TempDir()
	defer startMockPatroni(t, directory, "restapi: {listen: '*:8008', certfile: a.pem}\ntags: {nosync: true, noloadbalance: false, zone: a}")()
	findProblems := func(config Config) string { return strings.Join(FindProblems(config, directory, &Listener{}), "\n") }
	for _, address := range []string{"", "127.0.0.1:8008", "0.0.0.0:8009"} {
		require.Contains(t, findProblems(Config{Address: address}), "`patroni_api: {port: 8008, host: 0.0.0.0}`")
	}
	require.Contains(t, findProblems(Config{Address: "0.0.0.0:8008"}), "`zone: a`")
	require.Equal(t, `Patroni has restapi.certfile "a.pem"; set patroni_api.tls if and only if that is set`,
		findProblems(Config{Address: "0.0.0.0:8008", Tags: map[string]string{"zone": "a"}}))
}

func TestOnlyPatronisCommandLinesMatch(t *testing.T) {
	for _, line := range []string{"/usr/bin/python3 /usr/bin/patroni a.yml", "/opt/venv/bin/python3.11 -s patroni.py a.yml", "patroni"} {
		require.Regexp(t, commandPattern, line)
	}
	for _, line := range []string{"/usr/bin/python3 /usr/bin/patronictl -c a.yml", "less /etc/patroni a.yml", "sudo patroni a.yml"} {
		require.NotRegexp(t, commandPattern, line)
	}
}

func BenchmarkProcessScan(b *testing.B) {
	var table ProcessTable
	for b.Loop() {
		table.scanLocked()
	}
	b.ReportMetric(float64(len(table.isOtherProgram)), "processes")
}
