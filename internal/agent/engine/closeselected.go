package engine

// CloseSelected closes the connections that isSelected accepts.
func (d *Downstreams) CloseSelected(isSelected func(*Downstream) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		if isSelected(downstream) {
			downstream.cancel()
		}
	}
}
