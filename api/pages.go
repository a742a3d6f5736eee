package api

import "siteshift.example/siteshift/internal/domain"

// PageRange is a part of a relation's file, whose Path is relative to the data directory.
type PageRange struct {
	Path       string `json:"path"`
	FirstIndex int64  `json:"first_index,omitempty"`
	PageCount  int64  `json:"page_count"`
}

// PageRequest is the request of ReadPageDigests.
type PageRequest struct {
	Resource string      `json:"resource"`
	Ranges   []PageRange `json:"ranges"`
}

// PageDigests describes the pages of a PageRequest as one replica's files have them.
type PageDigests struct {
	// Replayed and RedoLSN were sampled before the read. The files held every change before RedoLSN.
	Replayed domain.Position `json:"replayed"`
	RedoLSN  domain.LSN      `json:"redo_lsn"`
	// Digests has one entry of fixed size for each page, in the order of the request.
	Digests []byte `json:"digests"`
}
