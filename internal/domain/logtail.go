package domain

// LogTail identifies a log by a checksum of the WAL records that precede End.
type LogTail struct {
	End      Position `json:"end"`
	Checksum uint32   `json:"checksum"`
}
