"""What the conformance suite doesn't cover. It needs an unused cluster without TLS at TIDELINE_ADDR."""

import asyncio
import contextlib
import contextvars
import gc
import itertools
import math
import os
import socket
import sys
import time
import unittest
import uuid
from datetime import UTC, datetime, timedelta
from functools import partial, partialmethod
from unittest import mock

from tideline import (
    ConflictError,
    Event,
    LeaseLostError,
    RefusedError,
    RetryAfter,
    Tideline,
    Tracing,
    UnknownOutcomeError,
    api,
    offered,
)
from tideline._clock import NodeClock
from tideline._cluster import Cluster
from tideline._connection import Connection
from tideline._errors import SilenceError, from_code
from tideline._producer import Producer
from tideline._receipts import Receipts
from tideline._threaded import ThreadedConnection

BRIEF_MEMBER = """import asyncio, sys, tideline
async def main(group, ending):
    client, stuck = tideline.Tideline(timeout=60), asyncio.Event()
    async def handle(event):
        if event.data == b"slow":
            stuck.set()
            await asyncio.Future()
    await client.append(f"{group}/s", "one", "two", "slow")
    member = asyncio.create_task(client.consume(group, f"{group}/", handle, park_after=1, ttl=600))
    await stuck.wait()
    if ending == "close":
        await client.close()
        [error] = await asyncio.gather(member, return_exceptions=True)
        assert error.code == "CANCELLED"
    elif ending == "cancel":
        member.cancel()
asyncio.run(main(*sys.argv[1:]))"""

EXITING_MEMBER = """import asyncio, signal, sys, tideline
async def handle(event):
    signal.raise_signal(signal.SIGTERM) if sys.argv[2] == "signal" else sys.exit(3)
async def main(group):
    async with tideline.Tideline(timeout=60) as client:
        await client.consume(group, f"{group}/", handle, park_after=1)
signal.signal(signal.SIGTERM, lambda *_: (signal.signal(signal.SIGTERM, signal.SIG_IGN), sys.exit(3)))
asyncio.run(main(sys.argv[1]))"""

LAST_WORDS = """import asyncio, tideline
async def main():
    client, begun = tideline.Tideline(timeout=60), asyncio.Event()
    async def work():
        try:
            begun.set()
            await asyncio.Future()
        finally:
            for _ in range(2):
                try:
                    await client.append("audit", "ended")
                except tideline.RefusedError as error:
                    print(error.code)
    await client.append("audit", "begun")
    main.task = asyncio.create_task(work())
    await begun.wait()
asyncio.run(main())"""


async def until(iterator, wanted):
    async for value in iterator:
        if wanted(value):
            return value


async def update(lease, **changes):
    while True:
        with contextlib.suppress(UnknownOutcomeError):
            return await lease.update(**changes)


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.client = await self.enterAsyncContext(Tideline(timeout=60))
        self.name = f"python/{uuid.uuid4()}"

    async def assert_refused(self, code, call):
        with self.assertRaises(RefusedError) as caught:
            await call
        self.assertEqual(caught.exception.code, code)

    async def texts(self):
        return [event.data.decode() for event in (await self.client.read_last(self.name, 5)).events]

    async def store(self, key, value, fence=None):
        """The outcome of a put is unknown if its answer is lost, which a slow machine alone can cause."""
        while not (found := await self.client.get(key)) or found.value != value.encode():
            with contextlib.suppress(UnknownOutcomeError):
                await self.client.put(key, value, fence=fence)

    def join(self, handler, **options):
        """Starts a member of the group that has this test's name."""
        member = asyncio.create_task(self.client.consume(self.name, f"{self.name}/", handler, **options))
        self.addAsyncCleanup(asyncio.wait, [member])
        self.addCleanup(member.cancel)
        return member

    async def group(self):
        return (await self.client.call("Groups", api.GroupsRequest(group=self.name), api.GroupsResponse)).groups[0]

    def count_turns(self, seconds=0):
        """Has each turn of the loop take so long, and returns a list that grows by one in each."""
        turns = []

        async def compute():
            while True:
                time.sleep(seconds)  # noqa: ASYNC251
                turns.append(None)
                await asyncio.sleep(0)

        self.addCleanup(asyncio.create_task(compute()).cancel)
        return turns

    async def test_a_trace_goes_from_an_append_or_a_timer_to_its_handler(self):
        name, trace, seen, done = f"python/{uuid.uuid4()}", contextvars.ContextVar("trace"), {}, asyncio.Event()

        @contextlib.contextmanager
        def within(traceparent):
            token = trace.set(traceparent)
            try:
                yield
            finally:
                trace.reset(token)

        async def handle(event):
            seen[event.data] = trace.get()
            if "timer" in event.headers:
                done.set()

        tracing = Tracing(
            inject=lambda headers: headers.update(traceparent=trace.get()),
            around=lambda event: within(event.headers["traceparent"]),
        )
        async with Tideline(timeout=60, tracing=tracing) as client:
            with within("a"):
                await client.append(name, "append")
                await client.append(name, "own", headers={"traceparent": "given"})
            with within("b"):
                await client.set_timer(name, "t", "timer", after=0)
            member = asyncio.create_task(client.consume(name, name, handle))
            await done.wait()
            member.cancel()
            await asyncio.gather(member, return_exceptions=True)
        self.assertEqual(seen, {b"append": "a", b"own": "given", b"timer": "b"})

    async def test_an_append_keeps_its_bytes_headers_and_condition(self):
        buffer = bytearray(b"one")
        appending = self.client.append(self.name, buffer, "två", headers={"type": "a"}, if_last="")
        buffer[0] = 0
        write = await appending
        with self.assertRaises(ConflictError):
            await self.client.append(self.name, "rival", if_last="")
        await self.client.append(self.name, "three", if_last=write.cursor)
        self.assertEqual(await self.texts(), ["one", "två", "three"])
        self.assertEqual((await self.client.read_last(self.name, 2)).events[0].headers, {"type": "a"})

    async def test_a_number_of_the_wrong_type_is_refused_by_name(self):
        client, name = self.client, self.name
        for call, options in [
            (lambda **option: client.lock(name, **option).__aenter__(), ["ttl"]),
            (partial(client.register, name, "a"), ["ttl", "linger"]),
            (partial(client.read, name), ["limit", "max_staleness"]),
            (partial(client.read_last, name), ["count", "max_staleness"]),
            (partial(client.discover, name), ["max_staleness"]),
            (partial(client.put, name, "x"), ["if_revision"]),
            (partial(client.delete, name), ["if_revision"]),
            (partial(client.consume, name, name, print), ["ttl", "park_after", "concurrency", "max_bytes", "drain"]),
            (Tideline, ["timeout", "max_pending_bytes"]),
        ]:
            for option, value in itertools.product(options, ["5", timedelta(seconds=5), math.nan, -1]):
                with self.assertRaisesRegex(RefusedError, f"^INVALID_ARGUMENT: {option} must be"):
                    await call(**{option: value})

    async def test_a_watch_that_is_asked_for_in_a_new_task_misses_no_append(self):
        for i, since in enumerate(["", "0s"] * 100):
            async with contextlib.aclosing(self.client.watch(f"{self.name}/{i}", since=since)) as events:
                first = asyncio.ensure_future(anext(events))
                await self.client.append(f"{self.name}/{i}", "early")
                await first
                await self.client.append(f"{self.name}/{i}", "late")
                self.assertEqual((await until(events, lambda event: event.type == Event.APPENDED)).data, b"early")

    async def test_a_watch_misses_no_append_that_is_made_before_its_first_event_is_asked_for(self):
        for i in range(50):
            async with contextlib.aclosing(self.client.watch(streams=f"{self.name}/{i}/")) as events:
                await self.client.append(f"{self.name}/{i}/s", "early")
                await anext(events)
                await self.client.append(f"{self.name}/{i}/s", "late")
                self.assertEqual((await until(events, lambda event: event.type == Event.APPENDED)).data, b"early")

    async def test_a_watch_since_now_is_refused(self):
        for since in "now", " Now ":
            self.assertRaisesRegex(RefusedError, "await the first event", self.client.watch, self.name, since=since)

    async def test_a_watch_that_is_closed_unread_holds_no_append_and_keeps_no_call(self):
        called, closed = asyncio.Queue(), asyncio.Queue()

        async def answers(kind):
            try:
                called.put_nowait(kind)
                yield [Event(type=kind)]
                await asyncio.Future()
            finally:
                closed.put_nowait(kind)

        for kind in Event.PAGE, Event.PROGRESS:  # Only the second begins a watch.
            with mock.patch.object(Connection, "watch", lambda *_, kind=kind: answers(kind)):
                events = self.client.watch(self.name)
                await asyncio.wait_for(called.get(), 60)
                await events.aclose()
                await self.client.append(self.name, "stored")
                self.assertEqual(closed.get_nowait(), kind)

    async def test_a_watch_without_a_cursor_misses_no_append_though_its_call_is_slow_to_arrive(self):
        watch = Connection.watch

        async def slow(*arguments):
            await asyncio.wait([early], timeout=1)  # It ends sooner only if the append overtakes the watch.
            await asyncio.sleep(0.05)
            async with contextlib.aclosing(watch(*arguments)) as answers:
                async for answer in answers:
                    yield answer

        await self.client.append(f"{self.name}/other", "connected")
        with mock.patch.object(Connection, "watch", slow):
            async with contextlib.aclosing(self.client.watch(self.name)) as events:
                first = asyncio.ensure_future(anext(events))
                early = self.client.append(self.name, "early")
                await asyncio.gather(first, early)
                await self.client.append(self.name, "late")
                self.assertEqual((await until(events, lambda event: event.type == Event.APPENDED)).data, b"early")

    async def test_a_duration_counts_from_the_call_through_an_outage(self):
        client, current, stream, handled = self.client, Cluster.current, f"{self.name}/s", asyncio.Queue()
        began = time.monotonic()
        await client.append(stream, "inside")
        window = math.ceil(time.monotonic() - began) + 3
        since, outage = f"{window}s", asyncio.create_task(asyncio.sleep(window))

        async def late(*arguments):
            await outage
            return await current(*arguments)

        with mock.patch.object(Cluster, "current", late):
            read = asyncio.create_task(client.read(stream, since=since))
            watched = asyncio.create_task(until(client.watch(stream, since=since), lambda event: event.data))
            member = asyncio.create_task(client.consume(self.name, f"{self.name}/", handled.put, start=since))
            await outage
            await client.append(stream, "later")
            first = [*(await read).events[:1], await watched, await handled.get()]
            member.cancel()
            await asyncio.wait([member])
        self.assertEqual([event.data for event in first], [b"inside"] * 3)

    async def test_a_duration_counts_from_the_call_though_that_is_slow_to_arrive(self):
        client, stream, handled = self.client, f"{self.name}/s", asyncio.Queue()
        unary, began = Connection.unary, time.monotonic()
        await client.append(stream, "inside")
        window = math.ceil(time.monotonic() - began) + 1
        since, arrival = f"{window}s", time.monotonic() + window + 0.1

        async def slow_unary(*arguments):
            await asyncio.sleep(arrival - time.monotonic())
            return await unary(*arguments)

        async def slow_answers(node, answers, *arguments):
            await asyncio.sleep(arrival - time.monotonic())
            async with contextlib.aclosing(answers(node, *arguments)) as each:
                async for answer in each:
                    yield answer

        slow = {name: partialmethod(slow_answers, getattr(Connection, name)) for name in ("stream", "watch")}
        with mock.patch.multiple(Connection, unary=slow_unary, **slow):
            watched = asyncio.create_task(until(client.watch(stream, since=since), lambda event: event.data))
            member = asyncio.create_task(client.consume(self.name, f"{self.name}/", handled.put, start=since))
            page = await client.read(stream, since=since)
            await client.append(stream, "later")
            first = [*page.events[:1], await watched, await handled.get()]
            member.cancel()
            await asyncio.wait([member])
        self.assertEqual([event.data for event in first], [b"inside"] * 3)

    async def test_now_is_the_time_of_the_call_though_that_is_slow_to_arrive(self):
        unary, answers, overtook = Connection.unary, Connection.watch, []
        other = await self.enterAsyncContext(Tideline(timeout=60))

        async def append(text):
            """Returns the event's time, once that is past."""
            await other.append(self.name, text)
            [event] = (await other.read_last(self.name)).events
            await asyncio.sleep((event.time_ms + 3) / 1000 - time.time())
            return event.time_ms

        async def overtake(request):
            while await append(text := str(uuid.uuid4())) < request.asked_by_unix_ms:
                pass
            overtook.append(text.encode())

        async def slow_unary(node, method, request, *rest):
            if method == "Read":
                await overtake(request)
            return await unary(node, method, request, *rest)

        async def slow_answers(node, request, *rest):
            await overtake(request)
            async with contextlib.aclosing(answers(node, request, *rest)) as each:
                async for answer in each:
                    yield answer

        with mock.patch.multiple(Connection, unary=slow_unary, watch=slow_answers):
            await append("before the read")
            read = [event.data for event in (await self.client.read(self.name, until="now")).events]
            self.assertIn(b"before the read", read)
            self.assertNotIn(overtook[-1], read)

            async with contextlib.aclosing(self.client.watch(self.name, since="0s")) as events:
                watched, overtaker = [(await anext(events)).data], overtook[-1]
                await other.append(self.name, "end")
                await until(events, lambda event: watched.append(event.data) or event.data == b"end")
            self.assertIn(overtaker, watched)

    def test_a_nodes_time_lies_between_the_earliest_and_the_latest(self):
        for name, (first_delay, passed, gained, slept) in {
            "a slow pulse": (3, 0, 0, 0),
            "drift": (0, 3600, 1, 0),
            "a suspended machine": (0, 1, 0, 600),
        }.items():
            with (
                self.subTest(name),
                mock.patch("tideline._clock.monotonic", return_value=0) as monotonic,
                mock.patch("tideline._clock.time") as own,
            ):
                own.time.return_value = 50
                clock = NodeClock()
                monotonic.return_value = first_delay
                clock.hear(7000)
                monotonic.return_value = moment = first_delay + passed
                own.time.return_value += moment + slept
                self.assertLessEqual(clock.earliest(moment), true := 7000 + (moment + gained + slept) * 1000)
                self.assertGreaterEqual(clock.latest(moment), true)

    async def test_a_watch_that_is_cancelled_before_it_runs_holds_no_append(self):
        events = self.client.watch(self.name)
        asyncio.ensure_future(anext(events)).cancel()
        await self.client.append(self.name, "stored")
        self.assertEqual(await self.texts(), ["stored"])

    async def test_streams_are_listed_beyond_one_page_trimmed_and_deleted(self):
        names = [f"{self.name}/{1000 + i}" for i in range(1001)]
        first, *_ = await asyncio.gather(*(self.client.append(name, "old") for name in names))
        self.assertEqual([info.stream async for info in self.client.streams(self.name)], names)

        last = await self.client.append(names[0], "new")
        await self.client.trim_stream(names[0], first.cursor)
        self.assertFalse((await self.client.read(names[0], until="1h")).events)
        events = self.client.watch(names[0], since="oldest")
        self.assertEqual((await until(events, lambda event: event.type == Event.APPENDED)).data, b"new")
        with contextlib.suppress(UnknownOutcomeError):
            await self.client.delete_stream(names[0], if_last=last.cursor)
        await until(events, lambda event: event.type == Event.STREAM_DELETED)

    async def test_a_busy_event_loop_gets_to_an_outcome_in_a_few_turns(self):
        turns = 0

        async def compute():
            nonlocal turns
            while True:
                time.sleep(0.2)  # noqa: ASYNC251
                turns += 1
                await asyncio.sleep(0)

        await self.client.append(self.name, "connected")
        computing = asyncio.create_task(compute())
        self.addCleanup(computing.cancel)
        await asyncio.sleep(3)  # Some 35 pulses are unread by now, which would take 90 turns.
        taken = []
        while len(taken) < 3 and min(taken, default=math.inf) > 25:  # A slow machine may delay one.
            before = turns
            await self.client.append(self.name, "x")
            taken.append(turns - before)
        self.assertLessEqual(min(taken), 25)

    async def test_a_bad_or_cancelled_append_fails_alone(self):
        append = self.client.append
        calls = [append(self.name, "before"), self.assert_refused("INVALID_ARGUMENT", append("no spaces", "x"))]
        for events in [], [""] * 50_000, [bytes(2 << 20)], [bytes(9 << 20)]:
            calls.append(self.assert_refused("INVALID_ARGUMENT", append(self.name, *events)))
        self.assertRaises(TypeError, append, self.name, 17)
        append(f"{self.name}/cancelled", "x").cancel()
        await asyncio.gather(*calls, append(self.name, "after"))
        self.assertEqual(await self.texts(), ["before", "after"])

    async def test_many_tiny_events_dont_make_a_message_that_a_node_refuses(self):
        await asyncio.gather(*(self.client.append(self.name, *[""] * 999, str(i)) for i in range(40)))
        self.assertEqual((await self.texts())[-1], "39")

    async def test_a_full_buffer_refuses_at_once_and_close_waits_for_the_rest(self):
        async with Tideline(max_pending_bytes=1000) as small:
            first = small.append(self.name, bytes(1000))
            await self.assert_refused("RESOURCE_EXHAUSTED", small.append(self.name, "x"))
        self.assertTrue(first.result().cursor)
        await self.assert_refused("CANCELLED", small.get(self.name))

    async def test_calls_that_reach_no_node_are_refused(self):
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        async with Tideline(f" http://127.0.0.1:{silent.getsockname()[1]}/,\n", timeout=1) as lost:
            calls = lost.append("s", "x"), lost.put("k", "x"), anext(lost.watch("s"))
            await asyncio.gather(*(self.assert_refused("DEADLINE_EXCEEDED", call) for call in calls))
        self.assertRaisesRegex(RefusedError, "use HOST:PORT", Tideline, "localhost")

    async def test_a_client_whose_connections_are_refused_can_be_closed_at_any_moment(self):
        unused = self.enterContext(socket.socket())
        unused.bind(("127.0.0.1", 0))

        async def close_after(seconds):
            async with Tideline(f"127.0.0.1:{unused.getsockname()[1]}"):
                await asyncio.sleep(seconds)

        for _ in range(4):
            _, stuck = await asyncio.wait([asyncio.create_task(close_after(i / 130)) for i in range(40)], timeout=60)
            self.assertFalse(stuck)

    def name_server(self, answer):
        """Has `answer` give the addresses of every name. Returns a name for the cluster, and a node's IP address."""
        ip, port = os.environ["TIDELINE_ADDR"].split(",")[0].split(":")

        def look_up(host, *_, **__):
            self.assertEqual(host, "nodes.test")
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (one, 0)) for one in answer()]

        self.enterContext(mock.patch("socket.getaddrinfo", look_up))
        return f"nodes.test:{port}", ip

    async def test_a_look_up_may_take_longer_than_any_dial(self):
        answer = mock.Mock(side_effect=lambda: time.sleep(2) or [ip])
        addr, ip = self.name_server(answer)
        async with Tideline(addr, timeout=60) as client, Tideline(addr, timeout=0.2) as hasty:
            with self.assertRaisesRegex(RefusedError, "the look-up of nodes.test has had no answer"):
                await hasty.get(self.name)
            self.assertIsNone(await client.get(self.name))

    async def test_every_address_of_a_name_is_tried_and_outlasts_the_name_server(self):
        answer = mock.Mock()
        addr, ip = self.name_server(answer)
        silent = [f"127.199.{os.getpid() % 256}.{i}" for i in (1, 2)]
        for one in silent:
            self.enterContext(socket.create_server((one, int(addr.split(":")[1]))))
        answer.side_effect = itertools.chain([[*silent, ip]], itertools.repeat(socket.gaierror("it is down")))
        async with Tideline(addr, timeout=60) as client, asyncio.timeout(120):
            failed = False
            while not failed:  # The last move follows a look-up that has failed.
                await client.get(self.name)
                failed = answer.call_count > 1
                if node := client._cluster.node:
                    node.close()
            self.assertIsNone(await client.get(self.name))

    async def test_a_name_is_looked_up_again_at_a_bounded_rate_until_it_leads_to_a_node(self):
        answer, began = mock.Mock(side_effect=socket.gaierror("no such name")), time.monotonic()
        addr, ip = self.name_server(answer)
        async with Tideline(addr, timeout=1) as client, asyncio.timeout(120):

            async def outcome():
                [result] = await asyncio.gather(client.get(self.name), return_exceptions=True)
                return str(result)

            for addresses, wanted in (None, "nodes.test has failed: no such name"), (["127.199.0.9"], "refused"):
                if addresses:
                    answer.side_effect = itertools.repeat(addresses)
                while wanted not in await outcome():
                    pass
            answer.side_effect = itertools.repeat([ip])
            while await outcome() != "None":
                pass
        self.assertLessEqual(answer.call_count, 1 + time.monotonic() - began)

    async def test_a_list_of_instances_follows_the_registry_and_a_replaced_lease_ends(self):
        lists = self.client.watch_instances(self.name)
        self.assertEqual(await anext(lists), [])
        old = await self.client.register(self.name, "a", ttl=1, linger=600)
        async with await self.client.register(self.name, "a", meta={"zone": "x"}, ttl=600) as lease:
            self.assertEqual((await old.ended()).code, "ALREADY_EXISTS")
            await self.assert_refused("FAILED_PRECONDITION", self.client.register(self.name, "a", if_absent=True))
            await old.deregister()
            await update(lease, draining=True)
            self.assertEqual((await until(lists, lambda found: found and found[0].draining))[0].meta, {"zone": "x"})
        await until(lists, lambda found: not found)

    async def stored(self):
        return (await self.client.discover(self.name)).instances[0]

    async def drain(self, wanted):
        request = api.DrainInstanceRequest(service=self.name, instance="a", undo=not wanted, force=True)
        while (await self.stored()).drained != wanted:
            with contextlib.suppress(UnknownOutcomeError, ConflictError):
                await self.client.call("DrainInstance", request, api.WriteResponse)

    async def test_an_update_is_stored_beside_an_operators_drain(self):
        lease = await self.client.register(self.name, "a", ttl=600)
        await self.drain(True)
        await update(lease, draining=True)
        await self.drain(False)
        self.assertTrue((await self.stored()).draining)

    async def manage(self, method, request, response=api.WriteResponse):
        """Repeats a call whose answer is lost, which a slow machine alone can cause."""
        while True:
            with contextlib.suppress(UnknownOutcomeError):
                return await self.client.call(method, request, response)

    async def test_a_call_that_names_nothing_replaces_what_it_finds(self):
        name, fence = self.name, api.FencingToken(lock="l", token=2)
        for text in b"old", b"new":
            await self.manage("Put", api.PutRequest(key=name, value=text, fence=fence))
        self.assertEqual((await self.client.get(name)).value, b"new")
        for condition in {"revision": 1}, {"fence": api.FencingToken(lock="l", token=1)}:
            with self.assertRaises(ConflictError):
                await self.manage("Delete", api.DeleteRequest(key=name, **condition))
        await self.manage("RemoveFence", api.FenceRequest(cursor_name=name, fence=fence))
        await self.manage("Delete", api.DeleteRequest(key=name, fence=api.FencingToken(lock="l", token=1)))
        self.assertIsNone(await self.client.get(name))

        old, registration = await self.client.register(name, "a", ttl=600), {"service": name, "instance": "a"}
        request = api.RegisterRequest(registration={**registration, "ttl_ms": 600_000}, idempotency_key="k")
        first, repeat = [await self.manage("Register", request, api.RegisterResponse) for _ in range(2)]
        self.assertTrue(old.incarnation < first.incarnation == repeat.incarnation)
        with contextlib.suppress(RefusedError):  # A repeat finds it gone.
            await self.manage("EvictInstance", api.EvictInstanceRequest(**registration))
        self.assertFalse((await self.client.discover(name)).instances)

        for rate in 10**8, 10**9:
            await self.manage("SetNamespace", api.SetNamespaceRequest(prefix=name, rate=rate), api.NamespaceChanged)
        early, late = [(await self.client.append(name, "x")).cursor for _ in range(2)]
        for cursor in early, late:
            await self.manage("SaveCursor", api.SaveCursorRequest(name=f"{name}/c", cursor=cursor))
        with contextlib.suppress(RefusedError):
            await self.manage("SaveCursor", api.SaveCursorRequest(name=f"{name}/c", cursor=early))
        self.assertEqual((await self.client.get(f"{name}/c")).value.decode(), late)

    async def test_a_group_is_made_from_now_and_all_its_parked_events_are_discarded(self):
        group, request = api.Group(group=self.name, streams=self.name), api.ParkedRequest(group=self.name)
        await self.client.append(f"{self.name}/before", "x")
        await self.assert_refused("INVALID_ARGUMENT", self.client.consume(self.name, self.name, print, start="now"))
        with contextlib.suppress(RefusedError):  # A repeat finds it made.
            making = api.Group(group=self.name, streams=self.name, park_after=1, **{"from": "now"})
            await self.manage("CreateGroup", making, api.GroupChanged)
        streams = [f"{self.name}/{i}" for i in range(3)]
        await asyncio.gather(*(self.client.append(stream, "bad") for stream in streams))

        async def parked():
            return sorted(one.stream for one in (await self.manage("Parked", request, api.ParkedResponse)).events)

        with self.assertLogs("tideline"):
            failing = mock.AsyncMock(side_effect=ValueError)
            member = asyncio.create_task(self.client.consume(group.group, group.streams, failing))
            async with asyncio.timeout(120):
                while await parked() != streams:  # noqa: ASYNC110 (only the cluster can tell)
                    await asyncio.sleep(0.05)
            member.cancel()
            await asyncio.wait([member])
        await self.manage("DiscardParked", request, api.ParkedResponse)
        self.assertFalse(await parked())

    async def test_a_renewal_names_the_last_update(self):
        unary, named, loop = ThreadedConnection.unary, asyncio.Queue(), asyncio.get_running_loop()

        async def noting(node, method, request, *rest):
            if method == "RenewMany":
                loop.call_soon_threadsafe(named.put_nowait, request.leases[0].revision)
            return await unary(node, method, request, *rest)

        lease = await self.client.register(self.name, "a", ttl=3, linger=600)
        await update(lease, draining=True)
        with mock.patch.object(ThreadedConnection, "unary", noting):
            self.assertGreater(await named.get(), lease.incarnation)

    async def test_an_update_builds_on_what_is_stored_whether_or_not_a_conflict_has_room_for_that(self):
        for size in 1, 10_000:
            lease = await self.client.register(self.name, "a", meta={"a": "x" * size}, ttl=600)
            while not (other := await self.stored()).draining:
                other.endpoint, other.draining = "new:1", True
                with contextlib.suppress(UnknownOutcomeError, ConflictError):
                    await self.client.call("Update", api.UpdateRequest(registration=other), api.WriteResponse)
            await update(lease, meta={"b": "y"})
            stored = await self.stored()
            self.assertEqual((stored.endpoint, stored.draining, stored.meta), ("new:1", True, {"b": "y"}))

    async def test_a_put_and_a_waiter_get_past_a_loss_that_a_get_reports(self):
        unary, refusals = Connection.unary, [from_code(15, "in doubt"), from_code(5, "no lease")]

        async def in_doubt(node, method, request, *rest):
            if method == "Get" or (method == "Put" and request.HasField("revision")):
                raise from_code(15, "in doubt")
            if method == "Put":
                self.assertTrue(request.HasField("seen"))
                return api.WriteResponse(revision=7)
            if method == "GetLock" and refusals:
                raise refusals.pop()
            return await unary(node, method, request, *rest)

        with mock.patch.object(Connection, "unary", in_doubt):
            await self.assert_refused("DATA_LOSS", self.client.get(self.name))
            await self.assert_refused("DATA_LOSS", self.client.put(self.name, "x", if_revision=1))
            self.assertEqual(await self.client.put(self.name, "x"), 7)
            async with self.client.lock(self.name):
                self.assertFalse(refusals)

    async def test_a_process_that_was_forked_beside_a_client_is_refused_one(self):
        with mock.patch("os.getpid", return_value=os.getpid() + 1):
            self.assertRaisesRegex(RuntimeError, "spawn", Tideline)

    async def test_the_unheard_are_offered_only_beyond_half_of_a_service(self):
        for unheard, wanted in (2, ["2", "3"]), (3, ["3", "2", "1"]):
            service = [
                api.Registration(instance=str(i), unheard=i < unheard, marked_at=i, heard_among=4) for i in range(4)
            ]
            self.assertEqual([one.instance for one in offered(service)], wanted)

    async def test_large_lists_come_whole(self):
        meta = {"padding": "x" * 60_000}
        await asyncio.gather(*(self.client.register(self.name, str(i), meta=meta, ttl=600) for i in range(40)))
        await self.client.register(self.name, "0", ttl=600)  # Its conflict has a large trailer.
        self.assertEqual(len((await self.client.discover(self.name)).instances), 40)
        subset = api.Subset(key="me", size=3)
        listed = (await self.client.discover(self.name, subset=subset)).instances
        self.assertEqual(len(listed), 3)
        self.assertCountEqual(await anext(self.client.watch_instances(self.name, subset=subset)), listed)
        snapshot = await anext(self.client.watch(service=self.name))
        self.assertEqual((snapshot.type, len(snapshot.instances)), (Event.SNAPSHOT, 40))

    async def test_a_value_may_be_empty_and_is_fenced(self):
        await self.store(self.name, "")
        self.assertEqual([value.value for value in await self.client.values(self.name)], [b""])
        await self.store(self.name, "new", api.FencingToken(lock="l", token=2))
        with self.assertRaises((ConflictError, UnknownOutcomeError)) as caught:
            await self.client.put(self.name, "old", fence=api.FencingToken(lock="l", token=1))
        self.assertIsInstance(caught.exception.__cause__ or caught.exception, ConflictError)

    async def test_a_contender_that_gives_up_leaves_the_queue(self):
        async with self.client.lock(self.name, value="first", ttl=600) as lock:
            second = asyncio.create_task(self.client.lock(self.name, ttl=600).__aenter__())
            await until(self.client.watch_lock(self.name), lambda queue: len(queue) == 2)
            second.cancel()
            cancelled = time.monotonic()
            with self.assertRaises(asyncio.CancelledError):
                await second
            if time.monotonic() - cancelled > 0.49:  # On a slow machine, leaving goes on in the background.
                await asyncio.wait_for(until(self.client.watch_lock(self.name), lambda queue: len(queue) == 1), 120)
            self.assertEqual([holder.value for holder in await self.client.lock_queue(self.name)], ["first"])
        self.assertFalse(lock.held)

    async def test_a_holder_is_interrupted_after_its_process_has_been_blocked_for_a_ttl(self):
        with self.assertRaises(LeaseLostError):
            async with self.client.lock(self.name, ttl=1) as lock:
                time.sleep(1.1)  # noqa: ASYNC251
                self.assertFalse(lock.held)
                await asyncio.sleep(60)

    async def test_a_holder_that_never_awaits_again_still_hears_of_the_loss(self):
        with self.assertRaises(LeaseLostError):
            async with self.client.lock(self.name, ttl=1):
                time.sleep(1.1)  # noqa: ASYNC251

    async def test_exclusive_work_begins_no_step_after_one_that_has_outlasted_its_lease(self):
        async def work(lapse, steps):
            await asyncio.sleep(0)
            lapse()  # To the loop, that is a step which has taken all that was left of the lease.
            while True:
                await asyncio.sleep(0)
                steps.append("late")

        async def nested(depth, *arguments):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(nested(depth - 1, *arguments) if depth else work(*arguments))

        async def gathered(*arguments):
            await asyncio.gather(work(*arguments))

        async def in_lock(body, steps):
            def lapse():
                lock._lease._renewal.ttl = 0

            with self.assertRaises(LeaseLostError):
                async with self.client.lock(f"{self.name}/{uuid.uuid4()}", ttl=600) as lock:
                    await body(lapse, steps)
            self.assertEqual(asyncio.current_task().cancelling(), 0)

        async def in_handler(body, steps):
            group, ended = f"{self.name}/{uuid.uuid4()}", asyncio.Event()

            def lapse():
                [running] = self.client._cluster.members
                running._lease.valid_until = 0
                running._report = lambda *_, **__: asyncio.sleep(0.01, True)

            async def handle(_):
                try:
                    await body(lapse, steps)
                finally:
                    ended.set()
                    member.cancel()

            await self.client.append(f"{group}/s", "x")
            member = asyncio.create_task(self.client.consume(group, f"{group}/", handle, ttl=600))
            await ended.wait()
            await asyncio.wait([member])

        for holder, body in itertools.product([in_lock, in_handler], [work, gathered, partial(nested, 2)]):
            with self.subTest(holder=holder.__name__, body=body):
                steps = mock.Mock(**{"append.side_effect": AssertionError("a step has begun")})
                await asyncio.wait_for(holder(body, steps), 120)
                steps.append.assert_not_called()

    async def test_no_write_overtakes_the_start_of_a_watch(self):
        watch, client = Connection.watch, self.client

        async def slow(*arguments):
            await asyncio.wait([writing], timeout=0.5)  # It ends sooner only if the write overtakes the watch.
            async with contextlib.aclosing(watch(*arguments)) as answers:
                async for answer in answers:
                    yield answer

        keyed = api.AppendRequest(stream=self.name, events=[b"keyed"], idempotency_key="key")
        for write, wanted in [
            (lambda: client.call("Append", keyed, api.WriteResponse), (Event.APPENDED, b"keyed")),
            (lambda: client.set_timer(self.name, "t", "timer", after=0), (Event.APPENDED, b"timer")),
            (lambda: client.delete_stream(self.name), (Event.STREAM_DELETED, b"")),
        ]:
            with self.subTest(wanted), mock.patch.object(Connection, "watch", slow):
                async with contextlib.aclosing(client.watch(self.name)) as events, asyncio.timeout(60):
                    writing = asyncio.create_task(write())
                    with contextlib.suppress(UnknownOutcomeError):
                        await writing
                    self.assertFalse(client._cluster.producer._holds)
                    await until(events, lambda event, wanted=wanted: (event.type, event.data) == wanted)

    async def test_no_append_is_refused_in_place_of_a_forbidden_one_whose_time_has_run_out(self):
        producer = Producer(60, 1 << 20)
        producer.receive(api.Outcomes(mark=b"mark"))
        forbidden = producer.append(api.AppendRequest(stream="forbidden"))
        await producer.next_message()
        producer.expire(math.inf, lambda: from_code(4, "no answer"))
        allowed = producer.append(api.AppendRequest(stream="allowed"))
        await producer.next_message()
        producer.detach(from_code(7, "forbidden"))
        self.assertIsInstance(forbidden.exception(), UnknownOutcomeError)
        self.assertFalse(allowed.done())

    async def test_no_call_holds_up_the_cancellation_of_a_lost_locks_body(self):
        unary, stuck, healed = Connection.unary, asyncio.Event(), asyncio.Event()
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.addCleanup(healed.set)

        async def cut_off(node, method, request, *rest):
            # An earlier case's calls may still be going on in the background.
            is_inner = method == "Register" and "inner" in request.registration.service
            if (name == "consume" and method == "Acknowledge") or (name == "lock" and is_inner):
                stuck.set()
                await healed.wait()
            return await unary(node, method, request, *rest)

        async def other_client(seconds):
            async with Tideline(f"127.0.0.1:{silent.getsockname()[1]}") as other:
                other.append("s", "x").cancel()
                stuck.set()
                await asyncio.sleep(seconds)

        async def lead(name, body, locked):
            async with self.client.lock(f"{self.name}/{name}", ttl=600) as lock:
                locked.set_result(lock)
                await body()

        for name, body in {
            "consume": lambda: self.client.consume(self.name, f"{self.name}/", mock.AsyncMock()),
            "lock": lambda: self.client.lock(f"{self.name}/inner").__aenter__(),
            "exit": lambda: other_client(600),
            "close": lambda: other_client(0),
        }.items():
            with self.subTest(name), mock.patch.object(Connection, "unary", cut_off):
                stuck.clear()
                healed.clear()
                leader = asyncio.create_task(lead(name, body, locked := asyncio.Future()))
                await asyncio.wait_for(stuck.wait(), 120)
                locked.result()._lease.abandon()
                for _ in range(30):  # Turns of the loop, unlike seconds, are the same on a slow machine.
                    await asyncio.sleep(0)
                stopped = leader.done()
                healed.set()
                self.assertTrue(stopped)
                self.assertIsInstance(leader.exception(), LeaseLostError)

    async def test_a_task_that_is_cancelled_while_it_runs_ends_at_its_next_call(self):
        """That is how asyncio.run passes Ctrl-C on to a busy program."""

        async def interrupted(call):
            await self.client.get(self.name)
            asyncio.current_task().cancel()
            await call(self.name)

        for call in self.client.get, self.client.discover, lambda name: anext(self.client.watch(name)):
            with self.assertRaises(asyncio.CancelledError):
                await asyncio.create_task(interrupted(call))

    async def test_more_watches_than_a_connection_takes_hold_up_no_call(self):
        watches = [self.client.watch(self.name) for _ in range(4200)]
        for first in range(0, len(watches), 200):
            await asyncio.gather(*map(anext, watches[first : first + 200]))
        self.assertIsNone(await self.client.get(self.name))
        for watch in watches:
            await watch.aclose()

    async def test_a_failing_event_is_parked_and_an_interrupted_one_is_not(self):
        await self.client.append(f"{self.name}/s", "bad", "good", "slow")
        arrived = asyncio.Queue()

        async def handle(event):
            if event.data == b"bad":
                raise ValueError("no such customer")
            if event.data == b"slow":
                arrived.put_nowait(event)
                await asyncio.Future()

        with self.assertLogs("tideline"):
            for _ in range(2):
                member = asyncio.create_task(self.client.consume(self.name, f"{self.name}/", handle, park_after=1))
                await asyncio.wait_for(arrived.get(), 120)
                member.cancel()
                await asyncio.wait([member])
        parked = await self.client.call("Parked", api.ParkedRequest(group=self.name), api.ParkedResponse)
        self.assertEqual([event.error for event in parked.events], ["ValueError('no such customer')"])

    async def test_a_member_leaves_at_close_and_at_the_end_of_its_loop(self):
        async def inherited(ending):
            group, handled = f"{self.name}/{uuid.uuid4()}", asyncio.Queue()
            program = await asyncio.create_subprocess_exec(sys.executable, "-c", BRIEF_MEMBER, group, ending)
            self.assertEqual(await program.wait(), 0)
            heir = asyncio.create_task(self.client.consume(group, f"{group}/", handled.put, park_after=1))
            try:
                return (await asyncio.wait_for(handled.get(), 15)).data
            except TimeoutError:
                parked = await self.client.call("Parked", api.ParkedRequest(group=group), api.ParkedResponse)
                self.assertFalse(parked.events)
            finally:
                heir.cancel()
                await asyncio.wait([heir])

        for ending in "close", "cancel", "return":
            with self.subTest(ending):  # A leave has 2 s, which a slow machine may miss now and then.
                self.assertEqual(await inherited(ending) or await inherited(ending) or await inherited(ending), b"slow")

    async def test_an_event_does_not_fail_if_its_handlers_tasks_are_cancelled_singly(self):
        async def own_task(event):
            arrived.put_nowait((event.data, asyncio.current_task()))
            await asyncio.Future()

        async def child(event):
            await asyncio.create_task(own_task(event))

        async def untidy(event):
            try:
                await own_task(event)
            finally:
                raise OSError("the database is closed")

        for handle, times in (own_task, 3), (child, 1), (untidy, 1):
            with self.subTest(handle.__name__):
                group, arrived = f"{self.name}/{handle.__name__}", asyncio.Queue()
                await self.client.append(f"{group}/s", "interrupted", "next")
                member = asyncio.create_task(self.client.consume(group, f"{group}/", handle, park_after=1, ttl=600))
                for _ in range(times):
                    (await asyncio.wait_for(arrived.get(), 120))[1].cancel()
                data, _ = await asyncio.wait_for(arrived.get(), 120)
                member.cancel()
                await asyncio.wait([member])
                self.assertEqual(data, b"interrupted")

    async def test_an_event_does_not_fail_if_another_clients_tasks_are_cancelled(self):
        def halt(client):
            [sweep] = [task for task in client._cluster._tasks if task.get_coro().__name__ == "_sweep"]
            sweep.cancel()
            return asyncio.wait([sweep])

        async def refused(sink):
            await halt(sink)
            await sink.append(self.name, "copy")

        async def pending(sink):
            with sink._cluster.producer.hold(lambda _: True):
                await asyncio.gather(sink.append(self.name, "copy"), halt(sink))

        async def wrapped(sink):
            try:
                await refused(sink)
            except RefusedError as error:
                raise OSError("no copy was made") from error

        async def grouped(sink):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(refused(sink))

        async def handle(copy, arrived, event):
            arrived.put_nowait(event.data)
            async with Tideline(timeout=60) as sink:
                await copy(sink)

        for copy in refused, pending, wrapped, grouped:
            with self.subTest(copy.__name__), self.assertLogs("tideline"):
                group, arrived = f"{self.name}/{copy.__name__}", asyncio.Queue()
                await self.client.append(f"{group}/s", "interrupted", "next", "third")
                handler = partial(handle, copy, arrived)
                member = asyncio.create_task(self.client.consume(group, f"{group}/", handler, park_after=1, ttl=600))
                seen = [await asyncio.wait_for(arrived.get(), 120) for _ in range(3)]
                member.cancel()
                await asyncio.wait([member])
                self.assertEqual(seen, [b"interrupted"] * 3)

    async def test_an_event_does_not_fail_if_the_task_that_renews_its_lock_is_cancelled(self):
        await self.client.append(f"{self.name}/s", "interrupted", "next")
        arrived = asyncio.Queue()

        async def handle(event):
            async with self.client.lock(f"{self.name}/{uuid.uuid4()}", ttl=600) as lock:
                arrived.put_nowait((event.data, lock._lease._cluster.keeper._task))
                await asyncio.Future()

        member = asyncio.create_task(self.client.consume(self.name, f"{self.name}/", handle, park_after=1, ttl=600))
        (await asyncio.wait_for(arrived.get(), 120))[1].cancel()
        data, _ = await asyncio.wait_for(arrived.get(), 120)
        member.cancel()
        await asyncio.wait([member])
        self.assertEqual(data, b"interrupted")

    async def test_an_event_fails_if_its_handler_keeps_raising_a_cancellation(self):
        await self.client.append(f"{self.name}/s", "bad", "good")
        passed = asyncio.Event()

        async def handle(event):
            if event.data == b"bad":
                raise asyncio.CancelledError
            passed.set()

        with self.assertLogs("tideline"):
            member = asyncio.create_task(self.client.consume(self.name, f"{self.name}/", handle, park_after=1))
            await asyncio.wait_for(passed.wait(), 120)
        member.cancel()
        await asyncio.wait([member])

    async def test_a_member_is_cancelled_with_its_clients_tasks(self):
        for name in "_roam", "_sweep":
            with self.subTest(name):
                client, group, arrived = Tideline(timeout=60), f"{self.name}/{name}", asyncio.Queue()
                self.addAsyncCleanup(client.close)
                await client.append(f"{group}/s", "x")
                member = asyncio.create_task(client.consume(group, f"{group}/", arrived.put))
                await asyncio.wait_for(arrived.get(), 120)
                [task] = [task for task in client._cluster._tasks if task.get_coro().__name__ == name]
                task.cancel()
                await asyncio.wait([member], timeout=120)
                self.assertTrue(member.cancelled() or member.exception().code == "CANCELLED")
                await self.assert_refused("CANCELLED", client.consume(group, f"{group}/", arrived.put))

    async def test_an_append_is_refused_once_the_task_that_sends_it_is_cancelled(self):
        senders = []
        while not senders:  # There is none between two nodes.
            await self.client.append(self.name, "before")
            senders = [task for task in self.client._cluster._tasks if task.get_coro().__name__ == "_send"]
            senders = [task for task in senders if not task.cancelling() and task.cancel()]
        await asyncio.wait(senders)
        with self.assertRaises(RefusedError) as caught:
            await self.client.append(self.name, "after")
        self.assertEqual(caught.exception.code, "CANCELLED")

    async def test_an_append_is_refused_once_the_end_of_its_loop_has_begun(self):
        program = await asyncio.create_subprocess_exec(sys.executable, "-c", LAST_WORDS, stdout=asyncio.subprocess.PIPE)
        try:
            output, _ = await asyncio.wait_for(program.communicate(), 120)
        except TimeoutError:
            program.kill()
            raise
        self.assertEqual((output.split(), program.returncode), ([b"CANCELLED"] * 2, 0))

    async def test_a_member_leaves_if_its_own_handler_closes_the_client(self):
        unary = Connection.unary
        self.enterContext(mock.patch("tideline._cluster.LONGEST_LEAVE", 600))
        self.enterContext(mock.patch("tideline._group.LEAVE_TIMEOUT", 120))

        async def note_leaves(node, method, request, *rest):
            if method == "Acknowledge" and request.leave and request.member.startswith(group) and begun.is_set():
                leaves.put_nowait(node._closed or "connected")
            return await unary(node, method, request, *rest)

        async def at_once(_):
            client._cluster._move = mock.Mock()  # A client that is between two nodes waits for no leave.
            client._cluster.node = mock.Mock(addr=client._cluster.addr)
            begun.set()
            await client.close()

        async def when_cancelled(event):
            try:
                member.cancel()
                await asyncio.Future()
            finally:
                await at_once(event)

        async def at_the_last(handle, event):
            if event.data == b"last":
                await handle(event)

        async def has_left_one_event():
            [found] = (await self.client.call("Groups", api.GroupsRequest(group=group), api.GroupsResponse)).groups
            return (len(found.members), found.lag.events) == (0, 1)

        for handle in at_once, when_cancelled:
            with self.subTest(handle.__name__), mock.patch.object(Connection, "unary", note_leaves):
                client, group = Tideline(timeout=60), f"{self.name}/{handle.__name__}"
                begun, leaves = asyncio.Event(), asyncio.Queue()
                await client.append(f"{group}/s", "one", "two", "last")
                member = asyncio.create_task(client.consume(group, f"{group}/", partial(at_the_last, handle), ttl=600))
                self.assertEqual(await asyncio.wait_for(leaves.get(), 120), "connected")
                await asyncio.gather(member, client.close(), return_exceptions=True)
                async with asyncio.timeout(120):
                    while not await has_left_one_event():  # noqa: ASYNC110 (only the cluster can tell)
                        await asyncio.sleep(0.05)

    async def test_a_member_that_cannot_acknowledge_says_so_and_backs_off(self):
        unary, joined, enough = Connection.unary, {}, asyncio.Event()

        async def astray(node, method, request, *rest):
            if method == "Acknowledge":
                joined.setdefault(request.member, time.monotonic())
                request.member = "at another node"
                if len(joined) == 7:
                    enough.set()
            return await unary(node, method, request, *rest)

        with mock.patch.object(Connection, "unary", astray), self.assertLogs("tideline") as logs:
            member = asyncio.create_task(self.client.consume(self.name, f"{self.name}/", mock.AsyncMock()))
            await asyncio.wait_for(enough.wait(), 120)
            member.cancel()
            await asyncio.wait([member])
        self.assertIn("could not acknowledge", "".join(logs.output))
        self.assertGreater(max(joined.values()) - min(joined.values()), 1.5)

    async def test_a_member_that_joins_again_does_not_revive_a_deleted_group(self):
        unary, group = Connection.unary, api.Group(group=self.name, force=True)

        async def lapse(node, method, request, *rest):
            if method == "Acknowledge" and not request.leave:
                await unary(node, method, api.AcknowledgeRequest(member=request.member, leave=True), 60)
                await self.client.call("DeleteGroup", group, api.GroupChanged)
            return await unary(node, method, request, *rest)

        with mock.patch.object(Connection, "unary", lapse), self.assertRaisesRegex(RefusedError, "reset or deleted"):
            await asyncio.wait_for(self.client.consume(self.name, f"{self.name}/", mock.AsyncMock()), 60)

    async def test_a_retry_after_is_found_in_a_group_or_a_cause_and_takes_a_timedelta(self):
        unary, delays = Connection.unary, asyncio.Queue()

        async def note(node, method, request, *rest):
            for failure in request.failures if method == "Acknowledge" else ():
                if not failure.interrupted:
                    delays.put_nowait(failure.retry_after_ms)
            return await unary(node, method, request, *rest)

        async def handle(event):
            if event.data == b"group":
                raise ExceptionGroup("steps", [RetryAfter(1), ExceptionGroup("inner", [RetryAfter(1000)])])
            if event.data == b"cause":
                raise OSError("busy") from RetryAfter(2000)
            raise RetryAfter(timedelta(seconds=3000))

        await asyncio.gather(*(self.client.append(f"{self.name}/{kind}", kind) for kind in ("group", "cause", "delta")))
        with mock.patch.object(Connection, "unary", note), self.assertLogs("tideline"):
            self.join(handle)
            seen = set()
            while len(seen) < 3 and 0 not in seen:
                seen.add(await asyncio.wait_for(delays.get(), 120))
        self.assertEqual(seen, {1_000_000, 2_000_000, 3_000_000})

    async def test_a_handler_that_exits_has_failed_unless_a_signal_has_made_it(self):
        async def parked_after(cause):
            quiet = asyncio.subprocess.DEVNULL
            program = await asyncio.create_subprocess_exec(
                sys.executable, "-c", EXITING_MEMBER, self.name, cause, stderr=quiet
            )
            self.assertEqual(await program.wait(), 3)
            parked = await self.client.call("Parked", api.ParkedRequest(group=self.name), api.ParkedResponse)
            return [event.error for event in parked.events]

        await self.client.append(f"{self.name}/s", "a", "b", "c")
        self.assertEqual(await parked_after("signal"), [])
        # A slow machine may miss a leave now and then.
        self.assertEqual((await parked_after("exit") or await parked_after("exit"))[:1], ["SystemExit(3)"])

    async def test_a_finished_task_is_reported_before_the_rest_of_its_batch(self):
        begun = asyncio.Event()

        async def handle(event):
            begun.set()
            await asyncio.sleep(0.11 if event.data == b"finished" else 600)

        await self.client.append(f"{self.name}/s", "finished", "running", "waiting")
        self.join(handle)
        async with asyncio.timeout(60):
            await begun.wait()
            while (await self.group()).lag.events != 2:  # noqa: ASYNC110 (only the cluster can tell)
                await asyncio.sleep(0.05)

    async def test_a_member_leaves_through_another_call_if_its_node_is_silent(self):
        unary, silent = Connection.unary, []

        async def cut_off(node, method, request, seconds):
            if method == "Acknowledge" and request.leave and not silent:
                silent.append(node)
                await asyncio.sleep(seconds)
                raise from_code(4, "no answer")
            return await unary(node, method, request, seconds)

        async def handle(_):
            member.cancel()

        async def has_left():
            await client.append(f"{self.name}/s", "x")
            await asyncio.wait([member])
            await client.close()
            return not (await self.group()).members

        with mock.patch.object(Connection, "unary", cut_off):
            for _ in range(3):  # A slow machine may miss a leave now and then.
                client, self.name, silent = Tideline(timeout=60), f"python/{uuid.uuid4()}", []
                member = asyncio.create_task(client.consume(self.name, f"{self.name}/", handle, ttl=600))
                if await has_left():
                    return
        self.fail("the member has not left")

    async def test_a_member_has_a_narrow_window_only_after_a_late_answer(self):
        unary, narrow, done = Connection.unary, [], asyncio.Event()

        async def late(node, method, request, seconds):
            if method == "Acknowledge" and not done.is_set():
                narrow.append(node._narrow)
                if node._narrow:
                    done.set()
                elif len(narrow) % 2 == 0:
                    raise from_code(4, "no answer")
            return await unary(node, method, request, seconds)

        with mock.patch.object(Connection, "unary", late):
            self.join(mock.AsyncMock())
            await asyncio.wait_for(done.wait(), 120)
        self.assertFalse(narrow[0])

    async def test_handlers_that_block_do_not_add_up_in_one_turn(self):
        streams, begun_in, done = 16, [], asyncio.Event()

        async def handle(_):
            begun_in.append(len(turns))
            time.sleep(0.02)  # noqa: ASYNC251
            if len(begun_in) == 3 * streams:
                done.set()

        await asyncio.gather(*(self.client.append(f"{self.name}/{i}", "a", "b", "c") for i in range(streams)))
        turns = self.count_turns()
        self.join(handle)
        await asyncio.wait_for(done.wait(), 120)
        self.assertEqual(len(set(begun_in)), len(begun_in))

    async def test_a_thread_keeps_the_lease_of_a_member_whose_loop_is_slow(self):
        unary, begun = Connection.unary, asyncio.Event()

        async def never_in_time(node, method, request, *rest):
            if method == "Acknowledge" and begun.is_set() and not request.drain:
                await asyncio.wait([extended])
            return await unary(node, method, request, *rest)

        async def handle(_):
            begun.set()

        extended = asyncio.Future()
        await self.client.append(f"{self.name}/s", "x")
        with mock.patch.object(Connection, "unary", never_in_time):
            self.join(handle, ttl=30)
            await begun.wait()
            [member], began = self.client._cluster.members, time.monotonic()
            time.sleep(1.2)  # noqa: ASYNC251
            while member._may_work() and member._lease.valid_until < began + 31:  # noqa: ASYNC110
                await asyncio.sleep(0.05)
            extended.set_result(None)
        self.assertTrue(member._may_work())

    async def test_a_member_takes_no_more_batches_than_a_node_would_resume_it_with(self):
        unary, handled, lost = Connection.unary, [], asyncio.Event()

        async def lose_answers(node, method, request, *rest):
            answer = await unary(node, method, request, *rest)
            if method != "Acknowledge" or not request.ids or lost.is_set():
                return answer
            [member] = self.client._cluster.members
            await asyncio.sleep(0.2)
            in_hand.append(len(member._receipts.to_resume().in_hand))
            if len(in_hand) == 4:
                lost.set()
            raise from_code(14, "the answer is lost")

        async def handle(event):
            handled.append(event.stream)

        in_hand = []
        await asyncio.gather(*(self.client.append(f"{self.name}/{i}", "x") for i in range(8)))
        with mock.patch.object(Connection, "unary", lose_answers):
            member = self.join(handle, concurrency=1, ttl=600)
            async with asyncio.timeout(120):
                while len(set(handled)) < 8 and not member.done():  # noqa: ASYNC110
                    await asyncio.sleep(0.05)
        self.assertLessEqual(max(in_hand), 2)
        self.assertFalse(member.done())

    def test_a_resume_has_each_streams_last_progress_and_the_failure_after_it(self):
        receipts = Receipts(32)

        def resume_after(id, handled, **outcome):
            receipts.take(api.Batch(id=id, receipt=b"%d" % id, events=[Event(stream="s")]))
            receipts.finish(api.AcknowledgeRequest.Failure(id=id, handled=handled, **outcome))
            receipts.acknowledged(receipts.to_acknowledge())
            return [(done.receipt, done.failure.retry_after_ms) for done in receipts.to_resume().acknowledged]

        self.assertEqual(resume_after(1, 1, interrupted=True), [(b"1", 0)])
        self.assertEqual(resume_after(2, 0, retry_after_ms=5), [(b"1", 0), (b"2", 5)])
        self.assertEqual(resume_after(3, 0, retry_after_ms=6), [(b"1", 0), (b"3", 6)])
        self.assertEqual(resume_after(4, 0, interrupted=True), [(b"1", 0), (b"3", 6)])
        self.assertEqual(resume_after(5, 1, interrupted=True), [(b"5", 0)])

    async def test_silent_watches_share_their_connections_and_give_them_up(self):
        tries, nodes = dict.fromkeys((f"{self.name}/{i}" for i in range(200)), 0), set()

        async def silent_twice(node, request, _):
            nodes.add(node)
            tries[request.stream] += 1
            if tries[request.stream] <= 2:
                raise SilenceError("UNAVAILABLE", "silent")
            yield [Event(type=Event.PROGRESS)]

        with mock.patch.object(Connection, "watch", silent_twice):
            watches = [self.client.watch(stream, since="oldest") for stream in tries]
            await asyncio.gather(*map(anext, watches))
            self.assertLess(len(nodes), 20)
            for watch in watches:
                await watch.aclose()
        async with asyncio.timeout(60):
            while sum(node.is_open for node in nodes) > 1:  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    async def test_a_connection_that_is_left_closes_its_socket_without_the_garbage_collector(self):
        gc.disable()
        self.addCleanup(gc.enable)
        async with contextlib.aclosing(self.client.watch(self.name, since="oldest")) as events:
            await anext(events)
            before = len(os.listdir("/proc/self/fd"))
            for i in range(12):
                (await self.client._cluster.current(math.inf)).close()
                await self.client.append(self.name, str(i))
                await until(events, lambda event: event.type == Event.APPENDED)
            async with asyncio.timeout(30):
                while len(os.listdir("/proc/self/fd")) > before + 3:  # noqa: ASYNC110
                    await asyncio.sleep(0.05)

    async def test_a_slow_loop_does_not_stop_when_many_operations_complete_in_one_turn(self):
        await self.client.get(self.name)
        turns, taken = self.count_turns(0.03), []
        while len(taken) < 3 and min(taken, default=math.inf) > 100:  # A slow machine may delay one.
            before = len(turns)
            await asyncio.gather(*(self.client.get(self.name) for _ in range(400)))
            taken.append(len(turns) - before)
        self.assertLessEqual(min(taken), 100)

    async def test_a_slow_loop_reads_many_messages_in_one_turn(self):
        node = self.client._cluster.dial((await self.client._cluster.current(math.inf)).addr)
        turns, taken = self.count_turns(0.1), []
        with node.pulse() as call:
            while len(taken) < 5 and min(taken, default=math.inf) > 20:  # A slow machine may delay some.
                await node.read(call)
                await asyncio.sleep(2)  # Some 25 pulses are unread by now.
                before = len(turns)
                for _ in range(20):
                    await node.read(call)
                taken.append(len(turns) - before)
        self.assertLessEqual(min(taken), 20)

    async def test_a_timer_is_set_replaced_listed_and_cancelled_and_fires_with_its_headers(self):
        client, stream, far = self.client, self.name, datetime(2999, 1, 1, tzinfo=UTC)
        await client.set_timer(stream, "b", at=far + timedelta(microseconds=1))
        await client.set_timer(stream, "a", "replaced", after=timedelta(hours=1))
        await client.set_timer(stream, "a", "två", at=far, if_last="")
        both = [("a", far.timestamp() * 1000, "två".encode()), ("b", far.timestamp() * 1000 + 1, b"")]
        for timers in client.timers(stream), client.timers(prefix=stream[:-1]):
            self.assertEqual([(t.id, t.at_ms, t.data) async for t in timers], both)
        self.assertEqual([await client.cancel_timer(stream, "b") for _ in range(2)], [True, False])

        await client.set_timer(stream, "a", "now", after=0.0005, headers={"trace": "7"})
        event = await until(client.watch(stream, since="oldest"), lambda e: e.type == Event.APPENDED)
        self.assertEqual((event.data, dict(event.headers)), (b"now", {"timer": "a", "trace": "7"}))
        with self.assertRaises(ConflictError):
            await client.set_timer(stream, "a", after=0, if_last="")
        await client.set_timer(stream, "c", at=far, if_last=event.cursor, fence=api.FencingToken(lock="l", token=2))
        with self.assertRaises(ConflictError):
            await client.cancel_timer(stream, "c", fence=api.FencingToken(lock="l", token=1))
        for when in {"at": far.replace(tzinfo=None)}, {"at": time.time()}, {"after": "5"}, {"after": math.nan}:
            await self.assert_refused("INVALID_ARGUMENT", client.set_timer(stream, "wrong", **when))


if __name__ == "__main__":
    unittest.main(verbosity=2)  # A run that is killed then shows which test hung.
