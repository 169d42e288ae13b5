package localcluster

import (
	"reflect"
	"testing"
)

func TestNobodyGetsTheSiblingOfANodesCPU(t *testing.T) {
	cores := []CPUSet{{2, 10}, {3, 11}, {4, 12}, {5}, {6, 14}}
	byNode, rest, err := divide(cores, 2, 2)
	if err != nil || !reflect.DeepEqual(byNode, []CPUSet{{3, 4}, {5, 6}}) || !reflect.DeepEqual(rest, CPUSet{2, 10}) {
		t.Errorf("got %v and %v (%v)", byNode, rest, err)
	}
	if _, _, err := divide(cores, 5, 1); err == nil {
		t.Error("the nodes took every core, and left the clients none")
	}
}
