"""What a session keeps to itself, and the commands that are no plain blocks, against the cluster in ABREAST_NODES."""

import os
import threading
import time
import unittest
from collections.abc import Callable
from typing import Any
from unittest.mock import patch

import redis

import abreast
from abreast.errors import Declined
from abreast.node import Node

NODES = os.environ["ABREAST_NODES"].split(",")


class Resp2(unittest.TestCase):
    protocol = 2

    def setUp(self) -> None:
        self.cluster = self.connect()
        self.session = self.cluster.session()
        self.session.flushall()

    def connect(self, **options: Any) -> abreast.Cluster:
        usual = {"catch_up": 30, "socket_timeout": 60, "protocol": self.protocol, "decode_responses": True}
        cluster = abreast.Cluster(NODES, timeout=60, **(usual | options))
        self.addCleanup(cluster.close)
        return cluster

    def at_ping(self, act: Callable[[], object]) -> Any:
        """Calls `act` in place of the first `PING`, which only a command that waits is the cause of."""
        acts = [act]
        return patch.object(redis.Redis, "ping", lambda _: acts and acts.pop()())

    def test_a_select_lasts_for_its_session_alone(self) -> None:
        for first, second in (0, 1), (2, 0):
            cluster = self.connect(db=first)
            mover, other = cluster.session(), cluster.session()
            mover.flushall()
            mover.block().select(second).set("a", "moved").execute()
            other.set("b", "stayed")
            mover.set("c", "moved")
            self.assertRaises(redis.ResponseError, mover.select, 99)
            other.position = mover.position
            for _ in NODES:
                self.assertEqual(sorted(mover.keys().value), ["a", "c"])
                self.assertEqual(other.keys().value, ["b"])

    def test_commands_that_change_a_connection_are_refused(self) -> None:
        for command in ["CLIENT TRACKING", "ON"], ["client", "reply", "off"], [b"CLIENT SETNAME a"], ["READONLY"]:
            self.assertRaises(redis.DataError, self.session.execute_command, *command)

    def test_every_subcommand_of_client_that_is_let_through_runs(self) -> None:
        for it in "GETNAME", "HELP", "ID", "INFO", "LIST":
            self.session.execute_command("CLIENT", it)
        for it in "GETREDIR", "KILL ID 1", "TRACKINGINFO", "UNBLOCK 1":
            self.assertRaises(redis.DataError, self.session.execute_command, f"CLIENT {it}")

    def test_an_interrupted_write_stays_uncertain(self) -> None:
        for once in True, False:
            cluster = self.connect(once=once)
            cluster.session().set("n", 0)
            cluster.timeout = 0
            block = cluster.session().block().incr("n")
            with patch.object(cluster, "_candidates", return_value=[cluster._roles[0][0]]):
                with patch.object(Node, "ask", side_effect=KeyboardInterrupt):
                    self.assertRaises(KeyboardInterrupt, block.execute)
                with patch.object(Node, "ask", side_effect=Declined):
                    self.assertRaises(abreast.UncertainWrite, block.execute)

    def test_no_backup_answers_for_the_primary_because_a_command_could_store(self) -> None:
        cluster = self.connect(once=False)
        for command in "SORT k", "GEORADIUS k 0 0 1 m", "GEORADIUSBYMEMBER k m 1 m":
            cluster.session().set("a", 1)
            primary, backups = cluster._roles
            block = cluster.session().block().execute_command(command).execute_command(b"ROLE")
            with patch.object(cluster, "_candidates", return_value=backups + primary):
                self.assertEqual(block.execute(on_primary=True).value[1][0], "master")

    def test_a_pop_waits_for_its_element(self) -> None:
        self.session.select(3)
        with self.at_ping(lambda: self.connect(db=3).session().rpush("jobs", "resize")):
            self.assertEqual(list(self.session.blpop("jobs", timeout=0).value), ["jobs", "resize"])
        began = time.monotonic()
        self.assertIsNone(self.session.blpop("jobs", timeout=0.3).value)
        self.assertGreater(time.monotonic() - began, 0.2)

    def test_a_long_wait_takes_several_turns(self) -> None:
        self.session.xgroup_create("events", "BLOCK", mkstream=True)
        for command in (
            "BZMPOP 0.5 1 k MIN",
            "BLMOVE a b LEFT LEFT 0.5",
            "XREADGROUP GROUP BLOCK 7 BLOCK 500 STREAMS events >",
        ):
            with patch("abreast.blocking.LONGEST_TURN", 0.3):
                began = time.monotonic()
                self.assertFalse(self.session.execute_command(command).value)
                self.assertGreater(time.monotonic() - began, 0.45)

    def test_an_empty_element_ends_a_wait(self) -> None:
        self.session.rpush("jobs", "", "next")
        turn = ("BLMOVE", "jobs", "taken", "LEFT", "LEFT", 1), 1
        with patch("abreast.session.turns", return_value=[turn, turn]):
            self.assertEqual(self.session.blmove("jobs", "taken", 0).value, "")

    def test_a_wait_that_loses_its_node_misses_nothing(self) -> None:
        def lose_node(*write: object) -> None:
            self.cluster.session().execute_command(*write)
            raise redis.TimeoutError

        with self.at_ping(lambda: lose_node("RPUSH", "jobs", "first", "second")):
            self.assertEqual(list(self.session.blpop("jobs", timeout=30).value), ["jobs", "first"])
        self.assertEqual(self.session.lrange("jobs", 0, -1).value, ["second"])

        self.session.xadd("events", {"old": b"\xff"}, "1-1")
        with self.at_ping(lambda: lose_node("XADD", "events", "2-1", "new", 1)):
            self.assertIn("2-1", str(self.session.xread({"events": "$"}, block=30_000).value))

    def test_a_process_that_is_forked_during_a_refresh_finds_the_primary(self) -> None:
        cluster, has_begun, may_end = self.connect(), threading.Event(), threading.Event()
        cluster.timeout = 10

        def refresh() -> None:
            has_begun.set()
            may_end.wait()

        self.addCleanup(may_end.set)
        with patch.object(cluster, "_refresh", refresh):
            threading.Thread(target=cluster._candidates, args=[True]).start()
            has_begun.wait()
        with patch("os.getpid", return_value=os.getpid() + 1):
            self.assertEqual(cluster.session().incr("n").value, 1)

    def test_methods_that_are_no_plain_commands(self) -> None:
        self.session.hset("album", "title", "Holiday")
        self.session.restore("copy", 0, self.session.dump("album").value)
        self.assertEqual(self.session.hgetall("copy").value, {"title": "Holiday"})
        self.assertEqual(self.session.bitfield("bits").incrby("u8", 0, 5).get("u8", 0).execute().value, [5, 5])
        add = self.session.register_script("return redis.call('incrby', KEYS[1], ARGV[1])")
        self.assertEqual(add(["n"], [2]).value, 2)
        self.session.script_flush()
        self.assertEqual(add(["n"], [3], self.session.block()).get("n").execute().value, [5, "5"])


class Resp3(Resp2):
    protocol = 3
