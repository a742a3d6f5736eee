package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	listenTimeout = 30 * time.Second
	firstPort     = 10000
)

// host holds the benchmark's addresses, files, cores and child processes.
type host struct {
	directory string
	// certificatePath is empty unless transport is transportTLS.
	transport, certificatePath string
	loopback                   toolchain.LoopbackRange
	claim                      net.Listener
	isOverloaded               bool
	portCount                  int
	// proxyCores and otherCores are disjoint.
	proxyCores, otherCores []string
	children               []*exec.Cmd
}

// newHost confines this process to the cores that the proxies do not get.
func newHost(proxyCoreCount int, transport string) (h *host, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if proxyCoreCount < 1 || proxyCoreCount >= len(cores) {
		return nil, fmt.Errorf("-proxy-cores is %d, expected 1 to %d", proxyCoreCount, len(cores)-1)
	}
	h = &host{transport: transport, proxyCores: cores[:proxyCoreCount], otherCores: cores[proxyCoreCount:]}
	if output, err := exec.Command("taskset", "-acp", strings.Join(h.otherCores, ","), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("taskset: %w: %s", err, output)
	}
	runtime.GOMAXPROCS(len(h.otherCores))
	if h.loopback, h.claim, err = toolchain.ClaimLoopbackRange(); err != nil {
		return nil, err
	}
	h.directory, err = os.MkdirTemp("", "siteshift-http-")
	if err == nil && transport == transportTLS {
		h.certificatePath = filepath.Join(h.directory, "certificate.pem")
		err = writeCertificate(h.certificatePath)
	}
	return h, err
}

func (h *host) allocateAddress() string {
	h.portCount++
	return h.loopback.GetAddress(2, firstPort+h.portCount)
}

// startChild runs a program on cores, and returns its process id once it listens on address.
func (h *host) startChild(ctx context.Context, cores []string, address string, arguments ...string) (int, error) {
	logFile, err := os.CreateTemp(h.directory, "*.log")
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	child := exec.Command("taskset", append([]string{"-c", strings.Join(cores, ",")}, arguments...)...)
	child.Stdout, child.Stderr, child.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := child.Start(); err != nil {
		return 0, err
	}
	h.children = append(h.children, child)
	ctx, cancel := context.WithTimeout(ctx, listenTimeout)
	defer cancel()
	for clock.Sleep(ctx, 20*time.Millisecond) == nil {
		if connection, err := net.Dial("tcp", address); err == nil {
			return child.Process.Pid, connection.Close()
		}
	}
	output, _ := os.ReadFile(logFile.Name())
	return 0, fmt.Errorf("%s is not listening on %s: %w: %.2000s", arguments[0], address, ctx.Err(), output)
}

// stopChildren stops all but the first keptCount.
func (h *host) stopChildren(keptCount int) {
	for _, child := range h.children[keptCount:] {
		_ = child.Process.Kill() // It may have exited.
		_ = child.Wait()         // It reports the signal.
	}
	h.children = h.children[:keptCount]
}

func (h *host) close() error {
	h.stopChildren(0)
	return errors.Join(h.claim.Close(), os.RemoveAll(h.directory))
}
