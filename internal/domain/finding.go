package domain

// Finding is a condition under which a handoff would lose or change something.
type Finding struct {
	// Name identifies the finding in a resource's waived_findings.
	Name    string `json:"name"`
	Message string `json:"message"`
	Remedy  string `json:"remedy"`
	// Blocking is set if the finding declines a handoff, and is not waived.
	Blocking bool `json:"blocking"`
}

func (f Finding) String() string { return f.Name + ": " + f.Message + "; " + f.Remedy }
