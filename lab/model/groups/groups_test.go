package groups

import "testing"

func TestQuickSearches(t *testing.T) {
	for _, search := range Searches {
		if !search.Quick {
			continue
		}
		t.Run(search.Name, func(t *testing.T) {
			if _, err := search.Run(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
