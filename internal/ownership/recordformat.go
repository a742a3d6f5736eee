package ownership

import "encoding/json"

// EraFormatVersion is the stored version of a Record whose epochs have an era. Release cc449ca would use such an
// epoch as a timeline. Its control nodes refuse the version, and its agents read the record as uninitialized, on
// which they do not act.
const EraFormatVersion = 2

// recordFields is a Record without its JSON methods.
type recordFields Record

// eraRecord is the encoding of EraFormatVersion.
type eraRecord struct {
	recordFields
	IsInitialized bool `json:"era_initialized,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (r Record) MarshalJSON() ([]byte, error) {
	encoded := eraRecord{recordFields: recordFields(r)}
	if r.getNextEpoch().GetEra() > 0 && r.FormatVersion == RecordFormatVersion {
		encoded.FormatVersion, encoded.Initialized, encoded.IsInitialized = EraFormatVersion, false, r.Initialized
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler. The result of either encoding has RecordFormatVersion.
func (r *Record) UnmarshalJSON(content []byte) error {
	var decoded eraRecord
	if err := json.Unmarshal(content, &decoded); err != nil {
		return err
	}
	*r = Record(decoded.recordFields)
	if r.FormatVersion == EraFormatVersion && r.getNextEpoch().GetEra() > 0 {
		r.FormatVersion, r.Initialized = RecordFormatVersion, decoded.IsInitialized
	}
	return nil
}
