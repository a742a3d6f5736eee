// Package testserver starts throwaway PostgreSQL and Redis servers for tests. Each server has its
// own loopback address and directory, runs unprivileged, and ends with its test.
package testserver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/tcplistener"
)

const (
	serverHost   = 2
	serverPort   = 20001
	startTimeout = 2 * time.Minute
	exitTimeout  = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

// Server is a running server process.
type Server struct {
	// Address is Host:Port.
	Address string
	Host    string
	Port    int
	PID     int
	// Directory holds the data directory, the Unix socket and server.log.
	Directory string
	account   toolchain.Account
}

// Postgres is a PostgreSQL that requires SCRAM over TCP and trusts its Unix socket.
type Postgres struct {
	Server
	BinDirectory string
	// User is the superuser.
	User     string
	Password string
	// URL connects User to the database postgres over TCP.
	URL string
	// SocketURL connects User to the database postgres over the Unix socket.
	SocketURL string
}

// StartPostgres starts a PostgreSQL with fsync off. Each of settings has the form name=value.
func StartPostgres(t testing.TB, settings ...string) *Postgres {
	t.Helper()
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	server := allocatePostgres(t, binDirectory, rand.Text())
	require.NoError(t, toolchain.RunInitdb(t.Context(), server.account, binDirectory, server.GetDataDirectory(), server.Password))
	server.startPostgres(t, settings)
	return server
}

func allocatePostgres(t testing.TB, binDirectory, password string) *Postgres {
	t.Helper()
	server := &Postgres{
		Server: allocateServer(t, filepath.Join(binDirectory, "postgres")), BinDirectory: binDirectory, User: toolchain.PostgresSuperuser, Password: password,
	}
	server.URL = fmt.Sprintf("postgres://%s:%s@%s/postgres?sslmode=disable", server.User, server.Password, server.Address)
	server.SocketURL = fmt.Sprintf("postgres:///postgres?user=%s&host=%s&port=%d", server.User, server.Directory, server.Port)
	return server
}

func (p *Postgres) startPostgres(t testing.TB, settings []string) {
	t.Helper()
	arguments := []string{"-D", p.GetDataDirectory(), "-h", p.Host, "-p", strconv.Itoa(p.Port), "-k", p.Directory}
	for _, setting := range append([]string{"fsync=off", "shared_buffers=16MB"}, settings...) {
		arguments = append(arguments, "-c", setting)
	}
	p.startProcess(t, exec.Command(filepath.Join(p.BinDirectory, "postgres"), arguments...), syscall.SIGQUIT, func(ctx context.Context) error {
		connection, err := pgconn.Connect(ctx, p.URL)
		if err != nil {
			return err
		}
		return connection.Close(ctx)
	})
}

// StartRedis starts a Redis or Valkey without persistence or a password. It appends arguments to
// the server's command line.
func StartRedis(t testing.TB, arguments ...string) *Server {
	t.Helper()
	executable, err := toolchain.FindRedis()
	require.NoError(t, err)
	server := allocateServer(t, executable)
	arguments = append([]string{"--bind", server.Host, "--port", strconv.Itoa(server.Port), "--save", "", "--protected-mode", "no"}, arguments...)
	server.startProcess(t, exec.Command(executable, arguments...), syscall.SIGKILL, func(ctx context.Context) error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", server.Address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return &server
}

// claimServerAddress passes over a range in which the server of an interrupted test is still running.
func claimServerAddress(t testing.TB, claimRange func() (toolchain.LoopbackRange, *net.TCPListener, error)) string {
	t.Helper()
	for {
		loopback, claim, err := claimRange()
		require.NoError(t, err)
		t.Cleanup(func() { _ = claim.Close() })
		address := loopback.GetAddress(serverHost, serverPort)
		if err := tcplistener.ProbeAddress(address); !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			return address
		}
		require.NoError(t, tcplistener.ProbeAddress(loopback.GetAddress(serverHost+1, serverPort)), "a process listens on port %d of every address", serverPort)
	}
}

func allocateServer(t testing.TB, executable string) Server {
	t.Helper()
	address := claimServerAddress(t, toolchain.ClaimLoopbackRange)
	// The path of t.TempDir can exceed the limit for a Unix socket.
	directory, err := os.MkdirTemp("/tmp", "siteshift-test-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	// This precedes the removal of the directory, at which a leaked PostgreSQL would exit by itself.
	t.Cleanup(func() { require.NoError(t, waitUntilUnused(directory, exitTimeout), "a server has outlived its test") })
	account, err := toolchain.SelectAccount(directory, executable)
	require.NoError(t, err)
	require.NoError(t, account.GrantOwnership(directory))
	host, _, _ := net.SplitHostPort(address)
	return Server{Address: address, Host: host, Port: serverPort, Directory: directory, account: account}
}

func (s *Server) startProcess(t testing.TB, command *exec.Cmd, stopSignal syscall.Signal, probe func(context.Context) error) {
	t.Helper()
	logFile, err := os.Create(filepath.Join(s.Directory, "server.log"))
	require.NoError(t, err)
	defer logFile.Close()
	command.Dir, command.Stdout, command.Stderr = s.Directory, logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: stopSignal}
	s.account.PrepareCommand(command)
	require.NoError(t, command.Start())
	s.PID = command.Process.Pid
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	exited := make(chan struct{})
	go func() {
		_ = command.Wait()
		cancel()
		close(exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Signal(stopSignal)
		_ = command.Process.Signal(syscall.SIGCONT)
		<-exited
	})
	for err = probe(ctx); err != nil; err = probe(ctx) {
		if ctx.Err() != nil {
			log, _ := os.ReadFile(logFile.Name())
			t.Fatalf("%s did not start: %v\n%s", command.Path, err, log)
		}
		time.Sleep(pollInterval)
	}
}
