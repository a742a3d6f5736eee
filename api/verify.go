package api

import "siteshift.example/siteshift/internal/domain"

// VerifyRequest is the request of VerifyResource and VerifyReplicas.
type VerifyRequest struct {
	Resource string `json:"resource"`
}

// Verification is the result of comparing one resource.
type Verification struct {
	Resource string `json:"resource"`
	IsFinal  bool   `json:"final"`
	// Replicas names the agents whose standbys were compared with the primary.
	Replicas []string `json:"replicas"`
	// AbsentReplicas maps the agent of each other standby to the reason that it was not compared.
	AbsentReplicas map[string]string  `json:"absent_replicas,omitempty"`
	Databases      []VerifiedDatabase `json:"databases"`
	TableCount     int                `json:"table_count"`
	RowCount       int64              `json:"row_count"`
	Differences    []TableFinding     `json:"differences,omitempty"`
	Skipped        []TableFinding     `json:"skipped,omitempty"`
}

// VerifiedDatabase describes the snapshot of one database.
type VerifiedDatabase struct {
	Name string `json:"name"`
	// Position closely follows the first snapshot.
	Position domain.Position `json:"position"`
	// HasCheckedIndexes is set if the database has the extension amcheck.
	HasCheckedIndexes bool `json:"indexes_checked"`
	// HasNoIndexCheck is set if the server has no such extension to install.
	HasNoIndexCheck bool `json:"no_index_check,omitempty"`
}

// TableFinding describes a table that differs on one replica, or that was skipped on all.
type TableFinding struct {
	Database string `json:"database"`
	Table    string `json:"table"`
	Replica  string `json:"replica,omitempty"`
	Detail   string `json:"detail"`
}
