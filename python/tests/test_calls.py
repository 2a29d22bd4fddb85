"""Each call, at a node that stays up."""

import datetime
import io
import math
import pathlib
import re
from decimal import Decimal

import tideline
from nodes import SwarmTest, run, until
from tideline.types import Edit


class TestCalls(SwarmTest):
    def setUp(self) -> None:
        super().setUp()
        self.oslo = self.found()
        self.db = self.client(self.oslo.api)

    def fill(self, count: int) -> None:
        edits: list[Edit] = [
            {"op": "put", "key": f"box/{i:04}", "doc": {"arrived": i * 7 % count, "odd": i % 2, "tons": 0.1}}
            for i in range(count)
        ]
        for at in range(0, count, 1000):
            self.db.batch(edits[at:at + 1000])

    def test_any_key_and_value_comes_back_as_it_went(self) -> None:
        keys = ["..", ".", "a/../b", "a//b/", "/a", "%2F", "a b+c?d#e&f=g", "Tromsø ⚓", "line\nbreak"]
        for key in keys:
            doc = {"key": key, "large": 2**63 - 1, "list": [1.5, None, {"é": True}]}
            receipt = self.db.put(key, doc)
            read = self.db.get(key)
            self.assertEqual((read["key"], read["doc"], read["version"]), (key, doc, receipt["version"]))
            self.assertIn(key, [found["key"] for found in self.db.scan(key)])
        self.assertEqual([found["key"] for found in self.db.scan()], sorted(keys, key=str.encode))

    def test_files_come_back_as_they_went(self) -> None:
        for content in (b"", bytes(range(256)) * 5000):
            source, out = io.BytesIO(b"skipped" + content), io.BytesIO()
            source.seek(7)
            receipt = self.db.put_file("visit/7 ⚓", source)
            self.assertEqual((self.db.get_file("visit/7 ⚓", out), out.getvalue()), (receipt["upload"], content))
            self.assertEqual([(f["key"], f["size"]) for f in self.db.files("visit/")], [("visit/7 ⚓", len(content))])
        self.db.delete_file("visit/7 ⚓")
        with self.assertRaises(tideline.NotFound):
            self.db.get_file("visit/7 ⚓", io.BytesIO())

    def test_edits_conditions_and_deadlines(self) -> None:
        version = self.db.put("crane/7", {"ship": "Ada"}, if_absent=True, ttl=datetime.timedelta(hours=1))["version"]
        self.assertIn("expires", self.db.get("crane/7"))
        with self.assertRaises(tideline.PreconditionFailed):
            self.db.put("crane/7", {"ship": "Eve"}, if_absent=True)
        self.db.patch("crane/7", {"ship": None, "state": "idle"}, if_match=version, ttl="never")
        self.db.increment("crane/7", {"moves": 2}, if_match="*")
        read = self.db.get("crane/7")
        self.assertEqual((read["doc"], read.get("expires")), ({"state": "idle", "moves": 2}, None))
        with self.assertRaises(tideline.PreconditionFailed):
            self.db.delete("crane/7", if_match=version)
        with self.assertRaises(tideline.Refused):
            self.db.delete("crane/7", if_match="")  # a delete's receipt has that version
        self.db.delete("crane/7", if_match=read["version"])
        with self.assertRaises(tideline.NotFound) as missing:
            self.db.get("crane/7")
        self.assertEqual(missing.exception.problem["quarantined"], [])

    def test_bad_input_writes_nothing(self) -> None:
        with self.assertRaises(ValueError):
            self.db.put("a", {"n": math.nan})
        with self.assertRaisesRegex(tideline.Refused, "too_large"):
            self.db.put("a", {"text": "x" * (1 << 20)})
        with self.assertRaisesRegex(tideline.Refused, "bad_request"):
            self.db.put("a", {}, ttl=0)
        self.assertEqual(list(self.db.scan()), [])

    def test_lists_go_on_past_a_page(self) -> None:
        self.fill(2500)
        self.assertEqual([doc["key"] for doc in self.db.scan("box/")], [f"box/{i:04}" for i in range(2500)])
        odd = [doc["doc"] for doc in self.db.query("box/", {"odd": 1}, fields=["odd"])]
        self.assertEqual(odd, [{"odd": 1}] * 1250)
        self.assertEqual(len(list(self.db.query("box/", limit=1001))), 1001)

    def test_sorting_and_totals(self) -> None:
        self.fill(1100)
        with self.assertRaisesRegex(tideline.Refused, "index"):
            list(self.db.query("box/", sort=["arrived"]))
        self.db.put_index("arrivals", "box/", ["arrived"])
        until(lambda: self.db.index("arrivals")["state"] == "ready")
        latest = [doc["doc"]["arrived"] for doc in self.db.query("box/", sort=["arrived"], descending=True)]
        self.assertEqual(latest, list(range(1099, -1, -1)))
        groups = self.db.totals("box/", {"arrived": {"$lt": 6}}, group_by="odd", sum=["tons"])["groups"]
        self.assertEqual([(g["value"], g["count"], g["sum"]["tons"]) for g in groups],
                         [(0, 3, Decimal("0.3")), (1, 3, Decimal("0.3"))])
        self.db.delete_index("arrivals")
        with self.assertRaises(tideline.NotFound):
            self.db.index("arrivals")

    def test_a_rule(self) -> None:
        self.db.put("manifest/1", {"tons": 20})
        self.db.put_rule("weights", "manifest/", {"kg": {"$exists": True}})
        with self.assertRaises(tideline.RuleBroken):
            self.db.put("manifest/2", {"tons": 25})
        self.assertEqual(self.db.rule("weights")["violations"], 1)
        self.assertNotIn("violations", self.db.rule("weights", count=False))
        self.assertEqual([doc["key"] for doc in self.db.violations("weights")], ["manifest/1"])
        self.db.delete_rule("weights")
        self.db.put("manifest/2", {"tons": 25})

    def test_a_history(self) -> None:
        self.assertEqual(self.db.put_history("manifests", "manifest/", keep=3600)["prefix"], "manifest/")
        self.db.put("manifest/1", {"tons": 20})
        self.db.acting_for("Åse").patch("manifest/1", {"tons": 25})
        first = self.db.history("manifest/1", limit=1)
        (record,) = self.db.history("manifest/1", after=first["next"])["records"]
        self.assertEqual((record["actor"], record["before"], record["after"]), ("Åse", {"tons": 20}, {"tons": 25}))
        self.db.erase_history("manifest/1")
        self.assertEqual(self.db.history("manifest/1")["records"], [])
        self.db.delete_history("manifests")
        self.assertEqual(self.db.histories(), [])

    def test_a_floor(self) -> None:
        until(lambda: self.db.status()["state"] == "current")
        run("home", "open", "oslo", "--url", f"http://{self.oslo.api}")
        self.db.put("@home/oslo/stock", {"left": 1})
        self.db.increment("@home/oslo/stock", {"left": -1}, min=0)
        with self.assertRaises(tideline.PreconditionFailed):
            self.db.increment("@home/oslo/stock", {"left": -1}, min=0)
        self.assertEqual(self.db.get("@home/oslo/stock")["doc"], {"left": 0})

    def test_the_fleet_names_every_site(self) -> None:
        self.join("bergen", self.oslo)
        wanted = {"bergen": "current", "oslo": "current"}
        until(lambda: {site["name"]: site["state"] for site in self.db.fleet()["sites"]} == wanted)
        self.assertFalse(any("seconds_left" in site for site in self.db.fleet()["sites"]))

    def test_a_write_is_read_at_another_depot(self) -> None:
        there = self.client(self.join("bergen", self.oslo).api)
        list(there.scan())
        receipt = self.db.put("crane/7", {"moves": 1}, copies=2, wait=60)
        self.assertEqual(receipt["copies"], 2)
        self.assertEqual(there.after(receipt["change"]).get("crane/7")["doc"], {"moves": 1})
        with self.assertRaisesRegex(tideline.Refused, "bad_request"):
            there.after("no change").get("crane/7")

    def test_a_write_that_lost_is_listed_and_retried(self) -> None:
        bergen = self.join("bergen", self.oslo)
        there = self.client(bergen.api)
        list(there.scan())
        self.db.batch([{"op": "put", "key": key, "doc": {}} for key in ("a", "b", "c")], copies=2, wait=60)
        bergen.kill()
        self.db.batch([{"op": "delete", "key": "a"}, {"op": "delete", "key": "b"}])
        self.db.patch("c", {"berth": 1})
        self.oslo.kill()
        bergen.start()
        changes = [there.patch(key, {"berth": 9})["change"] for key in ("a", "b", "c")]
        self.oslo.start()
        db = self.db.after(*changes)
        a, b = db.quarantine(reason="deleted")
        db.retry(a["id"])
        db.discard(b["id"])
        self.assertEqual({doc["key"]: doc["doc"] for doc in db.scan()}, {"a": {"berth": 9}, "c": {"berth": 9}})
        self.assertEqual([doc["conflicts"]["/berth"][0]["value"] for doc in db.conflicts()], [1])
        self.assertEqual(list(db.quarantine()), [])

    def test_the_manuals_examples_run(self) -> None:
        manual = (pathlib.Path(__file__).parents[2] / "docs" / "python.md").read_text()
        code = "".join(re.findall(r"```python\n(.*?)```", manual, re.DOTALL))
        exec(code.replace("127.0.0.1:7400", self.oslo.api), {})
        self.assertEqual(self.db.get("crane/7")["doc"], {"status": "held", "moves": 1})


class TestAccess(SwarmTest):
    def test_a_token_goes_over_tls_to_a_trusted_node(self) -> None:
        ca, tokens = self.folder / "ca", self.folder / "tokens"
        token = run("token", "new", "app", "--role", "write", "--tokens", tokens).strip()
        node = self.found("--tokens", tokens, "--tls-cert", ca / "oslo.api.crt", "--tls-key", ca / "oslo.api.key")
        url, authority = f"https://{node.api}", str(ca / "api-authority.crt")
        self.client(url, token=token, ca=authority).put("a", {})
        with self.assertRaisesRegex(tideline.Refused, "unauthorized"):
            self.client(url, ca=authority).put("b", {})
        with self.assertRaisesRegex(tideline.Error, "not trusted") as untrusted:
            self.client(url, token=token).put("b", {})
        self.assertNotIsInstance(untrusted.exception, tideline.OutcomeUnknown)

    def test_a_token_is_not_sent_in_the_clear(self) -> None:
        with self.assertRaisesRegex(ValueError, "without TLS"):
            tideline.Client("http://oslo.example:7400", token="secret")
