package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// submissionGracePeriod lets a confirmed command reach the control nodes after its page has closed.
// That can take a failover, and for a rollback it takes both sites.
const submissionGracePeriod = 30 * time.Second

// commandRequest holds the fields of an api.Command that the page may set.
type commandRequest struct {
	Kind  api.CommandKind `json:"kind"`
	Batch string          `json:"batch"`
	// Weight is required, so that a page with old data cannot advance further than it has shown.
	Weight        *domain.Weight `json:"weight"`
	Reason        string         `json:"reason"`
	DryRun        bool           `json:"dry_run"`
	SkipAnalysis  bool           `json:"skip_analysis"`
	AcceptsOutage bool           `json:"accepts_outage"`
	ApprovedActor string         `json:"approved_actor"`
	// BatchDigest is that of the batch when its dialog was opened.
	BatchDigest string `json:"batch_digest"`
	// ConfirmedResources are those that the dialog of a rollback has shown as moving.
	ConfirmedResources []string `json:"confirmed_resources"`
}

// commandLine is one line of the response of /api/command. The last one has Result or Error.
type commandLine struct {
	// Blocker is what an accepted command waits for, or "".
	Blocker *string            `json:"blocker,omitempty"`
	Event   *api.Event         `json:"event,omitempty"`
	Result  *api.CommandResult `json:"result,omitempty"`
	Error   string             `json:"error,omitempty"`
}

func (h *handler) authorizeCommand(ctx context.Context) error {
	switch caller := h.backend.GetCaller(ctx); {
	case h.IsReadOnly:
		return connect.NewError(connect.CodePermissionDenied, errors.New("the dashboard was started with --read-only"))
	case !caller.HasRole(rpc.Team):
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s may not give commands, which needs role %s", caller, rpc.Operator))
	}
	return nil
}

func (h *handler) buildCommand(ctx context.Context, request *commandRequest) (api.Command, error) {
	if err := h.authorizeCommand(ctx); err != nil {
		return api.Command{}, err
	}
	err := api.CheckReason(request.Reason)
	switch {
	case request.Kind != api.CommandAdvance && request.Kind != api.CommandRollback:
		err = fmt.Errorf("kind is %.40q, expected %s or %s", request.Kind, api.CommandAdvance, api.CommandRollback)
	case request.Weight == nil:
		err = errors.New("weight is missing")
	}
	if err != nil {
		return api.Command{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return api.Command{
		Kind: request.Kind, Batch: request.Batch, Weight: request.Weight, DryRun: request.DryRun, SkipAnalysis: request.SkipAnalysis,
		AcceptsOutage: request.AcceptsOutage, ApprovedActor: request.ApprovedActor, BatchDigest: request.BatchDigest,
		ConfirmedResources: request.ConfirmedResources, Attribution: api.Attribution{Reason: request.Reason},
	}, nil
}

func (h *handler) predictCommand(ctx context.Context, request *commandRequest) (*api.Predictions, error) {
	command, err := h.buildCommand(ctx, request)
	if err != nil {
		return nil, err
	}
	return h.backend.PredictCommands(ctx, []api.Command{command})
}

// runCommand streams the command's events and result as lines of JSON.
func (h *handler) runCommand(writer http.ResponseWriter, request *http.Request) {
	var command api.Command
	decoded, err := decodeRequest[commandRequest](writer, request)
	if err == nil {
		command, err = h.buildCommand(request.Context(), decoded)
	}
	if err != nil {
		rpc.WriteError(writer, request, err)
		return
	}
	sendLine := func(line commandLine) {
		// A caller that has gone needs no answer.
		_ = json.NewEncoder(writer).Encode(line)
		_ = http.NewResponseController(writer).Flush()
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	defer cancel()
	defer context.AfterFunc(request.Context(), func() { time.AfterFunc(submissionGracePeriod, cancel) })()
	var sentBlocker *string
	result, err := h.backend.FollowCommand(ctx, command, func(event api.Event) { sendLine(commandLine{Event: &event}) }, func(blocker string) {
		if sentBlocker == nil || *sentBlocker != blocker {
			sentBlocker = &blocker
			sendLine(commandLine{Blocker: sentBlocker})
		}
	})
	if err != nil {
		sendLine(commandLine{Error: err.Error()})
		return
	}
	sendLine(commandLine{Result: &result})
}
