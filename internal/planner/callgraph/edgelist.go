package callgraph

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// maxCallsPerRequest limits the size of the call tree of one listed edge.
	maxCallsPerRequest = 200
	// listedOperationPrefix and the callee name the route of a listed edge.
	listedOperationPrefix = "listed calls to "
)

var (
	// edgeHeaderPattern matches the line that has the column caller.
	edgeHeaderPattern = regexp.MustCompile(`(?im)^([\w", ;\t-]*[,;\t])?[" ]*caller[" ]*([,;\t][\w", ;\t-]*)?\r?$`)
	edgeColumns       = []string{"caller", "callee", "calls", "calls_per_request", "kind"}
)

// listedEdge is one row of an edge list. callsPerRequest and kind are optional.
type listedEdge struct {
	caller, callee             string
	callCount, callsPerRequest int64
	kind                       NodeKind
}

// readEdgeList reads CSV whose header is at bounds in prefix, the buffered start of input.
func (b *Builder) readEdgeList(input *bufio.Reader, prefix string, bounds []int) error {
	reader := csv.NewReader(input)
	reader.FieldsPerRecord = -1
	header := prefix[bounds[0]:bounds[1]]
	if index := strings.IndexAny(header, ",;\t"); index >= 0 {
		reader.Comma = rune(header[index])
	}
	var columns []string
	for {
		fields, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case reader.InputOffset() <= int64(bounds[0]) || strings.TrimSpace(strings.Join(fields, "")) == "":
		case columns == nil:
			columns, err = parseEdgeHeader(fields)
		default:
			err = b.addListedEdge(columns, fields)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func parseEdgeHeader(fields []string) (columns []string, err error) {
	for _, field := range fields {
		name := strings.Join(strings.Fields(strings.ToLower(field)), "_")
		if name != "" && (!slices.Contains(edgeColumns, name) || slices.Contains(columns, name)) {
			return nil, fmt.Errorf("the column %q is unknown or repeated, expected %s", field, strings.Join(edgeColumns, ", "))
		}
		columns = append(columns, name)
	}
	return columns, nil
}

func (b *Builder) addListedEdge(columns, fields []string) (err error) {
	values := map[string]string{}
	for index, field := range fields {
		switch value := strings.TrimSpace(field); {
		case value == "":
		case index >= len(columns) || columns[index] == "":
			return fmt.Errorf("the value %.100q is in no column of the header", value)
		case len(value) > maxNameLength || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl):
			return fmt.Errorf("%s is %.100q, expected at most %d bytes of UTF-8 without control characters", columns[index], value, maxNameLength)
		default:
			values[columns[index]] = value
		}
	}
	edge := listedEdge{caller: values["caller"], callee: values["callee"], kind: NodeKind(strings.ToLower(values["kind"]))}
	switch {
	case edge.caller == "" || edge.callee == "":
		return fmt.Errorf("caller is %q and callee is %q, expected two names", edge.caller, edge.callee)
	case !slices.Contains([]NodeKind{"", KindService, KindDatabase, KindCache, KindQueue}, edge.kind):
		return fmt.Errorf("kind is %q, expected service, database, cache or queue", edge.kind)
	case len(b.listedEdges) >= maxRouteCount:
		return fmt.Errorf("the edge lists have more than %d rows", maxRouteCount)
	}
	edge.callCount, err = parseCount(values, "calls", 1e12)
	if err == nil && values["calls_per_request"] != "" {
		edge.callsPerRequest, err = parseCount(values, "calls_per_request", maxCallsPerRequest)
	}
	if err == nil {
		b.listedEdges = append(b.listedEdges, edge)
	}
	return err
}

func parseCount(values map[string]string, column string, limit int64) (int64, error) {
	count, err := strconv.ParseFloat(values[column], 64)
	if err != nil || domain.CheckSeparators(values[column]) != nil || count != math.Trunc(count) || count < 1 || count > float64(limit) {
		return 0, fmt.Errorf("%s is %q, expected an integer from 1 to %d, without separators", column, values[column], limit)
	}
	return int64(count), nil
}

// unifyListedNames respells each listed name that differs only in letter case or Unicode form from one of the traces, of the
// inventory or of an earlier row. Names that the traces or the inventory tell apart stay distinct.
func (b *Builder) unifyListedNames(graph *Graph, inv *inventory.Inventory) {
	if len(b.listedEdges) == 0 {
		return
	}
	folder, isKnown, spellings := cases.Fold(), map[string]bool{}, map[string]string{}
	addName := func(name string) (firstSpelling string) {
		key := norm.NFC.String(folder.String(name))
		spellings[key] = cmp.Or(spellings[key], name)
		return spellings[key]
	}
	var knownNames []string
	for _, node := range graph.Nodes {
		knownNames = append(knownNames, node.Name)
	}
	for _, service := range inv.Services {
		knownNames = append(knownNames, service.Name)
	}
	for _, resource := range inv.Resources {
		knownNames = append(append(knownNames, resource.Name), resource.GraphNodes...)
	}
	for _, name := range knownNames {
		isKnown[name] = true
		addName(name)
	}
	for index := range b.listedEdges {
		for _, name := range []*string{&b.listedEdges[index].caller, &b.listedEdges[index].callee} {
			if spelling := addName(*name); spelling != *name && !isKnown[*name] {
				graph.Anomalies["names in an edge list that differ from another only in letter case or Unicode form (merged)"]++
				*name = spelling
			}
		}
	}
}

// addListedNodes adds the nodes that only edge lists name, and returns the index of every node.
func (b *Builder) addListedNodes(graph *Graph, inv *inventory.Inventory) map[string]int32 {
	indexes, kinds := map[string]int32{}, map[string]NodeKind{}
	for index, node := range graph.Nodes {
		indexes[node.Name] = int32(index)
	}
	for _, resource := range inv.Resources {
		for _, name := range append([]string{resource.Name}, resource.GraphNodes...) {
			kinds[name] = GetResourceKind(resource)
		}
	}
	for _, edge := range b.listedEdges {
		kinds[edge.callee] = cmp.Or(kinds[edge.callee], edge.kind)
	}
	for _, edge := range b.listedEdges {
		for _, name := range []string{edge.caller, edge.callee} {
			if _, found := indexes[name]; !found {
				indexes[name] = int32(len(graph.Nodes))
				graph.Nodes = append(graph.Nodes, Node{Name: name, Kind: cmp.Or(kinds[name], KindService)})
			}
		}
	}
	return indexes
}

// mergeListedEdges sums the rows of each edge that graph lacks.
func (b *Builder) mergeListedEdges(graph *Graph) (merged []listedEdge) {
	isTraced, indexes := map[[2]string]bool{}, map[[2]string]int{}
	for _, edge := range graph.Edges {
		isTraced[[2]string{edge.From, edge.To}] = true
	}
	for _, edge := range b.listedEdges {
		key := [2]string{edge.caller, edge.callee}
		switch index, isRepeated := indexes[key]; {
		case isTraced[key] || edge.caller == edge.callee:
			graph.Anomalies["listed edges that the traces have, or from a node to itself (ignored)"]++
		case isRepeated:
			graph.Anomalies["repeated rows of an edge list (summed)"]++
			merged[index].callCount += edge.callCount
			merged[index].callsPerRequest = max(merged[index].callsPerRequest, edge.callsPerRequest)
		default:
			indexes[key] = len(merged)
			merged = append(merged, edge)
		}
	}
	return merged
}

// addListedRoutes makes each listed edge a route of sequential calls. By default their number is the
// edge's calls for each call that the caller receives.
func (b *Builder) addListedRoutes(graph *Graph, inv *inventory.Inventory) {
	b.unifyListedNames(graph, inv)
	indexes, edges, receivedCounts := b.addListedNodes(graph, inv), b.mergeListedEdges(graph), map[string]int64{}
	for _, edge := range graph.Edges {
		receivedCounts[edge.To] += edge.CallCount
	}
	for _, edge := range edges {
		receivedCounts[edge.callee] += edge.callCount
	}
	for _, edge := range edges {
		ratio := math.Round(float64(edge.callCount) / float64(cmp.Or(receivedCounts[edge.caller], edge.callCount)))
		chainLength := int32(cmp.Or(edge.callsPerRequest, int64(min(max(ratio, 1), maxCallsPerRequest))))
		isQueued := graph.Nodes[indexes[edge.caller]].Kind == KindQueue || graph.Nodes[indexes[edge.callee]].Kind == KindQueue
		calls := []Call{{Node: indexes[edge.caller], Size: 1 + chainLength}}
		for index := range chainLength {
			calls = append(calls, Call{Node: indexes[edge.callee], Size: 1, PredecessorCount: index, Asynchronous: isQueued})
		}
		added := Edge{From: edge.caller, To: edge.callee, CallCount: edge.callCount}
		if !isQueued {
			added.SequentialCallCount = edge.callCount
		}
		graph.Edges = append(graph.Edges, added)
		graph.Routes = append(graph.Routes, Route{
			Service: edge.caller, Operation: listedOperationPrefix + edge.callee,
			RequestCount: float64(edge.callCount) / float64(chainLength), Trees: []Tree{{Share: 1, Calls: calls}},
		})
	}
}
