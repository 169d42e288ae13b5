package operation

// AddRows stands for an edit of table.go. It must be called before any node starts.
func AddRows(rows ...*Operation) { table = append(table, rows...) }

// Rows returns the table.
func Rows() []*Operation { return table }
