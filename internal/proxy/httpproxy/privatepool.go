package httpproxy

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// maxPrivateConnectionCount limits the idle connections of one privatePool.
const maxPrivateConnectionCount = 64

// requestSchemes are the authentication schemes that are known to cover one request.
var requestSchemes = []string{
	"Bearer", "Basic", "Digest", "DPoP", "OAuth", "Token", "ApiKey", "Api-Key", "JWT", "Hawk", "HMAC", "HMAC-SHA256", "Signature", "SharedKey",
	"AWS", "AWS4-HMAC-SHA256",
}

// getConnectionCredentials returns the Authorization fields if one of them may authenticate the connection, as NTLM and
// Negotiate do. A value of one word is a bare API key. Proxy-Authorization is hop-by-hop, so it reaches no upstream.
func getConnectionCredentials(header http.Header) string {
	for _, value := range header["Authorization"] {
		value = strings.TrimSpace(value)
		index := strings.IndexAny(value, " \t")
		if index >= 0 && !slices.ContainsFunc(requestSchemes, func(scheme string) bool { return strings.EqualFold(scheme, value[:index]) }) {
			return strings.Join(header["Authorization"], "\n")
		}
	}
	return ""
}

// privatePool holds the idle upstream connections that one client connection may have authenticated. They never
// enter a connectionPool, and are closed with the client's connection.
type privatePool struct {
	// ctx ends with the client's connection.
	ctx    context.Context
	isUsed atomic.Bool

	mutex sync.Mutex
	idle  []*privateConnection
}

// privateConnection is an HTTP/1.1 connection, also to a peer, which then treats it as a client's.
type privateConnection struct {
	pooledConnection
	upstream *upstream
	service  string
	// credentials are the last ones that were sent.
	credentials string
	// isChallenged is set if the last response had status 401, and hasServed if any had another.
	isChallenged, hasServed bool
	closeConnection         context.CancelFunc
}

// admitsCall reports whether c may use the connection. An HTTP/2 connection has no login of its own and may carry the
// requests of several users, so such a request needs credentials: the same ones, or the next step of an unfinished login.
func (p *privateConnection) admitsCall(c *call) bool {
	return p.service == c.service.Name &&
		(c.request.ProtoMajor == 1 || c.credentials == p.credentials && !p.isChallenged || c.credentials != "" && c.credentials != p.credentials && !p.hasServed)
}

// takeConnection returns the newest connection to an upstream of group that c may use, or nil.
func (p *privatePool) takeConnection(c *call, group upstreamGroup) *privateConnection {
	if !p.isUsed.Load() || isGRPC(c.request.Header) {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, connection := range slices.Backward(p.idle) {
		if !connection.admitsCall(c) || !group.hasUpstream(connection.upstream) {
			continue
		}
		p.idle = slices.Delete(p.idle, index, index+1)
		// A call that does not depend on the connection avoids an outlier, and the race with the upstream's idle timeout.
		needsLogin, health := c.credentials == "" || connection.isChallenged, connection.upstream.getHealth()
		if needsLogin && health != ejected || health == healthy && connection.upstream.http1.isFresh(&connection.pooledConnection) {
			c.dependsOnLogin = needsLogin
			return connection
		}
		connection.closeConnection()
	}
	return nil
}

// closeConnections ends the earlier logins to a service, which a new one replaces at both sites.
func (p *privatePool) closeConnections(service string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(connection *privateConnection) bool {
		if connection.service == service {
			connection.closeConnection()
		}
		return connection.service == service
	})
}

func (p *privatePool) releaseConnection(connection *privateConnection) {
	connection.idleSince = time.Now()
	p.isUsed.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxPrivateConnectionCount {
		p.idle[0].closeConnection()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	p.idle = append(p.idle, connection)
}

func (p *privatePool) openConnection(c *call, u *upstream) (*privateConnection, error) {
	socket, err := u.connectHTTP1(c.request.Context())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(p.ctx)
	connection := &privateConnection{upstream: u, service: c.service.Name, closeConnection: cancel}
	connection.ClientConnection = http1.NewClientConnection(socket, func() { p.releaseConnection(connection) })
	connection.OnClose = cancel
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if u.isPeer {
		go u.closeWhenSilent(ctx, connection)
	}
	return connection, nil
}

// sendPrivateRequest uses up c.privateConnection, which leads to u, or else opens a connection.
func (u *upstream) sendPrivateRequest(c *call, request httpmessage.Outbound) (response *http.Response, err error) {
	connection := c.privateConnection
	c.privateConnection = nil
	if c.credentials != "" && c.request.ProtoMajor == 1 {
		c.privatePool.closeConnections(c.service.Name)
	}
	if connection == nil {
		if connection, err = c.privatePool.openConnection(c, u); err != nil {
			return nil, err
		}
	}
	if response, err = connection.SendRequest(request); err != nil {
		if errors.Is(err, http1.ErrStale) {
			connection.closeConnection()
		}
		return nil, err
	}
	connection.credentials, connection.isChallenged = c.credentials, response.StatusCode == http.StatusUnauthorized
	connection.hasServed = connection.hasServed || !connection.isChallenged
	return response, nil
}
