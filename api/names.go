package api

import "regexp"

// DepotNameRule says in words what [IsDepotName] allows.
const DepotNameRule = "use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"

// depotName suits a file name, a URL, a metric label and a log line alike.
var depotName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// IsDepotName reports whether a depot can be enrolled under a name.
func IsDepotName(name string) bool { return depotName.MatchString(name) }
