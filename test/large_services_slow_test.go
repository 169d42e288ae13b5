//go:build slow

package test

import "testing"

func TestStockClientsListAndWatchAServiceOf100000Instances(t *testing.T) {
	expectStockClientsToListAndWatch(t, 100_000, 250)
}
