package compare

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Under the documents' directory, page gets the results between two marks, and
// folder gets the files that it links to.
const (
	page      = "comparison.md"
	folder    = "comparison"
	jsonFile  = folder + "/results.json"
	beginMark = "<!-- results: generated -->\n"
	endMark   = "<!-- end of results -->\n"
)

// Save writes the results as JSON.
func (r *Results) Save(docs string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(docs, folder), 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(docs, jsonFile), append(data, '\n'), 0o644)
}

// Load reads what Save wrote.
func Load(docs string) (*Results, error) {
	data, err := os.ReadFile(filepath.Join(docs, jsonFile))
	if err != nil {
		return nil, err
	}
	var r Results
	return &r, json.Unmarshal(data, &r)
}

// Render draws the plots in a format such as "svg" or "png", and puts them and the
// tables into the page.
func (r *Results) Render(docs, format string) error {
	path := filepath.Join(docs, page)
	old, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	before, rest, _ := strings.Cut(string(old), beginMark)
	_, after, found := strings.Cut(rest, endMark)
	if !found {
		return fmt.Errorf("%s lacks the marks %q and %q", path, beginMark, endMark)
	}

	parts := []string{
		fmt.Sprintf("Measured on %s with %s.json: %d nodes and the generator on one machine of %d cores. "+
			"Cores and memory are those of all the nodes together. [All the figures](%s).\n",
			r.Date, r.Workload, r.Nodes, r.Cores, jsonFile),
		r.summary().markdown(),
	}
	for _, c := range charts {
		name := folder + "/" + c.name + "." + format
		if err := c.save(r, filepath.Join(docs, name)); err != nil {
			return fmt.Errorf("drawing %s: %w", name, err)
		}
		parts = append(parts, fmt.Sprintf("![%s](%s)\n", c.title, name))
	}
	parts = append(parts, r.sweeps().markdown())
	return os.WriteFile(path, []byte(before+beginMark+strings.Join(parts, "\n")+endMark+after), 0o644)
}
