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
	// Transactions asks for PageDigests.Commits instead.
	Transactions *TransactionRange `json:"transactions,omitempty"`
	// Sectors asks for PageDigests.Sectors instead.
	Sectors *SectorRange `json:"sectors,omitempty"`
}

// SectorRange is the first Count sectors of a segment of pg_multixact.
type SectorRange struct {
	Directory     string `json:"directory"`
	SegmentNumber uint32 `json:"segment_number"`
	Count         uint32 `json:"count"`
}

// SectorCount describes a SectorRange as one replica's file has it.
type SectorCount struct {
	Timeline     domain.Timeline `json:"timeline"`
	WrittenCount uint32          `json:"written_count"`
	IsRemoved    bool            `json:"is_removed,omitempty"`
}

// TransactionRange is a range of 32-bit transaction ids.
type TransactionRange struct {
	FirstID uint32 `json:"first_id"`
	Count   uint32 `json:"count"`
}

// CommitCount describes the first TransactionCount transactions of a TransactionRange as one replica's pg_xact has them.
type CommitCount struct {
	Timeline         domain.Timeline `json:"timeline"`
	TransactionCount uint32          `json:"transaction_count"`
	CommitCount      uint32          `json:"commit_count"`
	IsRemoved        bool            `json:"is_removed,omitempty"`
}

// PageDigests describes the pages of a PageRequest as one replica's files have them.
type PageDigests struct {
	// Replayed and RedoLSN were sampled before the read. The files held every change before RedoLSN.
	Replayed domain.Position `json:"replayed"`
	RedoLSN  domain.LSN      `json:"redo_lsn"`
	// Digests has one entry of fixed size for each page, in the order of the request.
	Digests []byte `json:"digests"`
	// Commits and Sectors are nil in the reply of 8fd8432b.
	Commits *CommitCount `json:"commits,omitempty"`
	Sectors *SectorCount `json:"sectors,omitempty"`
}
