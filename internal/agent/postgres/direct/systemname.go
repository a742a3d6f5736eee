package direct

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
)

const (
	defaultIdentPort = 113
	// maxIdentReplySize is the limit of RFC 1413.
	maxIdentReplySize = 1000
)

// identReplyPattern captures the user of a positive reply, after the ports and the operating system.
var identReplyPattern = regexp.MustCompile(`^\d[^:]*:[ \t]*USERID[ \t]*:[^:]*:[ \t]*(.*)\r\n$`)

// readIdentUser asks the ident server of the client's host, from the address that the client has connected to.
func (c *connection) readIdentUser(ctx context.Context) (string, error) {
	local, remote := c.client.LocalAddr().(*net.TCPAddr), c.client.RemoteAddr().(*net.TCPAddr)
	address := net.TCPAddr{IP: remote.IP, Port: cmp.Or(c.IdentPort, defaultIdentPort), Zone: remote.Zone}
	server, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: local.IP, Zone: local.Zone}}).DialContext(ctx, "tcp", address.String())
	if err != nil {
		return "", err
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if _, err := fmt.Fprintf(server, "%d,%d\r\n", remote.Port, local.Port); err != nil {
		return "", err
	}
	reply, err := bufio.NewReader(io.LimitReader(server, maxIdentReplySize)).ReadString('\n')
	if match := identReplyPattern.FindStringSubmatch(reply); match != nil {
		return match[1], nil
	}
	return "", errors.Join(fmt.Errorf("the ident server has replied %q", reply), err)
}

// formatDistinguishedName uses openssl as the server does. Package pkix has other names for the attributes, and other escapes.
func formatDistinguishedName(ctx context.Context, certificate *x509.Certificate) (string, error) {
	command := exec.CommandContext(ctx, "openssl", "x509", "-inform", "DER", "-noout", "-subject", "-nameopt", "RFC2253")
	command.Stdin = bytes.NewReader(certificate.Raw)
	output, err := command.Output()
	return strings.TrimSuffix(strings.TrimPrefix(string(output), "subject="), "\n"), err
}

// readPeerUser asks getent, since package os/user reads only /etc/passwd in a static executable.
func readPeerUser(ctx context.Context, client net.Conn) (string, error) {
	peer, err := engine.ReadPeerCredentials(client)
	if err != nil {
		return "", err
	}
	entry, err := exec.CommandContext(ctx, "getent", "passwd", strconv.Itoa(int(peer.Uid))).Output()
	name, _, _ := strings.Cut(string(entry), ":")
	return name, err
}
