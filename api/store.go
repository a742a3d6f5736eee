package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// StoreBackup is the content of a site store at one revision.
type StoreBackup struct {
	Site      domain.Site `json:"site"`
	CreatedAt time.Time   `json:"created_at"`
	// ClusterID is identity.Trust.GetClusterID. Release d60c6e8 omits it.
	ClusterID string `json:"cluster_id,omitempty"`
	// OmitsInventory is set if the caller may not read the applied inventory.
	OmitsInventory bool `json:"omits_inventory,omitempty"`
	// Entries maps each key to its value.
	Entries map[string][]byte `json:"entries"`
}
