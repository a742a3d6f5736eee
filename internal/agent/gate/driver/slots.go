package driver

// SlotUser is a Preparer whose server limits its connections, in all or for one user or database.
type SlotUser interface {
	// GetSlotKey identifies the limits that the session's connection counts against.
	GetSlotKey() []byte
	// HasSpareSlot reports whether the session can connect and still leave a slot for each of the keys of other sessions.
	HasSpareSlot(keptKeys [][]byte) (bool, error)
}
