package metrics

import "github.com/tidewater-freight/tideline/api"

func (out sink) files(status api.Status) {
	var f api.FileStatus
	if status.Files != nil {
		f = *status.Files
	}
	for state, count := range map[string]int{"held": f.Held, "cached": f.Cached, "unshared": status.Unshared.Files, "short": f.Short, "awaited": f.Awaited, "lost": f.Lost} {
		out.gauge("tideline_files", "Files at this node, by what its status says of them. One may count under several states.", float64(count), "state", state)
	}
	out.gauge("tideline_unshared_records", "Records of this node's writes that two keepers are not known to have.", float64(status.Unshared.Records))
	out.gauge("tideline_file_cache_bytes", "The size of the files that are here only because a client has read them.", float64(f.CachedBytes))
	for direction, bytes := range map[string]int64{"sent": f.SentBytes, "fetched": f.FetchedBytes} {
		out.counter("tideline_file_bytes_total", "Bytes of files that have gone to other nodes, or come from them.", float64(bytes), "direction", direction)
	}
}
