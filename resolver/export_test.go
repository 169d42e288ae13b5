package resolver

func CountLastLists() (n int) {
	for range lastLists.Range {
		n++
	}
	return n
}
