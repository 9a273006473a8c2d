"""The change feed and its example, against the cluster in ABREAST_NODES."""

import os
import subprocess
import sys
import unittest
from pathlib import Path
from typing import Any
from unittest.mock import patch

import redis

import abreast
from abreast.errors import Declined
from abreast.node import Node

NODES = os.environ["ABREAST_NODES"].split(",")


class ChangesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = abreast.Cluster(NODES, timeout=60, catch_up=30, decode_responses=True)
        self.addCleanup(self.cluster.close)
        self.session = self.cluster.session()
        self.session.flushall()

    def trim(self, addresses: list[str]) -> Any:
        """Has these nodes say that their logs are trimmed."""
        real = Node.ask

        def ask(node: Node, requests: list[tuple[Any, ...]], *more: Any) -> Any:
            if requests[0][0] == "CHANGES" and node.address in addresses:
                raise redis.ResponseError("TRIMMED 99 is the first position in this node's log")
            return real(node, requests, *more)

        return patch.object(Node, "ask", ask)

    def test_it_resumes_from_its_position(self) -> None:
        changes = abreast.Changes(self.cluster, self.session.position, match="a*")
        first = self.session.mset({"a1": 1, "b": 1}).position
        self.session.set("b", 2)
        second = self.session.set("a2", 1).position
        flush = self.session.flushall().position
        self.assertEqual(next(changes), (first, ["a1"]))
        resumed = abreast.Changes(self.cluster, changes.position, match="a*", count=1)
        self.assertEqual([next(resumed), next(resumed)], [(second, ["a2"]), (flush, None)])
        self.assertEqual(resumed.poll(), [])

    def test_it_is_trimmed_only_if_every_node_says_so(self) -> None:
        changes = abreast.Changes(self.cluster, self.session.position)
        written = self.session.set("a", 1).position
        with self.trim(NODES[1:]):
            self.assertEqual(next(changes), (written, ["a"]))
        with self.trim(NODES), self.assertRaises(abreast.Trimmed):
            next(changes)

    def test_it_waits_for_a_restarting_node_that_has_the_log(self) -> None:
        changes = abreast.Changes(self.cluster, self.session.position)
        written = self.session.set("a", 1).position
        with self.trim(NODES[1:]):
            trimming, refusals = Node.ask, [Declined("LOADING")] * 5

            def ask(node: Node, requests: list[tuple[Any, ...]], *more: Any) -> Any:
                if requests[0][0] == "CHANGES" and node.address == NODES[0] and refusals:
                    raise refusals.pop()
                return trimming(node, requests, *more)

            with patch.object(Node, "ask", ask):
                self.assertEqual(next(changes), (written, ["a"]))

    def test_the_example_scans_and_then_follows(self) -> None:
        self.session.hset("picture:1", "caption", "old")
        example = [sys.executable, str(Path(__file__).parents[1] / "examples/search_index.py")]
        with subprocess.Popen([*example, *NODES], stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout
                self.assertEqual(next(process.stdout), "1 pictures, with picture:1: old\n")
                self.session.hset("picture:2", "caption", "new")
                # A backup that was behind may show it the flush, and then it scans twice.
                self.assertTrue(any(line.startswith("2 pictures") for line in process.stdout))
                self.session.block().flushall().hset("picture:3", "caption", "last").execute()
                self.assertIn("1 pictures, with picture:3: last\n", process.stdout)
            finally:
                process.kill()
