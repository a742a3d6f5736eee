package proxy

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const jobSignalTimeout = 2 * time.Second

// serveJobSignals answers the requests for api.JobSignalPath, and passes the others to next. It
// caches nothing, so a paused or disconnected proxy cannot prolong a lease.
func (f *follower) serveJobSignals(next http.HandlerFunc) http.HandlerFunc {
	controls := client.NewAddressGroup(f.client, f.controlAddresses)
	return func(writer http.ResponseWriter, request *http.Request) {
		job, found := strings.CutPrefix(request.URL.Path, api.JobSignalPath)
		if !found {
			next(writer, request)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), jobSignalTimeout)
		defer cancel()
		writer.Header().Set("Cache-Control", "no-store")
		f.mutex.Lock()
		hasPlan := f.applied.Plan != nil
		f.mutex.Unlock()
		signal, err := client.CallFirst(ctx, controls, rpc.GetJobSignal, &api.GetJobSignalRequest{Job: job, HasPlan: hasPlan})
		switch {
		case connect.CodeOf(err) == connect.CodeInvalidArgument:
			http.Error(writer, "siteshift proxy: the job is not in the inventory", http.StatusNotFound)
		case err != nil:
			slog.Debug("reading a job signal failed", "error", err)
			http.Error(writer, "siteshift proxy: no control node of this site answered", http.StatusServiceUnavailable)
		default:
			writer.Header().Set("Content-Type", "application/json")
			if !signal.IsActive {
				writer.WriteHeader(http.StatusConflict)
			}
			_ = json.NewEncoder(writer).Encode(signal) // The client may have disconnected.
		}
	}
}
