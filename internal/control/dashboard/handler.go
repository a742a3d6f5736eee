package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// maxRequestSize is the largest request body, in bytes.
const maxRequestSize = 16 << 10

//go:embed assets
var assets embed.FS

// Backend calls the control plane as the person who uses the page.
type Backend interface {
	GetCaller(ctx context.Context) identity.Subject
	QueryStatus(ctx context.Context, request api.GetStatusRequest) (*api.Status, error)
	GetLatencyHistory(ctx context.Context, request *api.Empty) (*api.LatencyHistory, error)
	TailAuditLog(ctx context.Context, request *api.TailAuditLogRequest) (*api.AuditTail, error)
	PredictCommands(ctx context.Context, commands []api.Command) (*api.Predictions, error)
	// FollowCommand follows command to its result. It calls onBlocker, also with "", once a site has
	// accepted the command. The command continues if ctx ends.
	FollowCommand(ctx context.Context, command api.Command, onEvent func(api.Event), onBlocker func(string)) (api.CommandResult, error)
}

// Options restrict a handler.
type Options struct {
	// HostNames are the accepted values of the Host header, without a port.
	HostNames []string
	// Token, if set, must be the bearer token of every request for data.
	Token string
	// IsReadOnly refuses commands, whatever the caller's role.
	IsReadOnly bool
}

type handler struct {
	backend Backend
	Options
}

// statusResponse is the response of /api/status.
type statusResponse struct {
	Status     *api.Status      `json:"status"`
	Caller     identity.Subject `json:"caller"`
	MayCommand bool             `json:"may_command"`
}

// NewHandler returns the handler of the page and of its endpoints.
func NewHandler(backend Backend, options Options) http.Handler {
	h, endpoints := &handler{backend, options}, http.NewServeMux()
	registerEndpoint(endpoints, "/api/status", h.getStatus)
	registerEndpoint(endpoints, "/api/latency", backend.GetLatencyHistory)
	registerEndpoint(endpoints, "/api/audit", backend.TailAuditLog)
	registerEndpoint(endpoints, "/api/prediction", h.predictCommand)
	endpoints.HandleFunc("/api/command", h.runCommand)
	files, _ := fs.Sub(assets, "assets") // It fails only for an invalid name.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("POST /api/", h.protectEndpoints(endpoints))
	return h.protectOrigin(mux)
}

func (h *handler) getStatus(ctx context.Context, _ *api.Empty) (*statusResponse, error) {
	status, err := h.backend.QueryStatus(ctx, api.GetStatusRequest{IncludeOverview: true})
	if err == nil && status.Overview == nil {
		err = errors.New("the control node runs a version without the dashboard")
	}
	return &statusResponse{Status: status, Caller: h.backend.GetCaller(ctx), MayCommand: h.authorizeCommand(ctx) == nil}, err
}

func registerEndpoint[Request, Response any](mux *http.ServeMux, path string, handle func(context.Context, *Request) (*Response, error)) {
	mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		var response *Response
		decoded, err := decodeRequest[Request](writer, request)
		if err == nil {
			response, err = handle(request.Context(), decoded)
		}
		if err != nil {
			rpc.WriteError(writer, request, err)
			return
		}
		_ = json.NewEncoder(writer).Encode(response) // A caller that has gone needs no answer.
	})
}

func decodeRequest[Request any](writer http.ResponseWriter, request *http.Request) (*Request, error) {
	decoded, decoder := new(Request), json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(decoded); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("decode the request: %w", err))
	}
	return decoded, nil
}
