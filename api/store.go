package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// BackupStore returns a linearizable copy of the called control node's site store.
var BackupStore = NewUnary[Empty, StoreBackup]("/siteshift.v1.Control/BackupStore", Operator)

// StoreBackup is the content of a site store at one revision.
type StoreBackup struct {
	Site      domain.Site `json:"site"`
	CreatedAt time.Time   `json:"created_at"`
	// Entries maps each key to its value.
	Entries map[string][]byte `json:"entries"`
}
