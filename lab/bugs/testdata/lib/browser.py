"""Drives a node's console."""
import contextlib
import json
import os
import shutil
import subprocess

from swarm import API, need


@contextlib.contextmanager
def console(node, place, latency_ms=0):
    """Opens a page in Chromium, in the node's namespace, and gives a function that evaluates JavaScript there."""
    chrome = shutil.which("chromium") or shutil.which("google-chrome")
    need(chrome, "Chromium is not installed")
    browser = subprocess.Popen(["ip", "netns", "exec", node.netns, "sh", "-c", 'exec "$@" 3<&0 4>&1 >/dev/null 2>&1', "-", chrome, "--headless", "--no-sandbox",
                                "--no-proxy-server", "--remote-debugging-pipe", f"--user-data-dir={node.data}.chrome"],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)

    def ask(method, session={}, **params):
        browser.stdin.write(json.dumps({"id": 1, "method": method, "params": params, **session}).encode() + b"\0")
        browser.stdin.flush()
        while "id" not in (answer := json.loads(b"".join(iter(lambda: browser.stdout.read(1) or b"\0", b"\0")))):
            pass
        return answer.get("result", {})

    try:
        tab = ask("Target.attachToTarget", flatten=True, **ask("Target.createTarget", url=f"http://127.0.0.1:{API}/#{place}"))
        ask("Network.enable", tab)
        ask("Network.emulateNetworkConditions", tab, offline=False, latency=latency_ms, downloadThroughput=-1, uploadThroughput=-1)
        yield lambda code: ask("Runtime.evaluate", tab, expression=code).get("result", {}).get("value")
    finally:
        os.killpg(browser.pid, 9)
        browser.wait()
