package rpc

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"siteshift.example/siteshift/internal/identity"
)

// The callers that a procedure can admit. From Viewer on, each also admits those after it.
const (
	Control  = identity.RoleControl
	Agent    = identity.RoleAgent
	Proxy    = identity.RoleProxy
	Viewer   = identity.RoleViewer
	Team     = identity.RoleTeam
	Operator = identity.RoleOperator
	Admin    = identity.RoleAdmin
)

// Procedure is the URL path of a procedure and the roles that may call it. Every other role is denied.
type Procedure struct {
	Path    string
	Callers []identity.Role
}

// reasonHeader carries the reason of a call, percent-encoded.
const reasonHeader = "Siteshift-Reason"

type (
	callerKey struct{}
	reasonKey struct{}
)

// WithReason returns a context whose calls state reason, for the audit log.
func WithReason(ctx context.Context, reason string) context.Context {
	return context.WithValue(ctx, reasonKey{}, reason)
}

// GetReason returns the reason of the call that ctx belongs to.
func GetReason(ctx context.Context) string {
	reason, _ := ctx.Value(reasonKey{}).(string)
	return reason
}

var denialLog = rate.Sometimes{Interval: time.Second}

// GetCaller returns the authenticated client of the call that ctx belongs to.
func GetCaller(ctx context.Context) identity.Peer {
	caller, _ := ctx.Value(callerKey{}).(identity.Peer)
	return caller
}

// DenyCaller returns the error for a call that the caller's role permits, but not with this request.
func DenyCaller(ctx context.Context, format string, values ...any) error {
	err := fmt.Errorf("%s may not %.500s", GetCaller(ctx).Subject, fmt.Sprintf(format, values...))
	denialLog.Do(func() { slog.Warn("denied a call", "error", err) })
	return connect.NewError(connect.CodePermissionDenied, err)
}

// RegisterHandler serves handler on mux, and checks the caller's role before handler reads the request.
func (p Procedure) RegisterHandler(mux *http.ServeMux, handler http.Handler) {
	mux.HandleFunc(p.Path, func(writer http.ResponseWriter, request *http.Request) {
		caller := GetCaller(request.Context())
		if !caller.HasRole(p.Callers...) {
			WriteError(writer, request, DenyCaller(request.Context(), "call %s, which needs a role of %v", p.Path, p.Callers))
			return
		}
		if caller.HasRole(Team) && !(identity.Subject{Role: Viewer}).HasRole(p.Callers...) {
			slog.Info("privileged call", "procedure", p.Path, "actor", caller.Name)
		}
		if reason, _ := url.PathUnescape(request.Header.Get(reasonHeader)); reason != "" {
			request = request.WithContext(WithReason(request.Context(), reason))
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
