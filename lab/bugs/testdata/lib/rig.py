"""Real nodes on loopback addresses of their own. Each dials through a SOCKS proxy that can hold a link's bytes."""
import http.client, json, os, socket, subprocess, sys, tempfile, threading, time
from urllib.parse import quote

from folders import discard

PROXY, PEER, API = 21901, 21902, 21903


def give_up(why):
    print("could not stage it:", why)
    sys.exit(2)


def until(what, holds, seconds=90):
    end = time.monotonic() + seconds
    while True:
        try:
            if holds():
                return
        except (OSError, http.client.HTTPException, KeyError):
            pass
        if time.monotonic() > end:
            give_up(what)
        time.sleep(0.04)


class Node:
    def __init__(self, swarm, i):
        self.swarm, self.i, self.name = swarm, i, "abcdefghij"[i]
        self.ip, self.data = f"{swarm.net}.{i + 1}", f"{swarm.dir}/{self.name}"
        self.process = self.http = None

    def start(self, *flags):
        s = self.swarm
        peers = [w for n in s.nodes if n is not self for w in ("--peer", f"{n.ip}:{PEER}")]
        with open(self.data + ".log", "a") as log:
            self.process = subprocess.Popen(
                [s.program, "serve", "--data", self.data, "--credential", f"{s.dir}/ca/{self.name}.pem", "--api", f"{self.ip}:{API}",
                 "--listen", f"{self.ip}:{PEER}", "--compact-every", "0", *peers, *flags],
                stdout=log, stderr=log, env={**os.environ, "ALL_PROXY": f"socks5://{self.ip}:{PROXY}", "NO_PROXY": "", "no_proxy": ""})
        until(f"{self.name} starts", lambda: self.call("GET", "/healthz")[0] == 200)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = self.http = None

    def call(self, method, path, body=None, headers={}):
        self.swarm.requests += 1
        self.http = self.http or http.client.HTTPConnection(self.ip, API, timeout=90)
        try:
            self.http.request(method, path, None if body is None else json.dumps(body).encode(), headers)
            answer = self.http.getresponse()
            text = answer.read()
        except BaseException:
            self.http = None
            raise
        return answer.status, json.loads(text) if text and "json" in answer.getheader("Content-Type", "") else text

    def ok(self, method, path, body=None, headers={}):
        status, answer = self.call(method, path, body, headers)
        if status != 200:
            give_up(f"{self.name}: {method} {path} answered {status}: {answer}")
        return answer

    def pages(self, path, name):
        rows, after = [], ""
        while after is not None:
            page = self.ok("GET", f"{path}&limit=1000&after={quote(after, safe='')}")
            rows, after = rows + (page[name] or []), page.get("next") or None
        return rows

    def status(self):
        return self.call("GET", "/v1/status?clock=full")[1]


class Swarm:
    def __init__(self, size):
        self.dir, self.net = tempfile.mkdtemp(), f"127.{os.getpid() >> 8 & 63 | 128}.{os.getpid() & 255}"
        self.program, self.requests = os.environ.get("TIDELINE") or f"{self.dir}/tideline", 0
        self.nodes = [Node(self, i) for i in range(size)]
        self.linked, self.change = set(range(size)), threading.Condition()

    def __enter__(self):
        try:
            self.boot()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for n in self.nodes:
            n.kill()
        discard(self.dir)

    def run(self, *words):
        done = subprocess.run(words, capture_output=True, text=True)
        if done.returncode:
            give_up(done.stderr)

    def boot(self):
        if not os.path.exists(self.program):
            self.run("go", "build", "-o", self.program, "./cmd/tideline")
        first = self.nodes[0]
        self.run(self.program, "swarm", "new", f"{self.dir}/ca")
        self.run(self.program, "swarm", "enroll", f"{self.dir}/ca", *(n.name for n in self.nodes))
        self.run(self.program, "init", "--data", first.data, "--credential", f"{self.dir}/ca/a.pem")
        for n in self.nodes:
            threading.Thread(target=self.proxy, args=(n.i, socket.create_server((n.ip, PROXY))), daemon=True).start()
            n.start()
        until("the swarm forms", lambda: all(n.status()["state"] == "current" for n in self.nodes))
        while len(first.status()["voters"]) < len(self.nodes):
            self.compact(first, self.nodes)
        self.link([])

    def link(self, nodes):
        """Lets bytes pass among these nodes alone."""
        with self.change:
            self.linked = {n.i for n in nodes}
            self.change.notify_all()

    def level(self, nodes):
        def same():
            return len({(s["clock"], s["epoch"]["hash"]) for s in (n.status() for n in nodes)}) == 1
        until(f"{[n.name for n in nodes]} hold the same", lambda: same() and (time.sleep(0.1) or same()))

    def meet(self, nodes):
        self.link(nodes)
        self.level(nodes)
        self.link([])

    def compact(self, at, nodes):
        self.link(nodes)
        self.level(nodes)
        until("an epoch", lambda: at.call("POST", "/v1/epochs")[0] == 200)
        self.meet(nodes)

    def await_link(self, a, b):
        with self.change:
            self.change.wait_for(lambda: a in self.linked and b in self.linked)

    def proxy(self, a, listener):
        while True:
            threading.Thread(target=self.connect, args=(a, listener.accept()[0]), daemon=True).start()

    def connect(self, a, near):
        try:
            near.recv(near.recv(2)[1])
            near.sendall(b"\5\0")
            to = near.recv(10)
            self.await_link(a, to[7] - 1)
            far = socket.create_connection((socket.inet_ntoa(to[4:8]), PEER))
            near.sendall(b"\5\0\0\1" + bytes(6))
        except (OSError, IndexError):
            return near.close()
        for end in near, far:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=self.carry, args=(near, far, a, to[7] - 1), daemon=True).start()
        self.carry(far, near, a, to[7] - 1)

    def carry(self, source, sink, a, b):
        try:
            while data := source.recv(65536):
                self.await_link(a, b)
                sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
