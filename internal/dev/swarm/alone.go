package swarm

import (
	"fmt"

	"github.com/tidewater-freight/tideline/client"
)

// AloneConfig describes a node whose peers are not part of a Swarm.
type AloneConfig struct {
	Binary, Name, DataDir, CredentialFile string
	CPU                                   int // the processor to hold it to; negative for any
}

// Alone prepares such a node, and returns where it will listen for peers. It
// has no proxy, so its Traffic is not known. The caller must Kill it.
func Alone(cfg AloneConfig) (n *Node, listen string, err error) {
	proxy, api, listen, err := claimPorts()
	if err != nil {
		return nil, "", err
	}
	n = &Node{Name: cfg.Name, URL: "http://" + api, DataDir: cfg.DataDir, LogFile: cfg.DataDir + ".log", site: &site{}}
	n.Client = client.New(n.URL, client.WithRetryFor(0))
	if cfg.CPU >= 0 {
		n.argv = []string{"taskset", "--cpu-list", fmt.Sprint(cfg.CPU)}
	}
	n.argv = append(n.argv, cfg.Binary, "serve", "--data", n.DataDir, "--credential", cfg.CredentialFile, "--api", api, "--listen", listen)
	return n, listen, proxy.Close()
}
