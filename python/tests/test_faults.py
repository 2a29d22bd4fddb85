"""Writes, watches and the feed, while answers are lost and nodes are killed."""

import concurrent.futures
import itertools
import threading
from unittest import mock

import tideline
from nodes import LossyProxy, SwarmTest, free_address, until
from tideline.types import Document


class TestFaults(SwarmTest):
    def setUp(self) -> None:
        super().setUp()
        self.oslo = self.found()
        self.db = self.client(self.oslo.api)
        self.db.put("count", {"n": 0})

    def count(self) -> object:
        return self.db.get("count")["doc"]["n"]

    def test_each_increment_counts_once_through_kills(self) -> None:
        done, made = threading.Event(), [0] * 4

        def add(worker: int) -> None:
            while not done.is_set():
                self.db.increment("count", {"n": 1})
                made[worker] += 1

        with concurrent.futures.ThreadPoolExecutor(len(made)) as pool:
            workers = [pool.submit(add, worker) for worker in range(len(made))]
            try:
                for _ in range(4):
                    self.oslo.kill()
                    goal = sum(made) + 100
                    self.oslo.start()
                    until(lambda: sum(made) > goal or any(worker.done() for worker in workers))
            finally:
                done.set()
        for worker in workers:
            worker.result()
        self.assertEqual(self.count(), sum(made))

    def test_an_upload_that_does_not_fit_is_refused(self) -> None:
        full = {"status": 507, "code": "disk_full"}
        for problem, want in ((full | {"nothing_written": True}, tideline.Refused), (full, tideline.OutcomeUnknown)):
            with mock.patch("tideline._transport.Transport.call", side_effect=tideline.Refused(problem)):
                self.assertRaises(want, self.db.put_file, "film", b"long")

    def test_a_write_whose_answer_is_lost_counts_once(self) -> None:
        losses = iter([True, True])
        proxy = self.enterContext(LossyProxy(self.oslo, lambda: next(losses, False)))
        self.client(proxy.url).increment("count", {"n": 1})
        self.assertEqual((self.count(), list(losses)), (1, []))

    def test_a_write_in_doubt_says_so_and_can_be_settled(self) -> None:
        proxy = self.enterContext(LossyProxy(self.oslo, lambda: True))
        with self.assertRaises(tideline.OutcomeUnknown) as doubt:
            self.client(proxy.url, retry_for=0).increment("count", {"n": 1})
        self.db.increment("count", {"n": 1}, idempotency_key=doubt.exception.idempotency_key)
        self.assertEqual(self.count(), 1)

    def test_a_busy_node_is_left_alone_for_as_long_as_it_asks(self) -> None:
        with mock.patch("time.sleep", side_effect=InterruptedError) as sleep, self.assertRaises(InterruptedError):
            self.db.after("0123456789abcdef-1").get("count")  # which no node will ever show
        self.assertGreaterEqual(sleep.call_args.args[0], 1)

    def test_a_write_that_never_left_is_not_in_doubt(self) -> None:
        with self.assertRaises(tideline.Unreachable):
            self.client(free_address(), retry_for=0.1).increment("count", {"n": 1})

    def test_a_write_is_not_repeated_at_a_node_that_has_lost_its_disk(self) -> None:
        bergen = self.join("bergen", self.oslo)
        self.client(bergen.api).get("count")
        first = iter([True])

        def lose_the_disk_too() -> bool:
            if not next(first, False):
                return False
            until(lambda: self.count() == 1)
            bergen.lose_disk()
            bergen.start()
            return True

        proxy = self.enterContext(LossyProxy(bergen, lose_the_disk_too))
        with self.assertRaisesRegex(tideline.OutcomeUnknown, "keys_lost"):
            self.client(proxy.url).increment("count", {"n": 1})
        self.assertEqual(self.client(bergen.api).get("count")["doc"], {"n": 1})

    def test_a_watch_outlives_a_kill(self) -> None:
        events = self.db.watch("crane/", docs=True)
        self.addCleanup(events.close)
        self.assertEqual(next(events)["type"], "ready")
        self.db.put("crane/7", {"moves": 1})
        change = next(event for event in events if event["type"] != "view")
        self.assertEqual([(doc["key"], doc["doc"]) for doc in change["docs"]], [("crane/7", {"moves": 1})])
        self.oslo.kill()
        self.oslo.start()
        self.assertEqual(next(event for event in events if event["type"] != "view")["type"], "reset")
        self.db.delete("crane/7")
        self.assertEqual(next(event for event in events if event["type"] != "view")["keys"], ["crane/7"])

    def test_a_watch_resumes_with_what_it_missed(self) -> None:
        cut = threading.Event()

        def lose_once() -> bool:
            was_set = cut.is_set()
            cut.clear()
            return was_set

        events = self.client(self.enterContext(LossyProxy(self.oslo, lose_once)).url).watch("crane/")
        self.addCleanup(events.close)
        next(events)
        cut.set()
        self.db.put("crane/7", {})
        change = next(event for event in events if event["type"] != "view")
        self.assertEqual((change["type"], change.get("keys"), cut.is_set()), ("change", ["crane/7"], False))

    def test_the_feed_keeps_a_copy_through_a_kill(self) -> None:
        for at in range(2):
            self.db.batch([{"op": "put", "key": f"box/{at}/{i}", "doc": {"i": i}} for i in range(700)])
        pages = self.db.follow("box/", every=0.01)
        copy: dict[str, Document] = {}

        def catch_up() -> None:
            wanted = {doc["key"]: doc["doc"] for doc in self.db.scan("box/")}
            for page in itertools.islice(pages, 10_000):
                for change in page["changes"]:
                    if change.get("deleted"):
                        copy.pop(change["key"], None)
                    else:
                        copy[change["key"]] = change["doc"]
                if not page["more"] and copy == wanted:
                    return
            self.fail("the copy never equalled the documents")

        catch_up()
        self.db.batch([{"op": "delete", "key": "box/0/0"}, {"op": "patch", "key": "box/1/1", "doc": {"i": -1}}])
        self.oslo.kill()
        self.oslo.start()
        catch_up()
        self.assertEqual((len(copy), copy["box/1/1"]), (1399, {"i": -1}))
        with self.assertRaises(tideline.CursorGone):
            self.client(self.join("bergen", self.oslo).api).changes("box/", next(pages)["next"])
