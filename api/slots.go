package api

import "siteshift.example/siteshift/internal/domain"

// SlotDefinition is what a logical replication slot and its copies have in common.
type SlotDefinition struct {
	Name       string `json:"name"`
	Database   string `json:"database"`
	Plugin     string `json:"plugin"`
	IsTwoPhase bool   `json:"is_two_phase"`
}

// LogicalSlot is a slot with the position that its consumer has confirmed.
type LogicalSlot struct {
	SlotDefinition
	ConfirmedLSN domain.LSN `json:"confirmed_lsn"`
	// Incarnation tells the slot from an earlier one of its name. Release cc449ca omits it.
	Incarnation string `db:"-" json:"incarnation,omitempty"`
}

// SlotFiles are the files from which a standby loads a slot.
type SlotFiles struct {
	Name        string `json:"name"`
	Incarnation string `json:"incarnation,omitempty"`
	State       []byte `json:"state"`
	// Snapshots holds serialized snapshots by their LSN.
	Snapshots map[uint64][]byte `json:"snapshots"`
	// Mappings holds the files of pg_logical/mappings by their names.
	Mappings map[string][]byte `json:"mappings,omitempty"`
}

// SlotOrder tells a standby which logical slots its primary has.
type SlotOrder struct {
	Resource string `json:"resource"`
	// Position is saved. No copy advances beyond it, and Files are installed only after its replay.
	Position domain.Position `json:"position"`
	// CatalogXmin is the oldest 64-bit transaction ID whose catalog rows any replica's slot needs, or zero without slots.
	CatalogXmin uint64        `json:"catalog_xmin"`
	Slots       []LogicalSlot `json:"slots"`
	Files       []SlotFiles   `json:"files,omitempty"`
	// LostNames are the slots that were not dropped, and for which the primary has only a placeholder.
	LostNames []string `json:"lost_names,omitempty"`
}

// SlotReport describes a standby after a SlotOrder.
type SlotReport struct {
	// Names lists all of its logical slots, and CatalogXmins has an entry for each one that is a copy.
	Names        []string `json:"names"`
	CatalogXmins []uint64 `json:"catalog_xmins"`
	// Failures maps the name of a slot to the reason that it is not installed or not advanced.
	Failures     map[string]string `json:"failures,omitempty"`
	IsStreaming  bool              `json:"is_streaming"`
	IsRestarting bool              `json:"is_restarting"`
}

// SlotOfferRequest asks a replica for the slots that the caller lacks at its promotion.
type SlotOfferRequest struct {
	Resource      string   `json:"resource"`
	ExcludedNames []string `json:"excluded_names"`
}

// SlotOffer is one replica's copy of a slot, with the position in that replica's log up to which it is confirmed.
type SlotOffer struct {
	Files     SlotFiles       `json:"files"`
	Confirmed domain.Position `json:"confirmed"`
}

// SlotOffers answers a SlotOfferRequest.
type SlotOffers struct {
	Offers []SlotOffer `json:"offers"`
}
