package control

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/audit"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// auditInterval batches the appends, so that few of them share the disk with a handoff's writes.
	auditInterval = time.Second
	// maxUnloggedViews bounds the memory while appends fail. Later views include the older ones' events.
	maxUnloggedViews = 1024
	auditPageLength  = 1000
)

// attributeCommand names the authenticated caller in the command. Only another control node, which
// has done the same, may name someone else.
func (n *node) attributeCommand(ctx context.Context, request *api.SubmitCommandRequest) error {
	caller, command := rpc.GetCaller(ctx), &request.Command
	if caller.Role == identity.RoleControl && request.IsForwarded {
		return nil
	}
	command.Actor, command.Approver = caller.Name, ""
	if command.Kind == api.CommandMoveControl && command.Force && n.getInventory().Security.RequireApproval && !caller.HasRole(rpc.Admin) {
		return rpc.DenyCaller(ctx, "force a move, which cannot wait for an approval and therefore needs role %s", rpc.Admin)
	}
	if !caller.HasRole(rpc.Team) {
		return rpc.DenyCaller(ctx, "give a command of its own")
	}
	if err := api.CheckReason(command.Reason); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// appendAuditEntryProcedure copies an action to the other site's log.
var appendAuditEntryProcedure = rpc.NewUnary[api.AuditEntry, api.Empty]("/siteshift.v1.Control/AppendAuditEntry", rpc.Control)

func (n *node) registerAuditProcedures(mux *http.ServeMux) {
	rpc.ReadAuditLog.Register(mux, n.streamAuditLog)
	rpc.TailAuditLog.Register(mux, n.tailAuditLog)
	appendAuditEntryProcedure.Register(mux, func(ctx context.Context, entry *api.AuditEntry) (*api.Empty, error) {
		return &api.Empty{}, n.appendAuditEntry(ctx, *entry)
	})
}

// authorizeAction checks a change that the caller makes to resource outside the migration state. Approvals are part of
// that state, so a cluster that requires them admits only admins here.
func (n *node) authorizeAction(ctx context.Context, resource string) error {
	if n.getInventory().Security.RequireApproval && !rpc.GetCaller(ctx).HasRole(rpc.Admin) {
		return rpc.DenyCaller(ctx, "change resource %q directly, which needs role %s while require_approval is set", resource, rpc.Admin)
	}
	return nil
}

// recordAction calls authorizeAction, and logs the change before it is made. An error forbids the change.
func (n *node) recordAction(ctx context.Context, resource, message string) error {
	if err := n.authorizeAction(ctx, resource); err != nil {
		return err
	}
	caller := rpc.GetCaller(ctx)
	if resource != "" {
		message = resource + ": " + message
	}
	entry := api.AuditEntry{
		ID: rand.Text(), Time: time.Now().UTC(), Kind: api.AuditAction, Message: message, Resource: resource,
		Attribution: api.Attribution{Actor: caller.Name, Reason: rpc.GetReason(ctx)},
	}
	if err := api.CheckReason(entry.Reason); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := n.appendAuditEntry(ctx, entry); err != nil {
		return n.views.WrapStoreError(err)
	}
	if _, isLinkUp := n.reports.GetPeerReport(); isLinkUp {
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		if _, err := client.CallFirst(ctx, n.peerControls, appendAuditEntryProcedure, &entry); err != nil {
			slog.Warn("only this site's audit log has the action", "resource", resource, "error", err)
		}
	}
	return nil
}

func (n *node) appendAuditEntry(ctx context.Context, entry api.AuditEntry) error {
	return n.auditBatcher.AppendEntry(ctx, n.getAuditLog(), entry, view.StoreTimeout)
}

func (n *node) getAuditLog() audit.Log {
	return audit.Log{Store: n.store.Client(), MaxByteCount: audit.DefaultMaxByteCount}
}

func buildAuditObservation(v *view.View) audit.Observation {
	return audit.Observation{Time: time.Now().UTC(), RestoreID: v.RestoreID, Revision: v.Revision, State: v.State, Records: v.Records}
}

// writeAuditLog appends the changes of every view to the audit log, until ctx ends.
func (l *leader) writeAuditLog(ctx context.Context) {
	ticker := time.NewTicker(auditInterval)
	defer ticker.Stop()
	current := l.views.GetLatest()
	for unlogged := []audit.Observation{buildAuditObservation(current)}; ; {
		select {
		case <-ctx.Done():
			return
		case <-current.Superseded:
			current = l.views.GetLatest()
			unlogged = append(unlogged[:min(len(unlogged), maxUnloggedViews)], buildAuditObservation(current))
		case <-ticker.C:
			if len(unlogged) == 0 {
				continue
			}
			appendContext, cancel := context.WithTimeout(ctx, view.StoreTimeout)
			if err := l.getAuditLog().Append(appendContext, unlogged); err == nil {
				unlogged = nil
			} else if ctx.Err() == nil {
				slog.Warn("appending to the audit log failed, and will be repeated", "error", err)
			}
			cancel()
		}
	}
}

// streamAuditLog serves rpc.ReadAuditLog.
func (n *node) streamAuditLog(ctx context.Context, _ *api.Empty, send func(*api.AuditPage) error) error {
	current, err := n.views.ReadCurrent(ctx)
	if err != nil {
		return err
	}
	entries, err := n.getAuditLog().ReadEntries(ctx, buildAuditObservation(current))
	if err != nil {
		return err
	}
	for page := range slices.Chunk(entries, auditPageLength) {
		if err := send(&api.AuditPage{Entries: page}); err != nil {
			return err
		}
	}
	return nil
}

// tailAuditLog serves rpc.TailAuditLog.
func (n *node) tailAuditLog(ctx context.Context, request *api.TailAuditLogRequest) (_ *api.AuditTail, err error) {
	ctx, cancel := context.WithTimeout(ctx, view.StoreTimeout)
	defer cancel()
	tail, cursor := &api.AuditTail{}, request.Cursors[n.self.Site]
	if restoreID := n.views.GetLatest().RestoreID; cursor.RestoreID != restoreID {
		cursor = api.AuditCursor{RestoreID: restoreID}
	}
	if tail.Entries, cursor.Offset, tail.HasMore, err = n.getAuditLog().ReadTail(ctx, cursor.Offset); err != nil {
		return nil, n.views.WrapStoreError(err)
	}
	if entries := audit.ListCredentialEntries(n.credential.GetTrust()); len(entries) != cursor.CredentialEntryCount {
		tail.Entries, cursor.CredentialEntryCount = append(tail.Entries, entries...), len(entries)
	}
	tail.Cursors = map[domain.Site]api.AuditCursor{n.self.Site: cursor}
	return tail, nil
}
