package notes

import "testing"

func TestSearches(t *testing.T) {
	for _, search := range Searches {
		if _, err := search.Run(); err != nil {
			t.Error(err)
		}
	}
}
