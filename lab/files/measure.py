#!/usr/bin/env python3
"""Measures files on real nodes, each in a network namespace. It needs root, and /dev/net/tun.

    TIDELINE=PROGRAM lab/files/measure.py loopback
    TIDELINE=PROGRAM lab/files/measure.py leaf|depot KBIT ROUND_TRIP LOSS [--told]    # with --uplink and --downlink
    TIDELINE=PROGRAM lab/files/measure.py return MEGABYTES_OF_FILES
"""
import os
import statistics
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../bugs/testdata/lib"))
from leaves import Fleet
from satellite import Satellite
from swarm import sh, until

MB = 1_000_000


def timed(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def status(node):
    return node.ok("GET", "/v1/status")


def is_shared(node):
    return not status(node)["unshared"].get("files")


def shell(node, command):
    return timed(lambda: sh("ip", "netns", "exec", node.netns, "sh", "-ec", command))


def loopback():
    with Fleet(4) as swarm:
        keepers = swarm.nodes[:2]
        for node in keepers:
            node.kill()
            node.start("--keeper")
        swarm.settle()
        origin, reader, big, url = swarm.nodes[2], swarm.nodes[3], f"{swarm.dir}/big", "http://127.0.0.1:7400/v1/files/big"
        sh("sh", "-c", f"head -c {500 * MB} /dev/urandom >{big}; sync {big}")
        rate = lambda what, seconds: print(f"{what}: {500 / seconds:.0f} MB/s", flush=True)
        rate("the disk: two files at once, each synced every 16 MiB", shell(origin, f"for i in 1 2; do dd if={big} of={big}$i bs=16M oflag=dsync status=none & done; wait; rm {big}?"))
        rate("curl, up", shell(origin, f"curl -fsS -X POST -T {big} {url}"))
        rate("to both keepers, in turn", until("it is shared", lambda: is_shared(origin)) / 2)
        rate("node to node", shell(reader, f"curl -fsS -r 0-0 '{url}?wait=1m'  -o /dev/null"))
        rate("curl, down", shell(reader, f"curl -fsS {url} -o /dev/null"))
        rate("the command, down", shell(reader, f"{swarm.program} file get big >/dev/null"))
        rate("the command, up", shell(origin, f"{swarm.program} file put big {big}"))
        until("it is shared", lambda: is_shared(origin))
        script = "import tideline; db = tideline.Client(); "
        python = f"PYTHONPATH={os.path.dirname(os.path.abspath(__file__))}/../../python/src /usr/bin/python3 -Bc '{script}"
        rate("Python, down", shell(origin, python + """db.get_file("big", open("/dev/null", "wb"))'"""))
        rate("Python, up", shell(origin, python + f"""db.put_file("big", open("{big}", "rb"))'"""))
        until("it is shared", lambda: is_shared(origin))
        for node in swarm.nodes:
            print(node.name, [line.split()[1] for line in open(f"/proc/{node.process.pid}/status") if "VmHWM" in line], "kB at most")
        small = os.urandom(20_000)
        for what, request in [("up", ("POST", "", small)), ("up, with copies=2", ("POST", "?copies=2", small)), ("down", ("GET", "", None))]:
            took = [timed(lambda: origin.ok(request[0], f"/v1/files/small/{i}{request[1]}", request[2])) for i in range(100)]
            print(f"20 kB {what}: {1000 * statistics.median(took):.1f} ms, and at most {1000 * max(took):.0f}")
        until("they are shared", lambda: is_shared(origin))
        took = [timed(lambda: reader.ok("GET", f"/v1/files/small/{i}")) for i in range(100)]
        print(f"20 kB down at another node: {1000 * statistics.median(took):.1f} ms, and at most {1000 * max(took):.0f}")


def delays(source, sink, goes_on):
    """How long small writes take to show at another node."""
    took = []
    while goes_on(took):
        key = f"/v1/docs/ping/{time.monotonic()}"
        began = time.monotonic()
        source.ok("PUT", key, {})
        while sink.call("GET", key)[0] != 200:
            time.sleep(0.02)
        took.append(time.monotonic() - began)
        time.sleep(0.2)
    return f"{statistics.median(took):.2f} s, at most {max(took):.2f}"


def link(kind, kbit, trip, loss, seconds=25):
    with Fleet(2 if kind == "leaf" else 3) as swarm:
        shore, rate = swarm.nodes[0], [f"--uplink={kbit}kbit", f"--downlink={kbit}kbit"] * ("--told" in sys.argv)
        for node in swarm.nodes[:2]:
            node.kill()
            node.start("--keeper", *["--uplink=1Gbit"] * bool(rate))
        swarm.settle()
        site = swarm.leaf("ada", "--pace", "100ms", *rate) if kind == "leaf" else swarm.nodes[2]
        site.kill()
        dish = Satellite(site, down=kbit, up=kbit, round_trip=trip, queue=2, loss=loss)
        site.start(*(site.flags if kind == "leaf" else rate))
        until("it is current", site.current)
        size, lines = int(kbit * 125 * seconds), [f"{kind}, {kbit} kbit/s, {trip} s, loss {loss}"]
        for way, origin, other, counter in [("up", site, shore, "sent_bytes"), ("down", shore, site, "fetched_bytes")]:
            alone = delays(origin, other, lambda took: len(took) < 5)
            origin.ok("POST", f"/v1/files/{way}", os.urandom(size))
            began, samples = time.monotonic(), []
            if way == "down":
                until("it is described", lambda: site.call("GET", "/v1/files/down?wait=0s")[0] == 202)

            def watch():
                while not samples or samples[-1][1] < size and samples[-1][0] < 4 * seconds:
                    samples.append((time.monotonic() - began, status(site)["files"][counter], getattr(dish, way).bytes))
                    time.sleep(0.1)
            (watcher := threading.Thread(target=watch)).start()
            behind = delays(origin, other, lambda _: watcher.is_alive())
            (t0, b0, w0), (t1, b1, w1) = samples[len(samples) // 3], samples[-1]
            lines.append(f"  {way}: {b1 / t1 / kbit / 125:.2f} of the link, {(b1 - b0) / (t1 - t0) / kbit / 125:.2f} once under way, {(w1 - w0) / (t1 - t0) / kbit / 125:.2f} with headers; a write takes {behind}; alone {alone}")
            until("it is shared", lambda: is_shared(origin), 200)
        print("\n".join(lines), flush=True)


def come_back(megabytes):
    """A depot on 15 Mbit/s returns from an outage and an epoch with 20 MB of documents. Half of its files were on their way when that began."""
    with Fleet(4) as swarm:
        site, others = swarm.nodes[3], swarm.nodes[:3]
        for node in swarm.nodes:
            node.kill()
            node.start(*(["--uplink=15Mbit", "--downlink=100Mbit"] if node is site else ["--keeper"]))
        dish = Satellite(site, down=100_000, up=15_000, round_trip=0.04, queue=0.3, loss=0.002)
        swarm.settle()
        content = os.urandom(megabytes * MB // 20)
        for i in range(20):
            if i == 10:
                time.sleep(2)
                dish.dark()
            if content:
                site.ok("POST", f"/v1/files/film/{i}", content)
        for node, batches in [(site, 20), (others[0], 10)]:
            for i in range(batches):
                node.ok("POST", "/v1/batch", {"edits": [{"op": "put", "key": f"{node.name}/{i}/{k}", "doc": {"v": os.urandom(500).hex()}} for k in range(1000)]})
        until("it is cut off", lambda: not site.current())
        others[0].ok("POST", "/v1/epochs")
        dish.dark(False)
        until("it has a neighbour", lambda: status(site)["peers"])
        print(f"with {megabytes} MB of files it converged in {swarm.settle():.1f} s; then a write takes", delays(site, others[0], lambda took: len(took) < 20),
              f"while {status(site)['unshared'].get('files', 0)} are unshared")


if sys.argv[1] == "loopback":
    loopback()
elif sys.argv[1] == "return":
    come_back(int(sys.argv[2]))
else:
    link(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4]))
