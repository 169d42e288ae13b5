package mutants

// clientHeuristics are those of package session.
var clientHeuristics = []Heuristic{}
