package cli

import "time"

// buildLoadTable lists the resources whose clients have a backlog or wait long.
func (r statusReport) buildLoadTable() rankedTable {
	table := rankedTable{header: "LOAD\tDELAY\tHEADROOM\tSTATE"}
	for _, resource := range r.Resources {
		for _, replica := range resource.Replicas {
			load := replica.Load
			if load == nil || !load.IsSlow() {
				continue
			}
			state := "slow"
			if load.SaturationDuration > 0 {
				state = "saturated for " + load.SaturationDuration.Round(time.Second).String()
			} else if load.HasBacklog {
				state = "backlog"
			}
			table.addRow(int(load.Delay.Milliseconds()), "%s\t%s\t%.0f%%\t%s", resource.Name, load.Delay.Round(time.Millisecond), 100*load.Headroom, state)
		}
	}
	return table
}
