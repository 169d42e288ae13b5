package mutants

// healthHeuristics are those that judge a node, and that place writers by load.
var healthHeuristics = []Heuristic{}
