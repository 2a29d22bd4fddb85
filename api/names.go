package api

// DepotNameRule says in words what [IsDepotName] allows.
const DepotNameRule = "use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"

// IsDepotName reports whether a depot can be enrolled under a name. Such a name suits a file name, a URL, a metric label and a log line alike.
func IsDepotName(name string) bool {
	for i, c := range []byte(name) {
		alphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !alphanumeric && (i == 0 || c != '.' && c != '_' && c != '-') {
			return false
		}
	}
	return 1 <= len(name) && len(name) <= 63
}
