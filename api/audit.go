package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// TailAuditLogRequest is the request of TailAuditLog. A site without a cursor starts at its oldest entry.
type TailAuditLogRequest struct {
	Cursors map[domain.Site]AuditCursor `json:"cursors,omitempty"`
}

// AuditCursor is a position in one site's audit log.
type AuditCursor struct {
	RestoreID string `json:"restore_id,omitempty"`
	Offset    int64  `json:"offset"`
	// CredentialEntryCount is the number of entries from the trust store. All are sent when it changes.
	CredentialEntryCount int `json:"credential_entry_count"`
}

// AuditTail is the response of TailAuditLog. It may repeat entries, which the caller recognizes by ID.
type AuditTail struct {
	Entries []AuditEntry `json:"entries,omitempty"`
	// Cursors has an entry for each site that answered.
	Cursors map[domain.Site]AuditCursor `json:"cursors"`
	HasMore bool                        `json:"has_more,omitempty"`
}

// Attribution says who gave a command and why.
type Attribution struct {
	// Actor is the name in the caller's certificate. Control nodes overwrite what a client sends.
	Actor  string `json:"actor,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Approver is the second operator, if the command needed one.
	Approver string `json:"approver,omitempty"`
}

// AuditPage is one response of ReadAuditLog.
type AuditPage struct {
	Entries []AuditEntry `json:"entries"`
}

// AuditKind classifies an AuditEntry.
type AuditKind string

// The audit kinds.
const (
	// AuditCommand is a step or the result of a command, its automatic undo or rollback included.
	AuditCommand AuditKind = "command"
	// AuditAction is an operator's change outside the migration state, such as an adoption.
	AuditAction AuditKind = "action"
	// AuditFailover is an election within the owning site, and AuditOwnership any other change of a record.
	AuditFailover   AuditKind = "failover"
	AuditOwnership  AuditKind = "ownership"
	AuditCredential AuditKind = "credential"
	// AuditGap tells the audit webhook that the log has dropped entries which it had not accepted.
	AuditGap AuditKind = "gap"
)

// Notice classifies the entries that the owners of a batch or a resource are told of.
type Notice string

// The notices.
const (
	// NoticeStep is a change of weight, and NoticeResult the end of a command that had an effect.
	NoticeStep              Notice = "step"
	NoticeResult            Notice = "result"
	NoticeAutomaticRollback Notice = "automatic_rollback"
	NoticeFailover          Notice = "failover"
)

// AuditEntry is one entry of the audit log.
type AuditEntry struct {
	// ID is the same at both sites.
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	Kind AuditKind `json:"kind"`
	// Notice is empty for the details of a step. Where it is set, Site is empty or the site that tells the owners.
	Notice Notice `json:"notice,omitempty"`
	Attribution
	Message   string `json:"message"`
	CommandID string `json:"command_id,omitempty"`
	Batch     string `json:"batch,omitempty"`
	Resource  string `json:"resource,omitempty"`
	// Site and Primary hold the resource in Epoch, whose log starts or ends at Position.
	Site          domain.Site     `json:"site,omitempty"`
	Primary       string          `json:"primary,omitempty"`
	PreviousEpoch domain.Epoch    `json:"previous_epoch,omitempty"`
	Epoch         domain.Epoch    `json:"epoch,omitempty"`
	Position      domain.Position `json:"position,omitzero"`
	// Handoff and Analysis are those of the Event that the entry records.
	Handoff  *HandoffReport `json:"handoff,omitempty"`
	Analysis *Analysis      `json:"analysis,omitempty"`
}
