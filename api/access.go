package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/identity"
)

// The callers that a procedure can admit. Viewer also admits operators and admins, and Operator admins.
const (
	Control  = identity.RoleControl
	Agent    = identity.RoleAgent
	Proxy    = identity.RoleProxy
	Viewer   = identity.RoleViewer
	Operator = identity.RoleOperator
	Admin    = identity.RoleAdmin
)

// Procedure is the URL path of a procedure and the roles that may call it. Every other role is denied.
type Procedure struct {
	Path    string
	Callers []identity.Role
}

type callerKey struct{}

// GetCaller returns the authenticated client of the call that ctx belongs to.
func GetCaller(ctx context.Context) identity.Peer {
	caller, _ := ctx.Value(callerKey{}).(identity.Peer)
	return caller
}

// DenyCaller returns the error for a call that the caller's role permits, but not with this request.
func DenyCaller(ctx context.Context, format string, values ...any) error {
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s may not %s", GetCaller(ctx).Subject, fmt.Sprintf(format, values...)))
}

// registerHandler checks the caller's role before handler reads the request.
func (p Procedure) registerHandler(mux *http.ServeMux, handler http.Handler) {
	mux.HandleFunc(p.Path, func(writer http.ResponseWriter, request *http.Request) {
		if ctx := request.Context(); !GetCaller(ctx).HasRole(p.Callers...) {
			WriteError(writer, request, DenyCaller(ctx, "call %s, which needs a role of %v", p.Path, p.Callers))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// WriteError answers a call with err.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(writer, request, err) // A caller that has gone needs no answer.
}

// getServerRole returns the role that serves the procedure at path.
func getServerRole(path string) identity.Role {
	switch {
	case strings.HasPrefix(path, "/siteshift.v1.Agent/"):
		return Agent
	case strings.HasPrefix(path, "/siteshift.v1.Proxy/"):
		return Proxy
	default:
		return Control
	}
}
