"""Real nodes for the tests. $TIDELINE names the program."""

import contextlib
import os
import pathlib
import shutil
import socket
import socketserver
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable

import tideline

PATIENCE = 120
# Below those that the kernel gives to connections, one of which could take a port while its node is down.
_PORTS = iter(range(17400, 19000))


def run(*args: object) -> str:
    return subprocess.run([os.environ["TIDELINE"], *map(str, args)], check=True, capture_output=True, text=True).stdout


def free_address() -> str:
    for port in _PORTS:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return f"127.0.0.1:{port}"
    raise OSError("no port is free")


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("it never came to hold")
        time.sleep(0.05)


class Node:
    def __init__(self, folder: pathlib.Path, name: str, *flags: object) -> None:
        self.data, self.api, self.listen = folder / name, free_address(), free_address()
        self.identity = ["--data", self.data, "--credential", folder / "ca" / f"{name}.pem"]
        self._args = ["serve", *self.identity, "--api", self.api, "--listen", self.listen, *flags]
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        self._process = subprocess.Popen([os.environ["TIDELINE"], *map(str, self._args), "--log-level", "error"])

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    def lose_disk(self) -> None:
        self.kill()
        shutil.rmtree(self.data)


class SwarmTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        run("swarm", "new", self.folder / "ca")
        run("swarm", "enroll", self.folder / "ca", "oslo", "bergen", "tromso", "--api-host", "127.0.0.1")

    def found(self, *flags: object) -> Node:
        node = Node(self.folder, "oslo", *flags)
        run("init", *node.identity)
        return self._start(node)

    def join(self, name: str, peer: Node) -> Node:
        return self._start(Node(self.folder, name, "--peer", peer.listen))

    def client(
        self, url: str, retry_for: float = PATIENCE, token: str | None = None, ca: str | None = None
    ) -> tideline.Client:
        return self.enterContext(tideline.Client(url, retry_for=retry_for, token=token, ca=ca))

    def _start(self, node: Node) -> Node:
        self.addCleanup(node.kill)
        node.start()
        return node


class LossyProxy(socketserver.ThreadingTCPServer):
    """Passes each request to a node. Once the node has answered, it asks lose whether to hang up instead."""

    daemon_threads = True

    def __init__(self, node: Node, lose: Callable[[], bool]) -> None:
        host, port = node.api.split(":")

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                try:
                    upstream = socket.create_connection((host, int(port)))
                except ConnectionRefusedError:
                    return
                with upstream:
                    threading.Thread(target=self.forward, args=(upstream,), daemon=True).start()
                    while (answer := upstream.recv(1 << 16)) and not lose():
                        self.request.sendall(answer)

            def forward(self, upstream: socket.socket) -> None:
                try:
                    while request := self.request.recv(1 << 16):
                        upstream.sendall(request)
                    upstream.shutdown(socket.SHUT_WR)
                except OSError:
                    pass  # the other direction has hung up

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"127.0.0.1:{self.socket.getsockname()[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()
