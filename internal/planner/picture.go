package planner

import (
	"fmt"
	"html"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/domain"
)

// The geometry of the picture, in pixels.
const (
	pictureWidth = 1100
	headerHeight = 50
	// A row has rowPadding and one barSpacing for each stage.
	rowPadding = 11
	barSpacing = 15
	textLeft   = 150
	barLeft    = 700
	barWidth   = 300
	// minBarCount leaves room for the text of a row.
	minBarCount = 3
	// maxMembersLength is the number of characters of member names that fit in a row.
	maxMembersLength = 80
)

// DrawPlan returns an SVG picture with one row for each batch: its members, bars for the costs at
// each weight, and arcs to the batches with which it has the costliest crossings.
func DrawPlan(plan *Plan) string {
	var svg strings.Builder
	stages := listStages(plan.States)
	rowHeight := rowPadding + barSpacing*max(len(stages), minBarCount)
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
<rect width="100%%" height="100%%" fill="white"/>
<text x="10" y="30">Crossings</text><text x="%d" y="30">Batches, in order</text>
<text x="%d" y="30">Added latency: <tspan fill="#1f5fa8">mean</tspan> / <tspan fill="#c8791b">mean of the worst route</tspan></text>
`, pictureWidth, headerHeight+rowHeight*len(plan.Batches), textLeft, barLeft)
	states := map[string]State{}
	for _, state := range plan.States {
		states[state.Name] = state
	}
	scale, batchOf, isDrawn := barWidth/max(plan.WorstRouteMilliseconds, 1), indexMembers(plan.Batches), map[[2]int]bool{}
	for index, batch := range plan.Batches {
		top, members := headerHeight+rowHeight*index, strings.Join(batch.Members, " ")
		shown := members
		if characters := []rune(members); len(characters) > maxMembersLength {
			shown = string(characters[:maxMembersLength]) + "…"
		}
		fmt.Fprintf(&svg,
			`<g><title>%s</title><rect x="%d" y="%d" width="%d" height="%d" fill="#f1f3f5"/><text x="%d" y="%d" font-weight="bold">%d. %s (%d)</text><text x="%[6]d" y="%[11]d">%[12]s</text></g>`+
				"\n",
			html.EscapeString(members), textLeft-6, top, pictureWidth-textLeft, rowHeight-4, textLeft, top+20,
			index+1, html.EscapeString(batch.Name), len(batch.Members), top+38, html.EscapeString(shown))
		for stage, weight := range stages {
			state, found := states[formatStateName(batch.Name, weight)]
			if y := top + 5 + barSpacing*stage; found {
				fmt.Fprintf(&svg,
					`<text x="%d" y="%d" text-anchor="end">%d%%</text><rect x="%d" y="%d" width="%.1f" height="12" fill="#f0b66b"/><rect x="%[4]d" y="%[5]d" width="%.1[7]f" height="12" fill="#1f5fa8"/><text x="%d" y="%[2]d">%.1[9]f / %.1f ms</text>`+
						"\n",
					barLeft-6, y+10, weight, barLeft, y, state.WorstRouteMilliseconds*scale,
					state.MeanMilliseconds*scale, barLeft+barWidth+6, state.MeanMilliseconds, state.WorstRouteMilliseconds)
			}
			for _, crossing := range state.Crossings {
				from, hasFrom := batchOf[crossing.From]
				to, hasTo := batchOf[crossing.To]
				if pair := [2]int{min(from, to), max(from, to)}; hasFrom && hasTo && from != to && !isDrawn[pair] {
					isDrawn[pair] = true
					fmt.Fprintf(&svg, `<path d="M%d %d A%d %d 0 0 0 %[1]d %[5]d" fill="none" stroke="#868e96" stroke-width="2"><title>%[6]s</title></path>`+"\n",
						textLeft-6, headerHeight+rowHeight*pair[0]+rowHeight/2, min(textLeft-10, 25*(pair[1]-pair[0])), rowHeight*(pair[1]-pair[0])/2,
						headerHeight+rowHeight*pair[1]+rowHeight/2, html.EscapeString(crossing.From+" -> "+crossing.To))
				}
			}
		}
	}
	return svg.String() + "</svg>\n"
}

// listStages returns the weights in the names of states, in ascending order.
func listStages(states []State) (stages []domain.Weight) {
	for _, state := range states {
		if weight, err := strconv.Atoi(state.Name[strings.LastIndex(state.Name, "@")+1:]); err == nil {
			stages = append(stages, domain.Weight(weight))
		}
	}
	slices.Sort(stages)
	return slices.Compact(stages)
}
