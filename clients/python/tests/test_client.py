"""Runs against a cluster of three, whose addresses are in ABREAST_NODES, the primary's first."""

import os
import socket
import threading
import unittest
from collections import Counter
from unittest.mock import patch

import redis

import abreast
from abreast.errors import Declined
from abreast.node import Node

PRIMARY, *BACKUPS = os.environ["ABREAST_NODES"].split(",")


class Impostor:
    """A node that gives every EXEC the same reply or, given none, hangs up on it."""

    def __init__(self, test: unittest.TestCase, reply: bytes | None):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.node = Node(*self.listener.getsockname(), {"protocol": 2})
        self.blocks = 0
        test.addCleanup(self.listener.close)
        test.addCleanup(self.node.redis.close)
        threading.Thread(target=self._serve, args=(reply,), daemon=True).start()

    def _serve(self, reply: bytes | None) -> None:
        while self.listener.fileno() >= 0:
            with self.listener.accept()[0] as client, client.makefile("rb") as stream:
                while header := stream.readline():
                    last = [stream.readline() for _ in range(2 * int(header[1:]))][-1]
                    self.blocks += last == b"EXEC\r\n"
                    answer = reply if last == b"EXEC\r\n" else b"+OK"
                    if answer is None:
                        break
                    client.sendall(answer + b"\r\n")


class Resp2(unittest.TestCase):
    protocol = 2

    def setUp(self):
        # One address is enough, and one that is dead does no harm.
        addresses = ["127.0.0.1:1", BACKUPS[0]]
        options = {"protocol": self.protocol, "decode_responses": True}
        self.cluster = abreast.Cluster(addresses, catch_up=30, socket_timeout=60, **options)
        self.addCleanup(self.cluster.close)
        self.session = self.cluster.session()
        self.session.flushall()

    def offer_first(self, impostor: Impostor):
        real = self.cluster._candidates
        return patch.object(self.cluster, "_candidates", lambda how: [impostor.node, *real(how)])

    def test_values_are_those_of_redis_py(self):
        self.assertIs(self.session.set("a", 1).value, True)
        self.session.block().hset("h", "f", "v").zadd("z", {"m": 1.5}).execute()
        block = self.session.block().hgetall("h").zscore("z", "m").mget("a", "none").scan(0, "a")
        self.assertEqual(block.execute().value, [{"f": "v"}, 1.5, ["1", None], (0, ["a"])])
        with self.assertRaises(TypeError):
            bool(self.session.exists("none"))

    def test_a_command_can_be_run_by_its_name(self):
        written = self.session.execute_command("INCRBY", "a", 2)
        self.assertEqual(written, (2, self.session.position))
        self.assertEqual(self.session.execute_command("GET", "a").value, "2")

    def test_a_name_may_be_any_buffer(self):
        for count, kind in enumerate([bytes, bytearray, memoryview], 1):
            self.assertEqual(self.session.execute_command(kind(b"INCR"), "buffers").value, count)
            block = self.session.block().set("a", 1).execute_command(kind(b"GET"), "buffers")
            self.assertEqual(block.execute().value, [True, str(count)])

    def test_a_carried_position_reads_its_own_writes_on_the_backups(self):
        asked, ask = Counter(), Node.ask

        def counting(node, requests, writes=False):
            asked[node.address, writes] += requests[0] == ("MULTI",)
            return ask(node, requests, writes)

        with patch.object(Node, "ask", counting):
            for count in range(1, 101):
                written = self.session.incr("n")
                read = self.cluster.session(written.position).get("n")
                self.assertEqual(read.value, str(count))
                self.assertGreaterEqual(read.position, written.position)
        self.assertEqual(asked[PRIMARY, True], 100)
        self.assertTrue(all(asked[backup, False] > 0 for backup in BACKUPS), asked)

    def test_errors_of_commands_are_raised(self):
        before = self.session.set("a", "text").position
        with self.assertRaisesRegex(redis.ResponseError, "WRONGTYPE"):
            self.session.block().set("b", 1).sadd("a", 1).execute()
        self.assertGreater(self.session.position, before)
        with self.assertRaisesRegex(redis.ResponseError, "unknown command"):
            self.session.block().set("b", 2).execute_command("NOPE").execute()
        self.assertEqual(self.session.get("b").value, "1")

    def test_a_position_that_no_node_has_is_unavailable(self):
        self.cluster.timeout = self.cluster.catch_up = 0.05
        with self.assertRaises(abreast.Unavailable):
            self.cluster.session(1 << 40).get("a")

    def test_a_refused_request_moves_on(self):
        codes = [b"READONLY", b"MASTERDOWN", b"LOADING", b"TRYAGAIN", b"NOREPLICAS"]
        for count, code in enumerate(codes, 1):
            impostor = Impostor(self, b"-" + code + b" no")
            with self.offer_first(impostor):
                self.assertEqual(self.session.incr("n").value, count)
                self.assertEqual(self.session.get("n").value, str(count))
            self.assertEqual(impostor.blocks, 2)

    def lose_reply(self, then: Exception | None = None):
        """Has the next write run and lose its reply. Later ones raise `then`, if it is given."""
        ask, lost = Node.ask, []

        def losing(node, requests, writes=False):
            if writes and not lost:
                lost.append(ask(node, requests, writes))
                raise abreast.UncertainWrite("the reply was lost")
            if writes and then:
                raise then
            return ask(node, requests, writes)

        return patch.object(Node, "ask", losing)

    def test_an_uncertain_write_is_sent_again_and_counts_once(self):
        for count, reply in enumerate([b"-UNCERTAIN perhaps", None], 1):
            with self.offer_first(Impostor(self, reply)):
                self.assertEqual(self.session.incr("n").value, count)
        with self.lose_reply():
            self.assertEqual(self.session.incr("n").value, 3)
        self.assertEqual(self.session.incr("n").value, 4)

    def test_a_write_stays_uncertain_if_its_repeats_are_refused(self):
        for count, error in enumerate([Declined("no"), redis.ResponseError("no")], 1):
            block = self.session.block().incr("n")
            with self.lose_reply(then=error), patch.object(self.cluster, "timeout", 0.3):
                self.assertRaises(abreast.UncertainWrite, block.execute)
            self.session.set("other", 1)
            self.assertEqual(block.execute().value, [count])

    def test_a_forked_process_does_not_reuse_its_parents_numbers(self):
        tickets = self.cluster.tickets
        parents = tickets.take()
        tickets.finish(parents)
        with patch("os.getpid", return_value=os.getpid() + 1):
            self.assertNotEqual(tickets.take().client, parents.client)

    def test_without_once_an_uncertain_write_is_never_repeated_and_a_read_is(self):
        self.cluster.tickets = None
        for reply in [b"-UNCERTAIN perhaps", None]:
            impostor = Impostor(self, reply)
            with self.offer_first(impostor):
                with self.assertRaises(abreast.UncertainWrite):
                    self.session.incr("n")
                self.assertEqual(impostor.blocks, 1)
                self.assertEqual(self.session.block().get("n").execute(on_primary=True).value, [None])

    def test_a_block_that_failed_can_be_executed_again(self):
        self.session.get("n")
        for count, error in enumerate([abreast.Unavailable, abreast.UncertainWrite], 1):
            block = self.session.block().incr("n")
            with patch.object(self.cluster, "run", side_effect=error), self.assertRaises(error):
                block.execute()
            self.assertEqual(block.execute().value, [count])
            self.assertEqual(block.execute().value, [])

    def test_a_block_that_failed_neither_doubles_nor_drops_its_commands(self):
        self.session.get("n")
        refilled, changed = self.session.block().incr("n"), self.session.block().incr("n")
        with patch.object(self.cluster, "run", side_effect=abreast.Unavailable):
            for block in [refilled, changed]:
                self.assertRaises(abreast.Unavailable, block.execute)
        self.assertEqual(refilled.incr("n").execute().value, [1])
        self.assertRaises(RuntimeError, changed.set("other", 1).execute)

    def test_a_block_for_the_primary_is_not_answered_by_a_backup(self):
        self.session.set("a", 1)
        primary, backups = self.cluster._roles
        asked, ask = [], Node.ask

        def noting(node, requests, writes=False):
            asked.append(node.address)
            return ask(node, requests, writes)

        # `ECHO` is no read, but no write either.
        for block in [self.session.block().get("a"), self.session.block().get("a").echo("b")]:
            # As after a switchover that the client has not heard of.
            self.cluster._roles = (backups[:1], primary + backups[1:])
            self.cluster._refresh_at = float("inf")
            with patch.object(Node, "ask", noting):
                self.assertEqual(block.execute(on_primary=True).value[0], "1")
            self.assertEqual(asked[-1], PRIMARY)

    def test_a_write_is_known_by_the_first_word_of_its_name(self):
        sent, ask = [], Node.ask

        def noting(node, requests, writes=False):
            sent.extend(requests)
            return ask(node, requests, writes)

        # With a `ROLE` that did not say `master`, the block would be sent again, though it has run.
        with patch.object(Node, "ask", noting):
            block = self.session.block().execute_command("INCR views")
            self.assertEqual(block.execute(on_primary=True).value, [1])
        self.assertNotIn(("ROLE",), sent[sent.index(("MULTI",)) :])

    def test_a_node_that_names_the_wrong_primary_is_not_believed_for_ever(self):
        self.session.set("a", 1)
        ask = Node.ask

        def misleading(node, requests, writes=False):
            if node.address == BACKUPS[0] and "get-master-addr-by-name" in requests[0]:
                return BACKUPS[1].split(":")
            return ask(node, requests, writes)

        self.cluster._refresh_at = 0.0
        with patch.object(Node, "ask", misleading):
            self.assertIs(self.session.set("a", 2).value, True)


class Resp3(Resp2):
    protocol = 3
