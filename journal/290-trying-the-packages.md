# Trying the packages

**Status:** a record of trials on earlier builds. [The manual](../docs/deploying.md#what-has-been-run) says what they leave untried.

**Summary:** the package, the image, arm64, the dashboard and the alerts were each tried once, mostly on emulated machines, so nothing here speaks of speed. Docker, real arm64 hardware and Grafana were not.

Two things were run on 0.2.0's design, at `3d7290f`, from a fresh clone with empty caches. `scripts/package` built both architectures, and all ten runbooks passed with the amd64 package.
**The other rows were done before that redesign,** and have not been repeated, so they do not cover the alerts and panels that were added with it. **The `docker` commands in the manual have never been run.**

| | Run | Not run |
|---|---|---|
| The runbooks | All ten, by `scripts/test-runbooks`: Debian 12 under QEMU, with its own kernel, systemd 252, `ssh` and `apt-get` | Other releases and distributions |
| The service | Stop, reload, a kill, a reset of the machine, exit codes 2 and 7; upgrade, removal and purge. Inside its sandbox, links use BBR and background jobs lower their priority. `systemd-analyze security` gives 1.2 | On arm64 |
| The image | Built for both architectures by Buildah 1.28. Under Podman 4.3, the amd64 one joined three packaged depots, used BBR, kept its data and came back after a reboot; `init`, `verify`, `restore` and the reload worked | **Docker itself, and the real `golang:1.26`.** A base made of Go 1.26.8 and BusyBox stood in for it. The arm64 image as a container |
| arm64 | The demo, with BBR, on Debian's arm64 kernel under QEMU. Under `qemu-user`: `bench rejoin`, and the tests of ten packages that merge, encode and store. In a swarm of three arm64 and three amd64 depots, no fold disagreed and the digests matched | **Real hardware,** whose weaker ordering of memory an emulator on amd64 does not show |
| The dashboard | Its 26 queries, in Prometheus 2.42, scraping six depots every 2 s through an outage and a rejoin. Each had data, and the labels that its legend names | **Grafana:** the import, the layout and the variables |
| The alerts | All 19 evaluated without error in that run, and those for being offline, behind and alone with writes became pending. `prometheus.yml` ran against `tideline dev`, and its lines for TLS and a token against a packaged depot | Firing: only six rules have been seen to, on made-up series, in `promtool` |

That Buildah does not fill in the platform by itself. To build for arm64 it was also given
`--build-arg BUILDPLATFORM=linux/amd64 --build-arg TARGETARCH=arm64`.
